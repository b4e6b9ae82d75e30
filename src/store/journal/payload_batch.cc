#include "store/journal/payload_batch.h"

#include "base/checksum.h"
#include "store/salvage/unclaimed_payloads.h"

namespace kaskade {
namespace {

class PayloadBatch : public std::enable_shared_from_this<PayloadBatch> {
 public:
  PayloadBatch(StoreState& state, GroupId group, std::vector<ObjectReference> objects,
               std::function<void(PackedPayloads)> done)
      : state_(state), group_(group), objects_(std::move(objects)), done_(std::move(done)) {}

  void LoadRecords(Prefetcher& prefetcher) {
    for (size_t index = 0; index < objects_.size(); ++index) {
      prefetcher.LoadRecordWithPayload(group_, objects_[index].key, [self = shared_from_this(), index] {
        self->LocatePayload(self->objects_[index], self->sources_[index]);
        self->FinishLoad();
      });
    }
    FinishLoad();
  }

 private:
  struct Source {
    uint32_t size = 0;               // 0 if there is nothing to read.
    std::optional<uint32_t> crc32c;  // Without it, only the receiver verifies the payload.
    Location location = 0;
    std::shared_ptr<File> file;
    Bytes unwritten_payload;  // Instead of `file`.
    bool is_damaged = false;
  };

  void LocatePayload(const ObjectReference& object, Source& source) {
    GroupStorage* group = state_.FindGroup(group_);
    if (group == nullptr || total_size_ >= kMaxPackedBytes) return;
    std::optional<PayloadRange> range;
    const CachedRecord* cached = group->records.Find(object.key);
    if (const RecordView record = cached != nullptr ? cached->Parse() : RecordView();
        record.position != object.position) {
      range = FindSalvagedPayload(*group, object);
    } else if (record.kind == EntryKind::kPut && !cached->IsMissingOrBlob() && record.size != 0) {
      range = {cached->location, cached->inline_size};
      source.crc32c = record.crc32c;
    }
    if (!range) return;
    source.location = range->location;
    if (const Bytes* payload = state_.journal->FindUnwrittenPayload(source.location)) {
      source.unwritten_payload = *payload;
    } else {
      auto file = state_.segments.GetFile(GetSegment(source.location));
      source.is_damaged = IsDamage(file.status());
      if (!file.ok()) return;
      source.file = *std::move(file);
    }
    source.size = range->size;
    total_size_ += range->size;
  }

  void FinishLoad() {
    if (--pending_load_count_ != 0) return;
    if (total_size_ == 0) return FinishBatch({.sizes = std::vector<uint32_t>(objects_.size())});
    state_.context.RunInBackground(
        state_.context.blob_readers, [this] { return ReadPayloads(); },
        [self = shared_from_this()](PackedPayloads packed) { self->FinishBatch(std::move(packed)); });
  }

  // This function and the next run in the pool.
  PackedPayloads ReadPayloads() {
    PackedPayloads packed;
    char* memory = nullptr;
    const Bytes buffer = Bytes::Allocate(total_size_, &memory);
    size_t size = 0;
    for (Source& source : sources_) {
      const std::span output(memory + size, source.size);
      const Status status = ReadSource(source, output);
      source.is_damaged |= IsDamage(status) || (status.ok() && source.crc32c &&
                                                ComputeCrc32c({output.data(), output.size()}) != source.crc32c);
      size += packed.sizes.emplace_back(status.ok() && !source.is_damaged ? source.size : 0);
    }
    packed.chunk = {buffer.Slice(0, size), ComputeCrc32c({memory, size})};
    return packed;
  }

  Status ReadSource(Source& source, std::span<char> output) {
    // Closing a deleted segment may wait for the disk, so the node's thread must not drop the last reference.
    const std::shared_ptr<File> file = std::move(source.file);
    if (!file) {
      source.unwritten_payload.view().copy(output.data(), output.size());
      return {};
    }
    if (!state_.context.is_in_memory && !has_started_readahead_) {
      if (file->ReadIfCached(GetOffset(source.location), output)) return {};
      // Puts the remaining reads into the disk's queue together.
      has_started_readahead_ = true;
      for (const Source& later : sources_) {
        if (later.file) later.file->StartReadahead(GetOffset(later.location), later.size);
      }
    }
    return file->Read(GetOffset(source.location), output);
  }

  void FinishBatch(PackedPayloads packed) {
    for (size_t index = 0; index < objects_.size(); ++index) {
      if (!sources_[index].is_damaged) continue;
      state_.MarkMissing(group_, objects_[index].key, objects_[index].position, sources_[index].location);
    }
    done_(std::move(packed));
  }

  StoreState& state_;
  const GroupId group_;
  const std::vector<ObjectReference> objects_;
  const std::function<void(PackedPayloads)> done_;
  std::vector<Source> sources_{objects_.size()};
  size_t pending_load_count_ = objects_.size() + 1;
  size_t total_size_ = 0;
  bool has_started_readahead_ = false;
};

}  // namespace

void ReadPayloadBatch(StoreState& state, Prefetcher& prefetcher, RebuildReader& rebuild_reader, GroupId group,
                      std::vector<ObjectReference> objects, std::function<void(PackedPayloads)> done) {
  const LogIndex first_index = objects.empty() ? 0 : objects.front().position.index;
  const LogIndex last_index = objects.empty() ? 0 : objects.back().position.index;
  auto finish = [&rebuild_reader, done = std::move(done)](PackedPayloads packed) {
    rebuild_reader.CountRequestedBytes(packed.chunk.data.size(), packed.sizes.size());
    done(std::move(packed));
  };
  const auto batch = std::make_shared<PayloadBatch>(state, group, std::move(objects), std::move(finish));
  rebuild_reader.PrefetchRange(group, first_index, last_index,
                               [batch, &prefetcher] { batch->LoadRecords(prefetcher); });
}

}  // namespace kaskade
