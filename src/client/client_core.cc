#include "client/client_core.h"

#include <memory>
#include <utility>

#include "base/instrumentation.h"
#include "base/status.h"
#include "client/client_context.h"
#include "client/feed/change_operation.h"
#include "client/feed/feed_page_operation.h"
#include "client/object_codec.h"
#include "client/operations/download_collector.h"
#include "client/operations/indexed_list_operation.h"
#include "client/operations/put_request.h"
#include "client/operations/read_operation.h"
#include "client/operations/restart_limit.h"
#include "client/operations/routed_listing.h"
#include "client/operations/write_operation.h"
#include "client/transfer_handles.h"
#include "map/ballot.h"
#include "map/hash_range.h"

namespace kaskade {
namespace {

constexpr uint32_t kMaxListLimit = 10000;

class MapWait final : public ClientOperation {
 public:
  MapWait(ClientContext& context, TimePoint deadline, Callback<Status> done)
      : ClientOperation(context, deadline), done_(std::move(done)) {}

  bool HandleDisconnect(NodeId /*node*/) override { return false; }
  void Advance() override { Fail({}); }
  void Fail(const Status& cause) override {
    Stop();
    context_.DeferCallback(std::move(done_), cause);
  }

 private:
  Callback<Status> done_;
};

class ClientCoreImpl final : public ClientCore {
 public:
  ClientCoreImpl(const Clock& clock, Network& network, const ClientCoreOptions& options, uint64_t seed,
                 std::shared_ptr<ClientMemory> memory)
      : context_(std::make_shared<ClientContext>(clock, network, options, seed, std::move(memory))) {}

  void HandleMessage(PeerId sender, Message&& message) override { context_->HandleMessage(sender, std::move(message)); }
  void PrefetchMessages(std::span<const ReceivedMessage> messages) const override {
    context_->PrefetchMessages(messages);
  }
  void HandleDisconnect(PeerId peer, const Status& cause) override { context_->HandleDisconnect(peer, cause); }
  TimePoint Poll() override { return context_->Poll(); }
  uint64_t GetStartedCount() const override { return context_->GetStartedCount(); }
  size_t GetRunningCount() const override { return context_->GetRunningCount(); }
  void RecordBusyTime(Duration time) override { context_->RecordBusyTime(time); }
  void CancelAll() override { context_->CancelAll(); }

  void WaitForMap(Duration timeout, Callback<Status> done) override {
    context_->StartOperation(std::make_shared<MapWait>(*context_, context_->clock.now + timeout, std::move(done)));
  }

  void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) override {
    if (!AcceptLoad(RequestCategory::kPut, done)) return;
    const TimePoint deadline = context_->ComputeDeadline();

    Result<WriteRequest> request = MakeWriteRequest(EntryKind::kPut, std::move(key), options);
    if (!request.ok()) return context_->DeferCallback(std::move(done), request.status());
    if (!context_->map_cache.HasMap() || data.size() > context_->map.settings.inline_limit) {
      return PutAsUpload(RestartLimit(deadline), std::move(request->key), std::move(data), std::move(options),
                         std::move(done));
    }
    StartInlinePut(*context_, deadline, *std::move(request), std::move(data), std::move(done));
  }

  void Get(std::string key, ByteRange range, Callback<Result<Object>> done) override {
    if (AcceptKey(key, done))
      StartGet(RestartLimit(context_->ComputeDeadline()), std::move(key), range, std::move(done));
  }

  void Head(std::string key, Callback<Result<ObjectInfo>> done) override {
    if (!AcceptKey(key, done)) return;
    StartRead(*context_, context_->ComputeDeadline(), std::move(key), {.length = 0},
              [done = std::move(done)](Result<ReadOutcome>&& outcome) {
                done(outcome.ok() ? MakeObjectInfo(std::move(outcome->key), outcome->record) : outcome.status());
              });
  }

  void Delete(std::string key, Condition condition, Batch batch, Callback<Result<Version>> done) override {
    if (!AcceptLoad(RequestCategory::kDelete, done)) return;
    Result<WriteRequest> request =
        MakeWriteRequest(EntryKind::kDelete, std::move(key), {{}, condition, std::move(batch)});
    if (!request.ok()) return context_->DeferCallback(std::move(done), request.status());
    request->request = context_->CreateRequestId();
    context_->StartOperation(
        std::make_shared<WriteOperation>(*context_, context_->ComputeDeadline(), *std::move(request), std::move(done)));
  }

