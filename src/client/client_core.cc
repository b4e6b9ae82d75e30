#include "client/client_core.h"

#include <sys/mman.h>

#include <cstring>
#include <memory>
#include <utility>

#include "base/instrumentation.h"
#include "base/status.h"
#include "client/client_context.h"
#include "client/list_operation.h"
#include "client/object_codec.h"
#include "client/put_request.h"
#include "client/read_operation.h"
#include "client/transfer_handles.h"
#include "client/write_operation.h"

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

// Huge pages spare a large get most of its page faults (journal/client-transfers.md). The advice may be ignored.
Bytes AllocateObjectBuffer(size_t size, char** memory) {
  constexpr size_t kHugePageSize = size_t{2} << 20;
  Bytes buffer = Bytes::Allocate(size, memory);
  void* start = *memory;
  if (std::align(kHugePageSize, kHugePageSize, start, size) != nullptr) {
    ::madvise(start, size / kHugePageSize * kHugePageSize, MADV_HUGEPAGE);
  }
  return buffer;
}

// Reads the rest of `download` into `buffer`, which is filled up to `memory`.
void CollectDownload(const std::shared_ptr<Download>& download, Bytes buffer, char* memory,
                     Callback<Result<Object>> done) {
  download->Read([download, buffer = std::move(buffer), memory, done = std::move(done)](Result<Bytes> data) mutable {
    if (!data.ok()) return done(data.status());
    std::memcpy(memory, data->data(), data->size());
    memory += data->size();
    if (memory == buffer.data() + buffer.size()) return done(Object{download->GetInfo(), std::move(buffer)});
    CollectDownload(download, std::move(buffer), memory, std::move(done));
  });
}

class ClientCoreImpl final : public ClientCore {
 public:
  ClientCoreImpl(const Clock& clock, Network& network, const ClientCoreOptions& options, uint64_t seed)
      : context_(std::make_shared<ClientContext>(clock, network, options, seed)) {}

  void HandleMessage(PeerId sender, Message&& message) override { context_->HandleMessage(sender, std::move(message)); }
  void PrefetchMessages(std::span<const ReceivedMessage> messages) const override {
    context_->PrefetchMessages(messages);
  }
  void HandleDisconnect(PeerId peer, const Status& cause) override { context_->HandleDisconnect(peer, cause); }
  TimePoint Poll() override { return context_->Poll(); }
  uint64_t GetStartedCount() const override { return context_->GetStartedCount(); }
  size_t GetRunningCount() const override { return context_->GetRunningCount(); }
  void CancelAll() override { context_->CancelAll(); }

  void WaitForMap(Duration timeout, Callback<Status> done) override {
    context_->StartOperation(std::make_shared<MapWait>(*context_, context_->clock.now + timeout, std::move(done)));
  }

