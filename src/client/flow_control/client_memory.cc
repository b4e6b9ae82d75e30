#include "client/flow_control/client_memory.h"

#include <unistd.h>

#include <cstdint>
#include <new>

#include "base/memory_limit.h"
#include "base/status.h"

namespace kaskade {
namespace {

Status MakeMemoryError(size_t size) {
  return MakeError(StatusCode::kIoError, "out of memory: the process has no room for {} more bytes", size);
}

}  // namespace

std::shared_ptr<ClientMemory> ClientMemory::GetForProcess() {
  struct Instance {
    pid_t pid;
    std::shared_ptr<ClientMemory> memory;
    const Instance* inherited;
  };
  // Never destroyed, so that exit handlers may open clients. The child of a fork needs its own, because nothing would
  // return the reservations that it has inherited.
  static std::atomic<const Instance*> current = nullptr;
  const Instance* instance = current;
  while (instance == nullptr || instance->pid != ::getpid()) {
    auto memory = std::make_shared<ClientMemory>(GetMemoryLimit(), GetAddressSpaceLimit() != SIZE_MAX);
    auto created = std::make_unique<const Instance>(::getpid(), std::move(memory), instance);
    if (current.compare_exchange_strong(instance, created.get())) instance = created.release();
  }
  return instance->memory;
}

Status ClientMemory::CheckHeadroom(size_t size) {
  constexpr size_t kResultSize = 512;  // Without the payload.
  if (headroom_size_ == 0) return {};
  unchecked_size_ += kResultSize + size;
  if (unchecked_size_ < headroom_size_ / 16) return {};
  if (!CanAllocate(headroom_size_)) return MakeMemoryError(size);
  unchecked_size_ = 0;
  return {};
}

Result<ObjectBufferPool::Buffer> ClientMemory::AllocateObjectBuffer(size_t size, ObjectBufferPool& pool) const {
  ObjectBufferPool::Buffer buffer;
  try {
    if (size >= ObjectBufferPool::kMinBufferSize) {
      buffer = pool.AllocateBuffer(size);
    } else {
      buffer.bytes = Bytes::Allocate(size, &buffer.memory);
    }
  } catch (const std::bad_alloc&) {
    return MakeMemoryError(size);
  }
  if (buffer.bytes.empty() || (headroom_size_ != 0 && !CanAllocate(headroom_size_))) return MakeMemoryError(size);
  return buffer;
}

}  // namespace kaskade