  void ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) override {
    Status status;
    if (options.limit == 0 || options.limit > kMaxListLimit) {
      status = MakeError(StatusCode::kInvalidArgument, "limit is {}; it must be 1 to {}", options.limit, kMaxListLimit);
    } else if (std::max({options.prefix.size(), options.start_after.size(), delimiter.size()}) > kMaxKeySize) {
      status =
          MakeError(StatusCode::kInvalidArgument, "prefix, start_after or delimiter exceeds {} bytes", kMaxKeySize);
    }
    if (!status.ok()) return context_->DeferCallback(std::move(done), status);
    if (NeedsRoutedListing(options.prefix, delimiter)) {
      const auto list_keys = [this](ListOptions step, Callback<Result<ListPage>> handle_page) {
        ListDelimited(std::move(step), {}, std::move(handle_page));
      };
      return ListRoutedKeys(list_keys, std::move(options), std::move(delimiter), std::move(done));
    }
    if (context_->options.index_server_count != 0 && !options.hash && !options.bypasses_index) {
      return context_->StartOperation(
          std::make_shared<IndexedListOperation>(*context_, std::move(options), std::move(delimiter), std::move(done)));
    }
    context_->StartOperation(std::make_shared<ListOperation>(*context_, context_->ComputeDeadline(), std::move(options),
                                                             std::move(delimiter), std::vector<GroupId>(),
                                                             std::move(done)));
  }

  void Locate(std::string key, Callback<Result<KeyLocation>> done) override {
    WaitForMap(context_->options.client.timeout, [this, key = std::move(key), done = std::move(done)](Status status) {
      if (!status.ok()) return done(status);
      const ClusterMap& map = context_->map;
      const GroupId group = map.GetGroupOfKey(key);
      done(KeyLocation{.group = group,
                       .lineage = map.groups[group].lineage,
                       .last_hash = (uint64_t{GetGroupRange(map, group).last} << 32) | UINT32_MAX,
                       .supports_batches = map.HasVersion(ClusterVersion::kUpgradedClients),
                       .supports_moves = map.HasVersion(ClusterVersion::kServersAfter030),
                       .reply_epoch_count = context_->map_cache.GetReplyEpochCount()});
    });
  }

  void ListFeedGroups(HashRange range, Callback<Result<std::vector<FeedGroup>>> done) override {
    WaitForMap(context_->options.client.timeout, [this, range, done = std::move(done)](Status status) {
      const ClusterMap& map = context_->map;
      if (status.ok()) status = CheckFeedVersion(*context_);
      if (!status.ok()) return done(status);
      std::vector<FeedGroup> groups;
      const auto is_full = [&map](Member voter) { return map.GetNode(voter.node).full; };
      for (const GroupId group : ListLeavesOfRootsInRange(map, range)) {
        const auto& voters = map.groups[group].voters;
        const size_t full_count = std::ranges::count_if(voters, is_full);
        groups.push_back({group, GetGroupRange(map, group), 2 * full_count > voters.size()});
      }
      done(std::move(groups));
    });
  }

  void ReadFeedPage(FeedQuery query, uint32_t limit, FeedFilter filter, Callback<Result<FeedPage>> done) override {
    FeedPageRequest request{.queries = {query}, .limit = limit, .filter = std::move(filter)};
    context_->StartOperation(std::make_shared<FeedPageOperation>(*context_, std::move(request), std::move(done)));
  }

  void ReadChanges(std::shared_ptr<ChangeStreamState> stream, Callback<Result<ChangePage>> done) override {
    ChangeOperation::StartRead(*context_, stream, std::move(done));
  }

  std::shared_ptr<Upload> StartUpload(std::string key) override {
    return std::make_shared<UploadHandle>(
        context_, std::make_shared<UploadOperation>(*context_, std::move(key), /*is_replayable=*/false));
  }

