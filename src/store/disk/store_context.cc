#include "store/disk/store_context.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <thread>

#include "store/blob/pack_store.h"

namespace kaskade {

constexpr Duration kDiskFullRetryInterval = 100ms;

StoreContext::StoreContext(DiskStoreOptions store_options, std::unique_ptr<IdentityFile> identity_file,
                           DiskStore::PostFunction post)
    : options(std::move(store_options)),
      layout{options.directory},
      identity(std::move(identity_file)),
      journal_salt(identity->GetRecord().journal_salt),
      is_in_memory(IsInMemory(options.directory)),
      packs(std::make_unique<PackStore>(file_system, layout, *identity, is_in_memory)),
      post_(std::move(post)) {}

StoreContext::~StoreContext() = default;

void StoreContext::Post(std::function<void()> task) {
  PostWithoutEvent([this, task = std::move(task)] {
    has_background_event = true;
    task();
  });
}

void StoreContext::PostWithoutEvent(std::function<void()> task) {
  post_([lifetime = std::weak_ptr(lifetime_), task = std::move(task)] {
    if (!lifetime.expired()) task();
  });
}

void StoreContext::PostBlocking(std::function<void()> task) {
  if (options.post_blocking) return options.post_blocking(std::move(task));
  own_sync_thread_.Submit(std::move(task));
}

void StoreContext::DelaySync() const { SleepForSyncDelay(options.sync_delay, options.fault_switches.get()); }

bool StoreContext::RetryWhileDiskFull(const std::function<Status()>& action) {
  for (bool first_attempt = true;; first_attempt = false) {
    const Status status = action();
    if (status.code() != StatusCode::kNoSpace) {
      RequireOk(status);
      return true;
    }
    if (first_attempt) spdlog::warn("store: {}; waiting for free space", status.message());
    if (closing) return false;
    std::this_thread::sleep_for(kDiskFullRetryInterval);
  }
}

void StoreContext::RequireOk(const Status& status) {
  if (!status.ok()) Fail(StoreFailure::kIoError, status.message());
}

void StoreContext::RequireIntactIndex(const Status& status) {
  if (status.code() == StatusCode::kCorrupted) Fail(StoreFailure::kDamaged, status.message());
  RequireOk(status);
}

void StoreContext::Fail(StoreFailure failure, const std::string& message) {
  if (failure == StoreFailure::kDamaged && !identity->SetIndexDamaged(true).ok()) failure = StoreFailure::kIoError;
  if (options.on_failure) options.on_failure(failure, message);
  spdlog::critical("store: {}", message);
  spdlog::default_logger()->flush();
  std::_Exit(1);
}

}  // namespace kaskade
