#include "testbed/core_partition.h"

namespace kaskade {
namespace {

constexpr size_t kOversubscribedNodesPerCore = 8;
constexpr size_t kCoresPerClientCore = 4;

cpu_set_t GetAllowedCores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return cores;
}

size_t CountAllowedCores() {
  const cpu_set_t cores = GetAllowedCores();
  return CPU_COUNT(&cores);
}

size_t CountNodeCores() { return CountAllowedCores() - (CountAllowedCores() / kCoresPerClientCore); }

}  // namespace

bool IsMachineOversubscribed(const ClusterLayout& layout) {
  return layout.node_count > kOversubscribedNodesPerCore * CountAllowedCores();
}

ScopedCoreAffinity ScopedCoreAffinity::CreateForClients(const ClusterLayout& layout) {
  const bool has_own_cores = IsMachineOversubscribed(layout) && CountNodeCores() < CountAllowedCores();
  return {has_own_cores ? CountNodeCores() : 0, SIZE_MAX};
}

ScopedCoreAffinity ScopedCoreAffinity::CreateForComponent(const ClusterLayout& layout, Component component) {
  if (component.kind != Component::Kind::kNode || !IsMachineOversubscribed(layout)) return CreateForClients(layout);
  return {0, CountNodeCores()};
}

ScopedCoreAffinity::ScopedCoreAffinity(size_t first, size_t end) : original_cores_(GetAllowedCores()) {
  cpu_set_t cores{};
  for (size_t core = 0, index = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &original_cores_)) continue;
    if (index >= first && index < end) CPU_SET(core, &cores);
    ++index;
  }
  ::sched_setaffinity(0, sizeof(cores), &cores);
}

ScopedCoreAffinity::~ScopedCoreAffinity() { ::sched_setaffinity(0, sizeof(original_cores_), &original_cores_); }

}  // namespace kaskade
