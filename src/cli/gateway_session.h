#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "admin/quarantine_client.h"
#include "gateway/buckets/bucket_catalog.h"
#include "gateway/runtime/loop_executor.h"

namespace kaskade {

// Runs the gateway's coroutines for a blocking command, on the thread of a client that has the admin key.
class GatewaySession {
 public:
  static Result<std::unique_ptr<GatewaySession>> Open(const std::string& config_path, Duration timeout);

  explicit GatewaySession(std::unique_ptr<Client> client);
  ~GatewaySession() { client_.reset(); }  // Background tasks use the other members until then.

  Client& GetClient() { return *client_; }
  // These two are only for the arguments of Run.
  gateway::Storage& GetStorage() { return storage_; }
  gateway::BucketCatalog& GetBuckets() { return buckets_; }

  // Blocks until `task` ends, and returns its result or throws its exception.
  template <typename T>
  T Run(gateway::Task<T> task) {
    gateway::TaskResult<T> result;
    RunToCompletion(StoreResult(std::move(task), result));
    return result.TakeValue();
  }

  // Returns a source for a task of Run. It calls `reader` on the thread that waits in Run.
  std::unique_ptr<gateway::ByteSource> MakeByteSource(ChunkReader reader);

 private:
  class BlockingSource;

  template <typename T>
  static gateway::Task<> StoreResult(gateway::Task<T> task, gateway::TaskResult<T>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      result.return_value(co_await task);
    }
  }
  void RunToCompletion(gateway::Task<> task);
  // Resumes the awaiting coroutine on the thread that waits in Run. One coroutine at a time may use it.
  auto SwitchToCaller();

  std::unique_ptr<Client> client_;
  gateway::LoopExecutor executor_;
  gateway::Storage storage_{*client_, executor_};
  gateway::BucketCatalog buckets_{storage_};
  std::mutex mutex_;
  std::condition_variable has_coroutine_;
  std::coroutine_handle<> coroutine_;  // For the thread that waits in Run.
};

// Throws the S3Error for `status`, unless that is OK.
void ThrowIfFailed(const Status& status);
Status ConvertToStatus(const gateway::S3Error& error);

// Returns the result of `function`, or the S3Error that it throws as a Status.
template <typename Function>
auto CatchS3Error(const Function& function) -> decltype(function()) {
  try {
    return function();
  } catch (const gateway::S3Error& error) {
    return ConvertToStatus(error);
  }
}

}  // namespace kaskade
