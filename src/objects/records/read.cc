#include "objects/records/read.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "store/chunk.h"

namespace kaskade {
namespace {

constexpr uint64_t kMinRefusedPayloadSize = 8192;  // A smaller one is hardly more expensive than its refusal.

// Returns a callback that sends `reply` with the chunk, or without one if the read failed.
Store::ReadCallback MakeReplySender(NodeContext& context, PeerId client, ReadReply&& reply) {
  ++context.pending_reads;
  return [&context, client, reply = std::move(reply)](Result<Chunk> chunk) mutable {
    --context.pending_reads;
    if (chunk.ok()) {
      ++context.counters.payload_reads;
      reply.chunk = *std::move(chunk);
    }
    context.network.Send(client, std::move(reply));
  };
}

// Returns nothing unless `entry` puts `key` and has its payload.
std::optional<Chunk> SliceEntryPayload(const LogEntry& entry, std::string_view key, uint64_t offset, uint32_t length) {
  const ObjectRecord* record = entry.FindChange(key);
  if (record == nullptr || record->kind != EntryKind::kPut) return std::nullopt;
  if (record != &entry.record) return Chunk();
  return entry.payload ? std::optional(SliceChunk(*entry.payload, record->crc32c, offset, length)) : std::nullopt;
}

}  // namespace

void AnswerRead(Replica& replica, PeerId client, const ReadRequest& request, bool from_primary,
                LogIndex pending_index) {
  NodeContext& context = replica.context;
  ++context.counters.reads;
  ReadReply reply{.header = replica.MakeReplyHeader(request.header),
                  .member = context.self,
                  .pending_voters = replica.pending_voters(),
                  .pending_index = pending_index,
                  // Catch-up may lower the durable index for a moment, but then raises the commit index.
                  .durable_index = std::max(replica.log.durable_index(), replica.log.commit_index())};
  if (request.path == ReadPath::kConfirm) return context.network.Send(client, std::move(reply));
  reply.from_primary = from_primary;

  const LogEntry* entry = from_primary || KASKADE_PLANTED_BUG("read_only_applied_entries")
                              ? nullptr
                              : replica.log.FindDurableOrInherited(request.key, replica.row().term);
  if (entry != nullptr && entry->record.key != request.key && KASKADE_PLANTED_BUG("read_misses_side_records"))
    entry = nullptr;
  std::optional<StoredObject> stored;
  if (entry != nullptr) {
    reply.record = *entry->FindChange(request.key);
    reply.acknowledged = entry->term() == replica.row().term && GetTerm(replica.acknowledged()) == replica.row().term &&
                         entry->index() <= replica.acknowledged().index;
  } else {
    stored = context.store.Lookup(replica.group, request.key);
    if (stored) {
      std::string key = std::exchange(stored->record.key, {});  // A copy would allocate.
      reply.record = stored->record;
      stored->record.key = std::move(key);
    } else {
      // A log-only copy knows only that the key is unchanged since its start, so any other answer must win.
      const bool defers = replica.IsLogOnly() && !KASKADE_PLANTED_BUG("log_only_claims_absence");
      if (defers) KASKADE_COVER("read: a log-only voter lacks the key");
      reply.record = {.position = {0, defers ? 0 : replica.log.purge_horizon()}, .kind = EntryKind::kDelete};
    }
    reply.committed = true;
  }
  reply.record.key.clear();
  if (request.length == 0 || reply.record.kind != EntryKind::kPut ||
      IsPayloadOmitted(reply.record, request.offset, request.length, context.map.settings.inline_limit)) {
    return context.network.Send(client, std::move(reply));
  }

  // Thousands of reads that have waited for a barrier or a failover may run at once.
  if (std::min<uint64_t>(request.length, reply.record.size) >= kMinRefusedPayloadSize &&
      context.network.IsCongested(client)) {
    return context.network.Send(client, ReadReply{replica.MakeReplyHeader(request.header, ReplyCode::kOverloaded)});
  }

  const bool is_stored = stored && !stored->missing;
  if (is_stored && !reply.record.blob) {
    return context.store.ReadPayload(replica.group, *stored, request.offset, request.length,
                                     MakeReplySender(context, client, std::move(reply)));
  }
  if (stored && !is_stored) {
    KASKADE_COVER("read: payload is missing");
    if (!replica.HasReachedFillLimit()) context.host.RecoverPayloads(replica.group, &stored->record);
  }
  if (const std::optional<RequestId> blob = reply.record.blob) {
    return context.store.ReadBlobUnverified(replica.group, *blob, is_stored ? &stored->record : nullptr, request.offset,
                                            request.length, MakeReplySender(context, client, std::move(reply)));
  }
  if (entry != nullptr) reply.chunk = SliceEntryPayload(*entry, request.key, request.offset, request.length);
  if (reply.chunk) ++context.counters.payload_reads;
  context.network.Send(client, std::move(reply));
}

const LogEntry* FindEntryWithPayload(const GroupLog& log, std::string_view key, LogPosition position) {
  if (position.index <= log.base().index || !log.Contains(position)) return nullptr;
  const LogEntry& entry = log.GetEntry(position.index);
  return entry.payload && entry.record.key == key ? &entry : nullptr;
}

bool IsInlinePayloadOf(const ObjectRecord& record, const Bytes& payload) {
  return record.HasInlinePayload() && payload.size() == record.size && ComputeCrc32c(payload.view()) == record.crc32c;
}

void ReadInlinePayload(Replica& replica, std::string_view key, LogPosition position, uint64_t offset, uint32_t length,
                       Store::ReadCallback done) {
  if (position.index > replica.log.base().index && replica.log.Contains(position)) {
    if (std::optional<Chunk> chunk = SliceEntryPayload(replica.log.GetEntry(position.index), key, offset, length))
      return done(*std::move(chunk));
  }
  Store& store = replica.context.store;
  const std::optional<StoredObject> stored = store.Lookup(replica.group, key);
  if (!stored || stored->record.position != position || stored->record.kind != EntryKind::kPut) {
    return done(Status(StatusCode::kNotFound, {}));
  }
  store.ReadPayload(replica.group, *stored, offset, length, std::move(done));
}

}  // namespace kaskade
