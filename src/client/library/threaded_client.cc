// The public Client, which forwards each call to a ClientThread.

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/status.h"
#include "client/client_core.h"
#include "client/feed/change_operation.h"
#include "client/library/client_loop.h"
#include "client/library/client_thread.h"
#include "kaskade/blocking.h"
#include "kaskade/client.h"
#include "net/transport.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

// Monitors answer in milliseconds, so Open does not wait for the whole request timeout.
constexpr Duration kMaxOpenTime = 10s;

Status MakeClosedError() { return {StatusCode::kCancelled, "the client was closed"}; }

// Forwards the creation, the calls and the destruction of a core's Upload or Download to the client's thread, in order.
template <typename Transfer>
class TransferProxy {
 public:
  // `create` takes the core, and returns the transfer.
  template <typename Create>
  TransferProxy(std::shared_ptr<ClientThread> thread, Create create)
      : state_(std::make_shared<State>(std::move(thread))) {
    Run(state_, [create = std::move(create)](ClientCore* core, State& state) mutable {
      if (core != nullptr) state.transfer = create(*core);
    });
  }
  TransferProxy(const TransferProxy&) = delete;
  TransferProxy& operator=(const TransferProxy&) = delete;
  ~TransferProxy() {
    if (state_->thread->IsInherited()) {
      state_->self = state_;
      return;
    }
    Run(std::move(state_), [](ClientCore* /*core*/, State& /*state*/) {});
  }

  template <typename Done, typename Call>
  void Forward(Done done, Call call) {
    Run(state_, [done = std::move(done), call = std::move(call)](ClientCore* core, State& state) mutable {
      if (core == nullptr) return done(MakeClosedError());
      call(*state.transfer, std::move(done));
    });
  }

 private:
  // Only the client's thread releases the last reference.
  struct State {
    explicit State(std::shared_ptr<ClientThread> client_thread) : thread(std::move(client_thread)) {
      thread->AddTransfer();
    }
    State(const State&) = delete;
    State& operator=(const State&) = delete;
    ~State() { thread->RemoveTransfer(); }

    const std::shared_ptr<ClientThread> thread;
    std::shared_ptr<Transfer> transfer;
    std::shared_ptr<State> self;           // Keeps the child of a fork from destroying what the thread was using.
    std::atomic<size_t> posted_count = 0;  // Of the tasks that have not run. A call on the thread must not pass them.
  };

  template <typename Task>
  static void Run(std::shared_ptr<State> state, Task task) {
    const std::shared_ptr<ClientThread> thread = state->thread;
    if (ClientCore* core = thread->GetCoreIfCurrent(); core != nullptr && state->posted_count == 0) {
      return task(core, *state);
    }
    ++state->posted_count;
    thread->Post([state = std::move(state), task = std::move(task)](ClientCore* core) mutable {
      --state->posted_count;
      task(core, *state);
    });
  }

  std::shared_ptr<State> state_;
};

class ThreadedUpload final : public Upload {
 public:
  ThreadedUpload(std::shared_ptr<ClientThread> thread, std::string key)
      : proxy_(std::move(thread), [key = std::move(key)](ClientCore& core) { return core.StartUpload(key); }) {}

  void Write(Bytes data, Callback<Status> done) override {
    proxy_.Forward(std::move(done), [data = std::move(data)](Upload& upload, Callback<Status> forwarded) mutable {
      upload.Write(std::move(data), std::move(forwarded));
    });
  }

  void Prepare(Callback<Status> done) override {
    proxy_.Forward(std::move(done),
                   [](Upload& upload, Callback<Status> forwarded) { upload.Prepare(std::move(forwarded)); });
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
  ThreadedDownload(std::shared_ptr<ClientThread> thread, const std::shared_ptr<Download>& download)
      : info_(download->GetInfo()), proxy_(std::move(thread), [download](ClientCore& /*core*/) { return download; }) {}

  const ObjectInfo& GetInfo() const override { return info_; }

  void Read(Callback<Result<Bytes>> done) override {
    proxy_.Forward(std::move(done),
                   [](Download& download, Callback<Result<Bytes>> forwarded) { download.Read(std::move(forwarded)); });
  }

 private:
  const ObjectInfo info_;
  TransferProxy<Download> proxy_;
};

class ThreadedClient final : public Client, public FeedSource {
 public:
  ThreadedClient(std::shared_ptr<ClientThread> thread, std::string scope)
      : thread_(std::move(thread)), scope_(std::move(scope)) {}
  ~ThreadedClient() override {
    if (!thread_->IsInherited()) thread_->Close();
  }

  EventLoop& GetLoop() { return thread_->GetLoop(); }

  // See ChangeCursor::Open.
  const std::string& GetScope() const { return scope_; }
  void ReadChanges(std::shared_ptr<ChangeStreamState> stream, Callback<Result<ChangePage>> done) {
    Call(&ClientCore::ReadChanges, done, stream);
  }

  Status WaitForMap(Duration timeout) {
    return WaitForCallback<Status>([&](Callback<Status> done) { Call(&ClientCore::WaitForMap, done, timeout); });
  }

