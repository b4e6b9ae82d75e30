// The public Client, which forwards each call to a ClientThread.

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "client/client_core.h"
#include "client/library/client_loop.h"
#include "client/library/client_thread.h"
#include "kaskade/blocking.h"
#include "kaskade/client.h"
#include "net/transport.h"

namespace kaskade {
namespace {

// Monitors answer in milliseconds, so Open does not wait for the whole request timeout.
constexpr Duration kMaxOpenTime = 10s;

// Forwards the calls and the destruction of a core's Upload or Download to the client's thread.
template <typename Transfer>
class TransferProxy {
 public:
  TransferProxy(std::shared_ptr<ClientThread> thread, std::shared_ptr<Transfer> transfer)
      : thread_(std::move(thread)), transfer_(std::make_shared<std::shared_ptr<Transfer>>(std::move(transfer))) {}
  TransferProxy(const TransferProxy&) = delete;
  TransferProxy& operator=(const TransferProxy&) = delete;
  ~TransferProxy() {
    thread_->RunOrCancel([transfer = transfer_](bool /*is_open*/) { transfer->reset(); });
  }

  // Creates the transfer with `create()` on the client's thread.
  template <typename Create>
  void Initialize(Create create) {
    thread_->Run([transfer = transfer_, create = std::move(create)]() mutable { *transfer = create(); });
  }

  template <typename Done, typename Call>
  void Forward(Done done, Call call) {
    thread_->RunOrCancel([transfer = transfer_, done = std::move(done), call = std::move(call)](bool is_open) mutable {
      if (!is_open) return done(Status(StatusCode::kCancelled, "the client was closed"));
      call(**transfer, std::move(done));
    });
  }

 private:
  std::shared_ptr<ClientThread> thread_;
  std::shared_ptr<std::shared_ptr<Transfer>> transfer_;
};

class ThreadedUpload final : public Upload {
 public:
  ThreadedUpload(const std::shared_ptr<ClientThread>& thread, std::string key) : proxy_(thread, nullptr) {
    proxy_.Initialize([&core = thread->GetCore(), key = std::move(key)] { return core.StartUpload(key); });
  }

  void Write(Bytes data, Callback<Status> done) override {
    proxy_.Forward(std::move(done), [data = std::move(data)](Upload& upload, Callback<Status> forwarded) mutable {
      upload.Write(std::move(data), std::move(forwarded));
    });
  }

  void Finish(PutOptions options, Callback<Result<Version>> done) override {
    proxy_.Forward(std::move(done),
                   [options = std::move(options)](Upload& upload, Callback<Result<Version>> forwarded) mutable {
                     upload.Finish(std::move(options), std::move(forwarded));
                   });
  }

 private:
  TransferProxy<Upload> proxy_;
};

class ThreadedDownload final : public Download {
 public:
  ThreadedDownload(std::shared_ptr<ClientThread> thread, std::shared_ptr<Download> download)
      : info_(download->GetInfo()), proxy_(std::move(thread), std::move(download)) {}

  const ObjectInfo& GetInfo() const override { return info_; }

  void Read(Callback<Result<Bytes>> done) override {
    proxy_.Forward(std::move(done),
                   [](Download& download, Callback<Result<Bytes>> forwarded) { download.Read(std::move(forwarded)); });
  }

 private:
  const ObjectInfo& info_;  // Immutable, and owned by the download in `proxy_`.
  TransferProxy<Download> proxy_;
};

class ThreadedClient final : public Client {
 public:
  explicit ThreadedClient(std::shared_ptr<ClientThread> thread) : thread_(std::move(thread)) {}
  ~ThreadedClient() override { thread_->Close(); }

  EventLoop& GetLoop() { return thread_->GetLoop(); }

  Status WaitForMap(Duration timeout) {
    return WaitForCallback<Status>([&](Callback<Status> done) { Call(&ClientCore::WaitForMap, timeout, done); });
  }

  void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) override {
    Call(&ClientCore::Put, key, data, options, done);
  }
  void Get(std::string key, ByteRange range, Callback<Result<Object>> done) override {
    Call(&ClientCore::Get, key, range, done);
  }
  void Head(std::string key, Callback<Result<ObjectInfo>> done) override { Call(&ClientCore::Head, key, done); }
  void Delete(std::string key, Condition condition, Callback<Result<Version>> done) override {
    Call(&ClientCore::Delete, key, condition, done);
  }
  void List(ListOptions options, Callback<Result<ListPage>> done) override {
    ListDelimited(std::move(options), {}, std::move(done));
  }
  void ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) override {
    Call(&ClientCore::ListDelimited, options, delimiter, done);
  }
  void Locate(std::string key, Callback<Result<KeyLocation>> done) override { Call(&ClientCore::Locate, key, done); }

  std::shared_ptr<Upload> StartUpload(std::string key) override {
    return std::make_shared<ThreadedUpload>(thread_, std::move(key));
  }

  void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) override {
    Callback<Result<std::shared_ptr<Download>>> wrap =
        [this, done = std::move(done)](Result<std::shared_ptr<Download>> download) {
          if (!download.ok()) return done(download.status());
          done(std::shared_ptr<Download>(std::make_shared<ThreadedDownload>(thread_, *std::move(download))));
        };
    Call(&ClientCore::StartDownload, key, range, wrap);
  }

  void Schedule(std::chrono::steady_clock::time_point time, std::function<void()> task) override {
    thread_->Run(
        [this, time, task = std::move(task)]() mutable { thread_->GetLoop().Schedule(time, std::move(task)); });
  }

 private:
  // Calls `method` of the core on the client's thread, moving from `arguments`.
  template <typename Method, typename... Arguments>
  void Call(Method method, Arguments&... arguments) {
    thread_->Run([&core = thread_->GetCore(), method, ... moved = std::move(arguments)]() mutable {
      (core.*method)(std::move(moved)...);
    });
  }

  std::shared_ptr<ClientThread> thread_;
};

}  // namespace

EventLoop& GetClientLoop(Client& client) { return dynamic_cast<ThreadedClient&>(client).GetLoop(); }

Result<std::unique_ptr<Client>> Client::Open(const std::string& config_path, const ClientOptions& options) {
  if (options.timeout <= 0ms || options.timeout > 24h) {
    return MakeError(StatusCode::kInvalidArgument, "timeout is {} ms; it must be positive and at most 24 hours",
                     options.timeout.count());
  }
  const Result<Config> config = LoadConfig(config_path);
  if (!config.ok()) return config.status();
  Result<std::unique_ptr<EventLoop>> loop = EventLoop::Create();
  if (!loop.ok()) return loop.status();
  Result<std::unique_ptr<Transport>> transport = Transport::Create(**loop, *config, {.self = {.role = Role::kClient}});
  if (!transport.ok()) return transport.status();
  const ClientCoreOptions core_options{.client = options,
                                       .monitor_count = static_cast<uint32_t>(config->monitors.size()),
                                       .forwards_uploads = config->forward_uploads};
  auto client = std::make_unique<ThreadedClient>(
      std::make_shared<ClientThread>(*std::move(loop), *std::move(transport), core_options));
  KASKADE_RETURN_IF_ERROR(client->WaitForMap(std::min<Duration>(options.timeout, kMaxOpenTime)));
  return std::unique_ptr<Client>(std::move(client));
}

}  // namespace kaskade
