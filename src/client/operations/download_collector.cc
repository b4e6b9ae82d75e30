#include "client/operations/download_collector.h"

#include <cstring>
#include <utility>

#include "base/instrumentation.h"
#include "client/object_codec.h"

namespace kaskade {
namespace {

struct Collection {
  std::weak_ptr<ClientContext> context;  // It owns the callbacks that own this.
  ReadOutcome outcome;
  ByteRange range;
  Callback<Result<Object>> done;
  ByteBudget::Reservation reservation;
  ObjectBufferPool::Buffer buffer;
  size_t filled_size = 0;
  size_t retry_count = 0;
  bool has_yielded_memory = false;
};

void StartCollection(const std::shared_ptr<Collection>& collection);
void ReserveAndStartCollection(const std::shared_ptr<Collection>& collection);

// The get of a group that does not answer must not block those of others. It starts again once bytes arrive.
void YieldMemoryIfAwaited(Collection& collection) {
  if (!collection.reservation || collection.context.lock()->memory->buffer_waiter_count == 0) return;
  collection.buffer.populator = {};  // It must end before the memory is freed.
  collection.buffer = {};
  collection.filled_size = 0;
  collection.reservation = nullptr;
  collection.has_yielded_memory = true;
}

// If intact chunks add up to a wrong checksum, each voter in turn is asked for the whole payload.
bool RetryWithNextVoter(const std::shared_ptr<Collection>& collection) {
  const ClusterMap& map = collection->context.lock()->map;
  const VoterSet& voters = map.groups[map.GetGroupOfKey(collection->outcome.key)].voters;
  if (collection->retry_count >= voters.size()) return false;
  collection->outcome.source = voters[voters.size() - ++collection->retry_count].node;
  collection->filled_size = 0;
  StartCollection(collection);
  return true;
}

void ReadNextChunk(const std::shared_ptr<DownloadHandle>& download, const std::shared_ptr<Collection>& collection) {
  download->Read([download, collection](Result<Bytes> data) {
    const Callback<Result<Object>>& done = collection->done;
    if ((data.ok() || download->HasWrongChecksum()) && std::exchange(collection->has_yielded_memory, false)) {
      return ReserveAndStartCollection(collection);
    }
    if (download->HasWrongChecksum() && RetryWithNextVoter(collection)) return;
    if (!data.ok()) return done(data.status());
    if (data->size() == collection->range.length) return done(Object{download->GetInfo(), *std::move(data)});
    ObjectBufferPool::Buffer& buffer = collection->buffer;
    if (buffer.bytes.empty()) {
      const std::shared_ptr<ClientContext> context = collection->context.lock();
      auto allocated = context->memory->AllocateObjectBuffer(collection->range.length, *context->buffer_pool);
      if (!allocated.ok()) return done(allocated.status());
      buffer = *std::move(allocated);
    }
    std::memcpy(buffer.memory + collection->filled_size, data->data(), data->size());
    collection->filled_size += data->size();
    if (collection->filled_size != buffer.bytes.size()) return ReadNextChunk(download, collection);
    buffer.populator = {};
    done(Object{download->GetInfo(), std::move(buffer.bytes)});
  });
}

void StartCollection(const std::shared_ptr<Collection>& collection) {
  ReadOutcome outcome = collection->outcome;
  collection->outcome.data.reset();
  const Result<std::shared_ptr<DownloadHandle>> download =
      OpenDownload(collection->context.lock(), std::move(outcome), collection->range, /*is_restartable=*/true);
  if (!download.ok()) return collection->done(download.status());
  // The pending Read owns the collection.
  if (collection->reservation) (*download)->SetStallHandler([&state = *collection] { YieldMemoryIfAwaited(state); });
  ReadNextChunk(*download, collection);
}

// Waits for the reservation of a collection, behind those that came earlier.
class BufferWait final : public ClientOperation {
 public:
  BufferWait(ClientContext& context, std::shared_ptr<Collection> collection)
      : ClientOperation(context, context.ComputeDeadline()), collection_(std::move(collection)) {
    context.buffer_queue.push_back(ticket_);
    ++memory_->buffer_waiter_count;
  }
  ~BufferWait() override { --memory_->buffer_waiter_count; }

  bool HandleDisconnect(NodeId /*node*/) override { return false; }

  void Advance() override {
    if (&context_.buffer_queue.front() != &ticket_) return;
    collection_->reservation = context_.memory->object_buffers->TryReserve(collection_->range.length);
    if (!collection_->reservation) return void(IsDue(context_.clock.now + kRetryInterval));
    Finish();
    context_.Defer([collection = std::move(collection_)] { StartCollection(collection); });
  }

  void Fail(const Status& cause) override {
    Finish();
    context_.DeferCallback(std::move(collection_->done), cause.AddContext("waiting for the memory of other gets"));
  }

 private:
  static constexpr Duration kRetryInterval = 10ms;  // Other clients of the process free memory without an event.

  void Finish() {
    ticket_.unlink();
    Stop();
  }

  std::shared_ptr<Collection> collection_;
  const std::shared_ptr<ClientMemory> memory_ = context_.memory;
  TransferTicket ticket_{this};
};

void ReserveAndStartCollection(const std::shared_ptr<Collection>& collection) {
  const std::shared_ptr<ClientContext> context = collection->context.lock();
  if (context->buffer_queue.empty())
    collection->reservation = context->memory->object_buffers->TryReserve(collection->range.length);
  if (collection->reservation) return StartCollection(collection);
  KASKADE_COVER("client_get_waits_for_memory");
  collection->outcome.data.reset();
  context->StartOperation(std::make_shared<BufferWait>(*context, collection));
}

}  // namespace

Result<std::shared_ptr<DownloadHandle>> OpenDownload(const std::shared_ptr<ClientContext>& context,
                                                     ReadOutcome&& outcome, ByteRange range, bool is_restartable) {
  if (!outcome.data) KASKADE_COVER("client_fetches_payload_separately");
  Result<ObjectInfo> info = MakeObjectInfo(outcome.key, outcome.record);
  if (!info.ok()) return info.status();
  const ByteRange clipped = ClipRange(range, info->size);
  return std::make_shared<DownloadHandle>(context, *std::move(info), std::move(outcome), clipped, is_restartable);
}

void CollectDownload(const std::shared_ptr<ClientContext>& context, ReadOutcome&& outcome, ByteRange range,
                     Callback<Result<Object>> done) {
  range = ClipRange(range, outcome.record.size);
  auto collection = std::make_shared<Collection>(Collection{context, std::move(outcome), range, std::move(done)});
  range.length <= context->options.chunk_size ? StartCollection(collection) : ReserveAndStartCollection(collection);
}

}  // namespace kaskade