  void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) override {
    Call(&ClientCore::Put, done, key, data, options);
  }
  void Get(std::string key, ByteRange range, Callback<Result<Object>> done) override {
    Call(&ClientCore::Get, done, key, range);
  }
  void Head(std::string key, Callback<Result<ObjectInfo>> done) override { Call(&ClientCore::Head, done, key); }
  void Delete(std::string key, Condition condition, Batch batch, Callback<Result<Version>> done) override {
    Call(&ClientCore::Delete, done, key, condition, batch);
  }
  void List(ListOptions options, Callback<Result<ListPage>> done) override {
    ListDelimited(std::move(options), {}, std::move(done));
  }
  void ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) override {
    Call(&ClientCore::ListDelimited, done, options, delimiter);
  }
  void Locate(std::string key, Callback<Result<KeyLocation>> done) override { Call(&ClientCore::Locate, done, key); }

  void ListFeedGroups(HashRange range, Callback<Result<std::vector<FeedGroup>>> done) override {
    Call(&ClientCore::ListFeedGroups, done, range);
  }
  void ReadFeedPage(FeedQuery query, uint32_t limit, FeedFilter filter, Callback<Result<FeedPage>> done) override {
    Call(&ClientCore::ReadFeedPage, done, query, limit, filter);
  }

  std::shared_ptr<Upload> StartUpload(std::string key) override {
    return std::make_shared<ThreadedUpload>(thread_, std::move(key));
  }

  void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) override {
    Callback<Result<std::shared_ptr<Download>>> wrap =
        [this, done = std::move(done)](Result<std::shared_ptr<Download>> download) {
          if (!download.ok()) return done(download.status());
          done(std::shared_ptr<Download>(std::make_shared<ThreadedDownload>(thread_, *download)));
        };
    Call(&ClientCore::StartDownload, wrap, key, range);
  }

  void Schedule(std::chrono::steady_clock::time_point time, std::function<void()> task) override {
    thread_->Run([this, time, task = std::move(task)](ClientCore* core) mutable {
      if (core != nullptr) thread_->GetLoop().Schedule(time, std::move(task));
    });
  }

 private:
  // Calls `method` of the core on the client's thread, moving from `arguments` and `done`.
  template <typename Method, typename Done, typename... Arguments>
  void Call(Method method, Done& done, Arguments&... arguments) {
    thread_->Run([method, done = std::move(done), ... moved = std::move(arguments)](ClientCore* core) mutable {
      if (core == nullptr) return done(MakeClosedError());
      (core->*method)(std::move(moved)..., std::move(done));
    });
  }

  std::shared_ptr<ClientThread> thread_;
  const std::string scope_;
};

// The client's thread uses the state only during a read.
class ThreadedChangeStream final : public ChangeStream {
 public:
  ThreadedChangeStream(ThreadedClient& client, ChangeStreamState state)
      : client_(client), state_(std::make_shared<ChangeStreamState>(std::move(state))) {}

  void Read(Callback<Result<ChangePage>> done) override { client_.ReadChanges(state_, std::move(done)); }
  std::string GetCursor() const override { return state_->cursor.Serialize(); }

 private:
  ThreadedClient& client_;
  const std::shared_ptr<ChangeStreamState> state_;
};

}  // namespace

Result<std::unique_ptr<ChangeStream>> ChangeStream::Open(Client& client, const ChangeOptions& options) {
  auto& threaded_client = dynamic_cast<ThreadedClient&>(client);
  Result<ChangeCursor> cursor = ChangeCursor::Open(options, threaded_client.GetScope());
  if (!cursor.ok()) return cursor.status();
  return std::unique_ptr<ChangeStream>(std::make_unique<ThreadedChangeStream>(
      threaded_client, ChangeStreamState{.cursor = *std::move(cursor),
                                         .page_size = options.page_size,
                                         .is_starting = options.skips_existing && options.cursor.empty()}));
}

EventLoop& GetClientLoop(Client& client) { return dynamic_cast<ThreadedClient&>(client).GetLoop(); }

FeedSource& GetFeedSource(Client& client) { return dynamic_cast<ThreadedClient&>(client); }

Result<std::unique_ptr<Client>> Client::Open(const std::string& config_path, const ClientOptions& options) {
  return OpenClientAs({Role::kClient}, config_path, options);
}

Result<std::unique_ptr<Client>> OpenClientAs(PeerId identity, const std::string& config_path,
                                             const ClientOptions& options, std::shared_ptr<ConnectionPool> pool) {
  if (options.timeout <= 0ms || options.timeout > 24h) {
    return MakeError(StatusCode::kInvalidArgument, "timeout is {} ms; it must be positive and at most 24 hours",
                     options.timeout.count());
  }
  const Result<Config> config = LoadConfig(config_path);
  if (!config.ok()) return config.status();
  Result<std::unique_ptr<EventLoop>> loop = EventLoop::Create();
  if (!loop.ok()) return loop.status();
  Result<std::unique_ptr<Transport>> transport = Transport::Create(**loop, *config, {.self = identity});
  if (!transport.ok()) return transport.status();
  const bool is_native = identity.role == Role::kClient && !IsGateway(identity);
  const ClientCoreOptions core_options{.client = options,
                                       .monitor_count = static_cast<uint32_t>(config->monitors.size()),
                                       .index_server_count = static_cast<uint32_t>(config->index_servers.size()),
                                       .first_request_sequence = is_native ? 0 : kFirstPrivilegedSequence,
                                       .forwards_uploads = config->forward_uploads && identity.role == Role::kClient};
  auto thread = ClientThread::Start(*std::move(loop), *std::move(transport), std::move(pool), core_options);
  if (!thread.ok()) return thread.status();
  auto client = std::make_unique<ThreadedClient>(
      *std::move(thread), fmt::format("{} keys of cluster {}", is_native ? "the native" : "all", config->cluster_id));
  KASKADE_RETURN_IF_ERROR(client->WaitForMap(std::min<Duration>(options.timeout, kMaxOpenTime)));
  return std::unique_ptr<Client>(std::move(client));
}

}  // namespace kaskade
