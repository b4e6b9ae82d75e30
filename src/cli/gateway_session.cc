#include "cli/gateway_session.h"

#include "base/log.h"
#include "client/library/client_loop.h"

namespace kaskade {

using gateway::Task;

auto GatewaySession::SwitchToCaller() {
  return gateway::Suspension([this](std::coroutine_handle<> coroutine) {
    GatewaySession& session = *this;  // The resumed coroutine destroys this closure.
    const std::lock_guard lock(session.mutex_);
    session.coroutine_ = coroutine;
    session.has_coroutine_.notify_one();
  });
}

class GatewaySession::BlockingSource final : public gateway::ByteSource {
 public:
  BlockingSource(GatewaySession& session, ChunkReader reader) : session_(session), reader_(std::move(reader)) {}

  Task<std::string_view> Read() override {
    auto to_caller = session_.SwitchToCaller();
    co_await to_caller;
    const Result<Bytes> chunk = reader_();
    auto to_client = gateway::SwitchExecutor(session_.executor_);
    co_await to_client;
    ThrowIfFailed(chunk.status());
    chunk_ = *chunk;
    co_return chunk_.view();
  }

 private:
  GatewaySession& session_;
  const ChunkReader reader_;
  Bytes chunk_;
};

Result<std::unique_ptr<GatewaySession>> GatewaySession::Open(const std::string& config_path, Duration timeout) {
  Result<std::unique_ptr<Client>> client =
      OpenClientAs({Role::kAdmin}, config_path, {.timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)});
  if (!client.ok()) return client.status();
  return std::make_unique<GatewaySession>(*std::move(client));
}

GatewaySession::GatewaySession(std::unique_ptr<Client> client)
    : client_(std::move(client)), executor_(GetClientLoop(*client_)) {}

std::unique_ptr<gateway::ByteSource> GatewaySession::MakeByteSource(ChunkReader reader) {
  return std::make_unique<BlockingSource>(*this, std::move(reader));
}

void GatewaySession::RunToCompletion(Task<> task) {
  std::exception_ptr exception;
  bool is_finished = false;
  const auto run_task = [&]() -> Task<> {
    auto to_client = gateway::SwitchExecutor(executor_);
    co_await to_client;
    try {
      Task<> started = std::move(task);
      co_await started;
    } catch (...) {
      exception = std::current_exception();
    }
    auto to_caller = SwitchToCaller();
    co_await to_caller;
    is_finished = true;
  };
  gateway::StartDetached(run_task());
  while (!is_finished) {
    std::unique_lock lock(mutex_);
    has_coroutine_.wait(lock, [this] { return coroutine_ != nullptr; });
    const std::coroutine_handle<> coroutine = std::exchange(coroutine_, nullptr);
    lock.unlock();
    coroutine.resume();
  }
  if (exception) std::rethrow_exception(exception);
}

void ThrowIfFailed(const Status& status) {
  if (status.ok()) return;
  const bool is_unavailable = status.code() == StatusCode::kUnavailable;
  throw gateway::S3Error(is_unavailable ? gateway::kServiceUnavailable : gateway::kInternalError, "{}",
                         status.message());
}

Status ConvertToStatus(const gateway::S3Error& error) {
  const int http_status = error.code().http_status;
  const StatusCode code = http_status == gateway::kServiceUnavailable.http_status    ? StatusCode::kUnavailable
                          : http_status == gateway::kInsufficientStorage.http_status ? StatusCode::kNoSpace
                          : http_status == gateway::kInternalError.http_status       ? StatusCode::kCorrupted
                                                                                     : StatusCode::kConditionFailed;
  return {code, EscapeText(error.what())};
}

}  // namespace kaskade
