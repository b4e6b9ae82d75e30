#include "testbed/core_partition.h"

#include <algorithm>

namespace kaskade {
namespace {

constexpr size_t kOversubscribedNodesPerCore = 8;
constexpr size_t kCoresPerReservedCore = 4;  // Reserved for monitors and clients.
constexpr size_t kCoresPerClientCore = 6;

cpu_set_t GetThreadCores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return cores;
}

// The first call precedes every restriction by ScopedCoreAffinity.
const cpu_set_t& GetProcessCores() {
  static const cpu_set_t cores = GetThreadCores();
  return cores;
}

size_t CountCores() { return CPU_COUNT(&GetProcessCores()); }
size_t CountNodeCores() { return CountCores() - (CountCores() / kCoresPerReservedCore); }
size_t GetFirstClientCore() { return CountCores() - std::max<size_t>(1, CountCores() / kCoresPerClientCore); }

}  // namespace

bool IsMachineOversubscribed(const ClusterLayout& layout) {
  return layout.node_count > kOversubscribedNodesPerCore * CountCores() && CountNodeCores() < CountCores();
}

uint32_t CountClientCores(const ClusterLayout& layout) {
  return std::max<size_t>(1, (CountCores() - GetFirstClientCore()) / (layout.has_gateway ? 2 : 1));
}

ScopedCoreAffinity ScopedCoreAffinity::CreateForClient(const ClusterLayout& layout, uint32_t client_index) {
  const size_t core = CountCores() - 1 - (client_index % CountClientCores(layout));
  return {layout, core, core + 1};
}

ScopedCoreAffinity ScopedCoreAffinity::CreateForComponent(const ClusterLayout& layout, Component component) {
  if (component.kind == Component::Kind::kNode) return {layout, 0, CountNodeCores()};
  if (component.kind == Component::Kind::kGateway || component.kind == Component::Kind::kIndex) {
    return {layout, 0, CountCores() - CountClientCores(layout)};
  }
  return {layout, CountNodeCores(), std::max(GetFirstClientCore(), CountNodeCores() + 1)};
}

ScopedCoreAffinity ScopedCoreAffinity::CreateForObserver(const ClusterLayout& layout) {
  return {layout, 0, GetFirstClientCore()};
}

ScopedCoreAffinity::ScopedCoreAffinity(const ClusterLayout& layout, size_t first, size_t end)
    : original_cores_(GetThreadCores()) {
  if (!IsMachineOversubscribed(layout)) return;
  cpu_set_t cores{};
  for (size_t core = 0, index = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &GetProcessCores())) continue;
    if (index >= first && index < end) CPU_SET(core, &cores);
    ++index;
  }
  ::sched_setaffinity(0, sizeof(cores), &cores);
}

ScopedCoreAffinity::~ScopedCoreAffinity() { ::sched_setaffinity(0, sizeof(original_cores_), &original_cores_); }

}  // namespace kaskade