  // Like an upload it is never shed, since it may continue a response that has begun, as the next part of an object.
  void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) override {
    if (Status status = ValidateKey(key); !status.ok()) return context_->DeferCallback(std::move(done), status);
    StartDownloadUntil(context_->ComputeDeadline(), std::move(key), range, std::move(done));
  }

 private:
  // Fails the request if the client sheds load.
  template <typename Done>
  bool AcceptLoad(RequestCategory category, Done& done) {
    if (!context_->RefuseNewRequest(category)) return true;
    // The status is made late, so that no more than one exists at a time.
    context_->Defer([done = std::move(done)] {
      done(Status(StatusCode::kUnavailable,
                  "overload: the client's thread lacks the CPU time for its requests, and this one was not sent"));
    });
    return false;
  }

  // Fails a read unless `key` is valid and AcceptLoad holds.
  template <typename Done>
  bool AcceptKey(const std::string& key, Done& done) {
    Status status = ValidateKey(key);
    if (status.ok()) return AcceptLoad(RequestCategory::kRead, done);
    context_->DeferCallback(std::move(done), std::move(status));
    return false;
  }

  ByteRange GetFirstChunk(ByteRange range) const {
    return {.offset = std::min(range.offset, kMaxObjectSize),
            .length = std::min<uint64_t>(range.length, context_->options.chunk_size)};
  }

  void RecordReadSize(const Result<ReadOutcome>& outcome) {
    if (!outcome.ok() && outcome.code() != StatusCode::kNotFound) return;
    const size_t size = outcome.ok() && outcome->data ? outcome->data->size() : 0;
    context_->RecordReadSize(size);
    if (size == 0 || !outcome->record.blob) return;
    context_->GetTransferScheduler(RequestKind::kRead).RecordDelivery(size, outcome->start_time);
  }

  void PutAsUpload(RestartLimit limit, std::string key, Bytes data, PutOptions options,
                   Callback<Result<Version>> done) {
    const auto operation = std::make_shared<UploadOperation>(*context_, key, /*is_replayable=*/true);
    UploadHandle upload(context_, operation);
    upload.Write(data, [](const Status&) {});  // Finish reports the same error.
    upload.Finish(options, [=, this, done = std::move(done)](Result<Version> version) mutable {
      // All input is at hand, so the put survives even the loss of every holder.
      const TimePoint now = context_->clock.now;
      if (data.size() <= context_->map.settings.inline_limit || version.code() != StatusCode::kUnavailable ||
          now >= operation->GetDeadline() || !limit.TryRestart(now)) {
        return done(std::move(version));
      }
      PutAsUpload(limit, std::move(key), std::move(data), std::move(options), std::move(done));
    });
  }

  // After a restart the first chunk comes with the record, since a busy key may be replaced between any two requests.
  void StartGet(RestartLimit limit, std::string key, ByteRange range, Callback<Result<Object>> done,
                bool is_restart = false) {
    StartRead(
        *context_, context_->ComputeDeadline(), std::move(key), GetFirstChunk(range),
        [this, limit, range, done = std::move(done)](Result<ReadOutcome>&& outcome) mutable {
          RecordReadSize(outcome);
          if (!outcome.ok()) return done(outcome.status());
          if (!outcome->data || outcome->data->size() != ClipRange(range, outcome->record.size).length) {
            return GetRemainder(limit, *std::move(outcome), range, std::move(done));
          }
          if (Status status = context_->memory->CheckHeadroom(outcome->data->size()); !status.ok()) return done(status);
          Result<ObjectInfo> info = MakeObjectInfo(std::move(outcome->key), outcome->record);
          if (!info.ok()) return done(info.status());
          done(Object{*std::move(info), *std::move(outcome->data)});
        },
        /*may_omit_blob=*/!is_restart);
  }

  void GetRemainder(RestartLimit limit, ReadOutcome&& outcome, ByteRange range, Callback<Result<Object>> done) {
    std::string key = outcome.key;
    CollectDownload(
        context_, std::move(outcome), range,
        [=, this, key = std::move(key), done = std::move(done)](Result<Object> object) mutable {
          if (object.code() != StatusCode::kObjectChanged) return done(std::move(object));
          if (!limit.TryRestart(context_->clock.now)) {
            return done(Status(StatusCode::kUnavailable, "timeout: the object was replaced during each attempt"));
          }
          KASKADE_COVER("client_restarts_get");
          StartGet(limit, std::move(key), range, std::move(done), /*is_restart=*/true);
        });
  }

  void StartDownloadUntil(TimePoint deadline, std::string key, ByteRange range,
                          Callback<Result<std::shared_ptr<Download>>> done, bool is_restart = false) {
    StartRead(
        *context_, deadline, std::move(key), GetFirstChunk(range),
        [this, deadline, range, done = std::move(done)](Result<ReadOutcome>&& outcome) mutable {
          RecordReadSize(outcome);
          if (!outcome.ok()) return done(outcome.status());
          Result<std::shared_ptr<DownloadHandle>> opened =
              OpenDownload(context_, *std::move(outcome), range, /*is_restartable=*/false);
          if (!opened.ok()) return done(opened.status());
          // Until the first bytes are here, a replaced object only costs a restart.
          (*opened)->WaitForData([=, this, download = *opened, done = std::move(done)](Result<Bytes> data) mutable {
            if (data.ok()) return done(std::shared_ptr<Download>(download));
            if (data.code() != StatusCode::kObjectChanged || context_->clock.now >= deadline)
              return done(data.status());
            StartDownloadUntil(deadline, download->GetInfo().key, range, std::move(done), /*is_restart=*/true);
          });
        },
        /*may_omit_blob=*/!is_restart);
  }

  std::shared_ptr<ClientContext> context_;
};

}  // namespace

std::unique_ptr<ClientCore> ClientCore::Create(const Clock& clock, Network& network, const ClientCoreOptions& options,
                                               uint64_t seed, std::shared_ptr<ClientMemory> memory) {
  return std::make_unique<ClientCoreImpl>(clock, network, options, seed, std::move(memory));
}

}  // namespace kaskade