  void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) override {
    const TimePoint deadline = context_->ComputeDeadline();

    Result<WriteRequest> request = MakePutRequest(std::move(key), options);
    if (!request.ok()) return context_->DeferCallback(std::move(done), request.status());
    if (!context_->map_cache.HasMap() || data.size() > context_->map.settings.inline_limit) {
      return PutAsUpload(deadline, std::move(request->key), std::move(data), std::move(options), std::move(done));
    }
    StartInlinePut(*context_, deadline, *std::move(request), std::move(data), std::move(done));
  }

  void Get(std::string key, ByteRange range, Callback<Result<Object>> done) override {
    if (AcceptKey(key, done)) GetUntil(context_->ComputeDeadline(), std::move(key), range, std::move(done));
  }

  void Head(std::string key, Callback<Result<ObjectInfo>> done) override {
    if (!AcceptKey(key, done)) return;
    StartRead(*context_, context_->ComputeDeadline(), std::move(key), {.length = 0},
              [done = std::move(done)](Result<ReadOutcome>&& outcome) {
                done(outcome.ok() ? MakeObjectInfo(std::move(outcome->key), outcome->record) : outcome.status());
              });
  }

  void Delete(std::string key, Condition condition, Callback<Result<Version>> done) override {
    if (!AcceptKey(key, done)) return;
    WriteRequest request{.request = context_->CreateRequestId(),
                         .kind = EntryKind::kDelete,
                         .key = std::move(key),
                         .condition = condition};
    context_->StartOperation(
        std::make_shared<WriteOperation>(*context_, context_->ComputeDeadline(), std::move(request), std::move(done)));
  }

  void List(ListOptions options, Callback<Result<ListPage>> done) override {
    Status status;
    if (options.limit == 0 || options.limit > kMaxListLimit) {
      status = MakeError(StatusCode::kInvalidArgument, "limit is {}; it must be 1 to {}", options.limit, kMaxListLimit);
    } else if (std::max(options.prefix.size(), options.start_after.size()) > kMaxKeySize) {
      status = MakeError(StatusCode::kInvalidArgument, "prefix or start_after exceeds {} bytes", kMaxKeySize);
    }
    if (!status.ok()) return context_->DeferCallback(std::move(done), status);
    context_->StartOperation(std::make_shared<ListOperation>(*context_, std::move(options), std::move(done)));
  }

  std::shared_ptr<Upload> StartUpload(std::string key) override {
    return std::make_shared<UploadHandle>(context_, std::move(key));
  }

  void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) override {
    if (AcceptKey(key, done)) StartDownloadUntil(context_->ComputeDeadline(), std::move(key), range, std::move(done));
  }

 private:
  // Fails the request unless `key` is valid.
  template <typename Done>
  bool AcceptKey(const std::string& key, Done& done) {
    Status status = ValidateKey(key);
    if (status.ok()) return true;
    context_->DeferCallback(std::move(done), std::move(status));
    return false;
  }

  ByteRange GetFirstChunk(ByteRange range) const {
    return {.offset = std::min(range.offset, kMaxObjectSize),
            .length = std::min<uint64_t>(range.length, context_->options.chunk_size)};
  }

  // A transfer that fails with `status` starts again if the cause was `curable_code` and there is time left.
  bool ShouldRestart(const Status& status, StatusCode curable_code, TimePoint deadline) const {
    return status.code() == curable_code && context_->clock.now < deadline;
  }

  void PutAsUpload(TimePoint deadline, std::string key, Bytes data, PutOptions options,
                   Callback<Result<Version>> done) {
    UploadHandle upload(context_, key);
    upload.Write(data, [](const Status&) {});  // Finish reports the same error.
    upload.Finish(options, [=, this, done = std::move(done)](Result<Version> version) mutable {
      // All input is at hand, so the put survives even the loss of every holder.
      if (!ShouldRestart(version.status(), StatusCode::kUnavailable, deadline)) return done(std::move(version));
      PutAsUpload(deadline, std::move(key), std::move(data), std::move(options), std::move(done));
    });
  }

  void GetUntil(TimePoint deadline, std::string key, ByteRange range, Callback<Result<Object>> done) {
    StartRead(*context_, deadline, std::move(key), GetFirstChunk(range),
              [this, deadline, range, done = std::move(done)](Result<ReadOutcome>&& outcome) mutable {
                if (!outcome.ok()) return done(outcome.status());
                if (!outcome->data || outcome->data->size() != ClipRange(range, outcome->record.size).length) {
                  return GetRemainder(deadline, *std::move(outcome), range, std::move(done));
                }
                Result<ObjectInfo> info = MakeObjectInfo(std::move(outcome->key), outcome->record);
                if (!info.ok()) return done(info.status());
                done(Object{*std::move(info), *std::move(outcome->data)});
              });
  }

  // If intact chunks add up to a wrong checksum, each voter in turn is asked for the whole payload.
  void GetRemainder(TimePoint deadline, ReadOutcome&& outcome, ByteRange range, Callback<Result<Object>> done,
                    size_t retry_count = 0) {
    const uint64_t size = ClipRange(range, outcome.record.size).length;
    Result<std::shared_ptr<DownloadHandle>> download = OpenDownload(ReadOutcome(outcome), range);
    if (!download.ok()) return done(download.status());
    outcome.data.reset();
    char* memory = nullptr;
    Bytes buffer = AllocateObjectBuffer(size, &memory);
    CollectDownload(*download, std::move(buffer), memory,
                    [=, this, outcome = std::move(outcome), done = std::move(done)](Result<Object> object) mutable {
                      const VoterSet& voters = context_->map.groups[outcome.group].voters;
                      if (object.code() == StatusCode::kCorrupted && retry_count < voters.size()) {
                        outcome.source = voters[voters.size() - 1 - retry_count].node;
                        return GetRemainder(deadline, std::move(outcome), range, std::move(done), retry_count + 1);
                      }
                      if (object.code() != StatusCode::kObjectChanged) return done(std::move(object));
                      KASKADE_COVER("client_restarts_get");
                      GetUntil(deadline, std::move(outcome.key), range, std::move(done));
                    });
  }

  void StartDownloadUntil(TimePoint deadline, std::string key, ByteRange range,
                          Callback<Result<std::shared_ptr<Download>>> done) {
    StartRead(
        *context_, deadline, std::move(key), GetFirstChunk(range),
        [this, deadline, range, done = std::move(done)](Result<ReadOutcome>&& outcome) mutable {
          if (!outcome.ok()) return done(outcome.status());
          Result<std::shared_ptr<DownloadHandle>> opened = OpenDownload(*std::move(outcome), range);
          if (!opened.ok()) return done(opened.status());
          // Until the first bytes are here, a replaced object only costs a restart.
          (*opened)->WaitForData([=, this, download = *opened, done = std::move(done)](Result<Bytes> data) mutable {
            if (data.ok()) return done(std::shared_ptr<Download>(download));
            if (!ShouldRestart(data.status(), StatusCode::kObjectChanged, deadline)) return done(data.status());
            StartDownloadUntil(deadline, download->GetInfo().key, range, std::move(done));
          });
        });
  }

  Result<std::shared_ptr<DownloadHandle>> OpenDownload(ReadOutcome&& outcome, ByteRange range) {
    if (!outcome.data) KASKADE_COVER("client_fetches_payload_separately");
    Result<ObjectInfo> info = MakeObjectInfo(outcome.key, outcome.record);
    if (!info.ok()) return info.status();
    const ByteRange clipped = ClipRange(range, info->size);
    return std::make_shared<DownloadHandle>(context_, *std::move(info), std::move(outcome), clipped);
  }

  std::shared_ptr<ClientContext> context_;
};

}  // namespace

std::unique_ptr<ClientCore> ClientCore::Create(const Clock& clock, Network& network, const ClientCoreOptions& options,
                                               uint64_t seed) {
  return std::make_unique<ClientCoreImpl>(clock, network, options, seed);
}

}  // namespace kaskade
