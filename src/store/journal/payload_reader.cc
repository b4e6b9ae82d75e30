#include "store/journal/payload_reader.h"

#include "base/checksum.h"
#include "store/chunk.h"

namespace kaskade {
namespace {

// Returns nothing if the read would wait for the disk, or if the payload is damaged.
std::optional<Bytes> ReadFromPageCache(const File& file, const StoredObject& object) {
  char* memory = nullptr;
  Bytes payload = Bytes::Allocate(object.record.size, &memory);
  if (!file.ReadIfCached(GetOffset(object.location), {memory, payload.size()})) return std::nullopt;
  if (ComputeCrc32c(payload.view()) != object.record.crc32c) return std::nullopt;
  return payload;
}

}  // namespace

void PayloadReader::Read(GroupId group, const StoredObject& object, uint64_t offset, uint32_t length,
                         Store::ReadCallback done) {
  const ObjectRecord& record = object.record;
  if (record.size == 0) return done(Chunk());
  const Bytes* in_memory = state_.journal->FindUnwrittenPayload(object.location);
  if (in_memory == nullptr) in_memory = cache_.Find(RecordTable::ComputeHash(record.key), object.location);
  if (in_memory != nullptr) return done(SliceChunk(*in_memory, record.crc32c, offset, length));

  const auto finish = [&](Result<Bytes> payload) {
    done(FinishRead(group, object, std::move(payload), offset, length));
  };
  const auto file = state_.segments.GetFile(GetSegment(object.location));
  if (!file.ok()) return finish(file.status());
  StoreContext& context = state_.context;
  if (context.is_in_memory) return finish(ReadInlinePayload(**file, object.location, record.size, record.crc32c));
  if (std::optional<Bytes> payload = ReadFromPageCache(**file, object)) return finish(std::move(*payload));
  context.RunInBackground(
      context.readers,
      [file = *file, location = object.location, size = record.size, crc32c = record.crc32c] {
        return ReadInlinePayload(*file, location, size, crc32c);
      },
      [=, this, done = std::move(done)](Result<Bytes> payload) {
        done(FinishRead(group, object, std::move(payload), offset, length));
      });
}

Result<Chunk> PayloadReader::FinishRead(GroupId group, const StoredObject& object, Result<Bytes> payload,
                                        uint64_t offset, uint32_t length) {
  const ObjectRecord& record = object.record;
  if (IsDamage(payload.status())) state_.MarkMissing(group, record.key, record.position, object.location);
  if (!payload.ok()) return payload.status();
  cache_.Offer(RecordTable::ComputeHash(record.key), object.location, *payload);
  return SliceChunk(std::move(*payload), record.crc32c, offset, length);
}

}  // namespace kaskade
