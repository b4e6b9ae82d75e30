#pragma once

#include <pthread.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>
#include <utility>

namespace kaskade {

// Keeps the owners of the results that callers of the C API hold, so that payloads are returned without a copy.
class ResultRegistry {
 public:
  // It is never destroyed, so that kaskade_free works during exit too. The child of a fork starts with an empty one:
  // threads that it lacks may hold this mutex, or those of the owners. The results that it inherits stay allocated.
  static ResultRegistry& GetInstance() {
    static ResultRegistry* const registry = [] {
      ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&GetInstance()); });
      return new ResultRegistry;
    }();
    return *registry;
  }

  // Keeps `*result` alive until it is released.
  template <typename T>
  T* Publish(std::shared_ptr<T> result) {
    T* address = result.get();
    const std::lock_guard lock(mutex_);
    owners_.emplace(address, std::move(result));
    return address;
  }

  void Release(void* address) {
    std::shared_ptr<void> owner;  // Destroyed after the lock.
    const std::lock_guard lock(mutex_);
    const auto entry = owners_.find(address);
    if (entry == owners_.end()) return;
    owner = std::move(entry->second);
    owners_.erase(entry);
  }

 private:
  std::mutex mutex_;
  boost::unordered_flat_map<void*, std::shared_ptr<void>> owners_;
};

}  // namespace kaskade
