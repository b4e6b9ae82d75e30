// The threading contracts of Client, against a stub monitor and node on real sockets.

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <future>
#include <latch>
#include <thread>

#include "base/checksum.h"
#include "kaskade/blocking.h"
#include "net/transport.h"
#include "support/net/test_address.h"

namespace kaskade {
namespace {

// Serves a map with one group. Every object holds its own key, and requests for the key "silent" get no reply.
class StubServer final : public Actor {
 public:
  StubServer(EventLoop& loop, const Config& config, PeerId self, const std::string& address)
      : transport_(*Transport::Create(loop, config, {.self = self, .listen_address = address})) {
    transport_->Attach(*this);
  }

  void HandleMessage(PeerId sender, Message&& message) override {
    if (std::holds_alternative<MapRequest>(message)) {
      const ClusterMap map{.epoch = 1,
                           .nodes = {{.address = GetTestAddress(0), .generation = 1, .up = true}},
                           .groups = {{.version = 1, .term = 1, .primary = {0, 1}, .voters = {{0, 1}, {1, 1}}}}};
      transport_->Send(sender, MakeMapUpdate(map.MakeSnapshot()));
    } else if (const auto* write = std::get_if<WriteRequest>(&message); write != nullptr && write->key != "silent") {
      transport_->Send(sender, WriteReply{.header = {.tag = write->header.tag}});
    } else if (write != nullptr) {
      has_silent_write_ = true;
      has_silent_write_.notify_all();
    } else if (const auto* read = std::get_if<ReadRequest>(&message); read != nullptr && read->key != "silent") {
      const Chunk chunk{Bytes::Copy(read->key), ComputeCrc32c(read->key)};
      transport_->Send(sender,
                       ReadReply{.header = {.tag = read->header.tag},
                                 .record = {.kind = EntryKind::kPut, .size = read->key.size(), .crc32c = chunk.crc32c},
                                 .chunk = chunk});
    }
  }
  void HandleDisconnect(PeerId /*peer*/, const Status& /*cause*/) override {}
  TimePoint Poll() override { return kNever; }

  void WaitForSilentWrite() const { has_silent_write_.wait(false); }

 private:
  std::unique_ptr<Transport> transport_;
  std::atomic<bool> has_silent_write_ = false;
};

class ThreadedClientTest : public testing::Test {
 protected:
  ThreadedClientTest() {
    std::filesystem::create_directories(directory_);
    const Config config{.cluster_id = "test",
                        .monitors = {GetTestAddress(1)},
                        .client_key_file = directory_ / "client.key",
                        .admin_key_file = directory_ / "admin.key",
                        .cluster_key_file = directory_ / "cluster.key",
                        .group_count = 1,
                        .initial_node_count = 3};
    EXPECT_TRUE(SaveConfig(config, directory_ / "kaskade.toml").ok());
    node_.emplace(*loop_, config, MakeNodePeer(0), GetTestAddress(0));
    monitor_.emplace(*loop_, config, MakeMonitorPeer(0), GetTestAddress(1));
    server_thread_ = std::thread([this] { loop_->Run(); });
    client_ = *Client::Open(directory_ / "kaskade.toml", {.read_policy = ReadPolicy::kPrimary});
  }

  ~ThreadedClientTest() override {
    loop_->Stop();
    server_thread_.join();
    std::filesystem::remove_all(directory_);
  }

  std::shared_ptr<Download> StartDownload(const std::string& key) {
    return *WaitForCallback<Result<std::shared_ptr<Download>>>(
        [&](auto done) { client_->StartDownload(key, {}, done); });
  }

  const std::filesystem::path directory_ = testing::TempDir() + fmt::format("kaskade-client-{}", ::getpid());
  std::unique_ptr<EventLoop> loop_ = *EventLoop::Create();
  std::optional<StubServer> node_;
  std::optional<StubServer> monitor_;
  std::thread server_thread_;
  std::unique_ptr<Client> client_;
};

TEST_F(ThreadedClientTest, ManyThreadsShareOneClient) {
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 8; ++thread) {
    threads.emplace_back([&, thread] {
      for (int index = 0; index < 100; ++index) {
        const std::string key = fmt::format("{}/{}", thread, index);
        const std::shared_ptr<Upload> upload = client_->StartUpload(key);
        EXPECT_TRUE(WaitForCallback<Status>([&](auto done) { upload->Write(Bytes::Copy(key), done); }).ok());
        EXPECT_TRUE(WaitForCallback<Result<Version>>([&](auto done) { upload->Finish({}, done); }).ok());
        const std::shared_ptr<Download> download = StartDownload(key);
        EXPECT_EQ(WaitForCallback<Result<Bytes>>([&](auto done) { download->Read(done); })->view(), key);
        EXPECT_TRUE(WaitForCallback<Result<Bytes>>([&](auto done) { download->Read(done); })->empty());
      }
    });
  }
}

TEST_F(ThreadedClientTest, CallbackNeverRunsInsideItsCall) {
  bool has_returned = false;
  EXPECT_TRUE(WaitForCallback<bool>([&](const Callback<bool>& done) {
    client_->Schedule(std::chrono::steady_clock::now() + 1ms, [&, done] {
      client_->Head("", [&, done](const Result<ObjectInfo>& info) { done(has_returned && !info.ok()); });
      has_returned = true;
    });
  }));
}

TEST_F(ThreadedClientTest, DestructionCompletesPendingRequests) {
  std::vector<StatusCode> codes;
  const auto record_code = [&](const auto& result) { codes.push_back(result.code()); };
  client_->Put("silent", {}, {}, record_code);
  node_->WaitForSilentWrite();  // A write that is still queued in the client is cancelled instead.
  client_->Get("silent", {}, [&, client = client_.get()](const Result<Object>& object) {
    record_code(object);
    client->Delete("key", {}, record_code);
  });
  client_.reset();
  EXPECT_EQ(codes, std::vector({StatusCode::kOutcomeUnknown, StatusCode::kCancelled, StatusCode::kCancelled}));
}

TEST_F(ThreadedClientTest, TransfersOutliveTheClient) {
  const std::shared_ptr<Upload> upload = client_->StartUpload("key");
  const std::shared_ptr<Download> download = StartDownload("key");
  client_->Schedule(std::chrono::steady_clock::now() + 1h, [unused = client_->StartUpload("key")] { FAIL(); });
  const std::jthread writer([&] {
    while (WaitForCallback<Status>([&](auto done) { upload->Write({}, done); }).ok()) {
    }
  });
  client_.reset();
  EXPECT_EQ(download->GetInfo().key, "key");
  EXPECT_EQ(WaitForCallback<Result<Bytes>>([&](auto done) { download->Read(done); }).code(), StatusCode::kCancelled);
}

TEST_F(ThreadedClientTest, CallsOnTheClientThreadDoNotPassPostedCalls) {
  std::promise<std::shared_ptr<Upload>> started_upload;
  std::shared_ptr<Upload> finished_upload = client_->StartUpload("destroyed");
  std::array<std::promise<StatusCode>, 3> codes;
  const auto record_code = [&](size_t index) {
    return [&, index](const auto& result) { codes[index].set_value(result.code()); };
  };
  std::latch is_blocked(1);
  client_->Schedule({}, [&] {
    is_blocked.count_down();
    started_upload.get_future().get()->Finish({}, record_code(0));
    finished_upload.reset();
  });
  is_blocked.wait();
  finished_upload->Finish({}, record_code(1));
  std::shared_ptr<Upload> upload = client_->StartUpload("key");
  upload->Write(Bytes::Copy("data"), record_code(2));
  started_upload.set_value(std::move(upload));
  for (std::promise<StatusCode>& code : codes) EXPECT_EQ(code.get_future().get(), StatusCode::kOk);
}

TEST_F(ThreadedClientTest, QueuedCallbacksMayOwnTransfers) {
  constexpr int kCount = 6000;  // More than run at once.
  int completed_count = 0;
  for (int index = 0; index < kCount; ++index) {
    client_->Head("silent", [&, upload = client_->StartUpload("key")](const auto& /*info*/) { ++completed_count; });
  }
  client_.reset();
  EXPECT_EQ(completed_count, kCount);
}

TEST_F(ThreadedClientTest, TransferCallsNeitherWaitForCallbacksNorRunThem) {
  const std::shared_ptr<Upload> upload = client_->StartUpload("key");
  std::mutex mutex;
  const auto write_under_mutex = [&](std::unique_lock<std::mutex> lock) {
    return WaitForCallback<Status>([&](const Callback<Status>& done) {
      upload->Write({}, [&, done](const Status& status) {
        const std::lock_guard callback_lock(mutex);
        done(status);
      });
      lock.unlock();
    });
  };
  std::latch is_closing(1);
  client_->Head("silent", [&](const auto& /*info*/) {
    is_closing.count_down();
    const std::lock_guard callback_lock(mutex);
  });
  std::unique_lock lock(mutex);
  std::thread closer([&] { client_.reset(); });
  is_closing.wait();
  EXPECT_EQ(write_under_mutex(std::move(lock)).code(), StatusCode::kCancelled);
  closer.join();
  EXPECT_EQ(write_under_mutex(std::unique_lock(mutex)).code(), StatusCode::kCancelled);
  const std::lock_guard final_lock(mutex);  // The last callback has released it.
}

TEST_F(ThreadedClientTest, DestructionEndsAlthoughCallbacksKeepStartingRequests) {
  Client& client = *client_;
  int cancelled_count = 0;
  std::function<void()> start_head = [&] {
    client.Head("silent", [&](const Result<ObjectInfo>& info) {
      if (info.code() == StatusCode::kCancelled) ++cancelled_count;
      start_head();
    });
  };
  start_head();
  client_.reset();
  EXPECT_GE(cancelled_count, 100'000);
}

}  // namespace
}  // namespace kaskade
