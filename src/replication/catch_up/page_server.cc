#include "replication/catch_up/page_server.h"

#include <algorithm>
#include <tuple>

#include "base/instrumentation.h"
#include "map/record_metadata.h"
#include "replication/log/divergence.h"
#include "store/time_floor.h"

namespace kaskade {
namespace {

void SendTimeFloor(Replica& replica, Member receiver, const CatchUpReply& page) {
  const TombstoneTimes times = LoadTimeFloors(replica.context.store, replica.group, replica.context.clock.unix_us);
  TimeFloorNotice notice{page.header, page.tag, times.plausible_unix_us};
  if (times.highest_unix_us > notice.unix_us && replica.context.map.HasVersion(ClusterVersion::kServersAfter030))
    notice.leading_unix_us = times.highest_unix_us;
  replica.Send(receiver, std::move(notice));
}

// Returns nothing if `replica` cannot be a source now. The first index always fits `max_payload_bytes`.
std::optional<CatchUpReply> MakePage(Replica& replica, const CatchUpRequest& request, size_t max_count,
                                     size_t max_record_bytes, size_t max_payload_bytes) {
  if (!replica.HasHistory()) return std::nullopt;
  const bool is_backfill = request.IsBackfill();
  // After an unfinished catch-up of its own the source has records past its applied index. If the cursor is among them,
  // entries that were applied since the previous page lie before it.
  const bool has_applied_more = replica.log.commit_index() != request.previous_applied;
  CatchUpReply reply{
      .header = replica.MakeHeader(request.header.sender_incarnation),
      .tag = request.tag,
      .after_index = has_applied_more ? std::min(request.cursor, request.previous_applied) : request.cursor};
  reply.after_index = std::max(reply.after_index, replica.GetLogOnlyIndex());
  reply.records = replica.context.store.ScanByIndex(replica.group, reply.after_index, max_count);
  // Rule G. A copy that ends inside an index, and starts a lineage, should lack a put rather than a delete. And the
  // receiver keeps the unclaimed payloads of an index until its last record. But it would free a moved blob if it
  // replaced the source first.
  const auto get_order = [](const ObjectRecord& record) {
    const bool has_moved_blob = !FindBlobSource(record).empty() && !KASKADE_PLANTED_BUG("page_replaces_source_first");
    return std::tuple(record.position.index, !has_moved_blob, record.kind == EntryKind::kPut,
                      record.size != 0 || record.blob);
  };
  if (!std::ranges::is_sorted(reply.records, {}, get_order)) std::ranges::stable_sort(reply.records, {}, get_order);
  size_t count = 0;  // Of the records of whole indexes.
  size_t payload_bytes = 0;
  for (size_t index = 0, size = 0; index < reply.records.size(); ++index) {
    const ObjectRecord& record = reply.records[index];
    if (record.HasInlinePayload()) payload_bytes += record.size;
    if (count != 0 && payload_bytes > max_payload_bytes) break;
    size += EstimateSize(record);
    if (!IsLastOfIndex(reply.records, index) && !KASKADE_PLANTED_BUG("page_ends_inside_index")) continue;
    count = index + 1;
    if (size >= max_record_bytes) break;
  }
  reply.is_last = count == reply.records.size() && count < max_count;
  reply.records.resize(count);
  reply.snapshot = replica.log.MakeSnapshot(reply.is_last && !is_backfill);
  if (reply.is_last || is_backfill) SendTimeFloor(replica, request.header.sender, reply);
  if (is_backfill) {
    if (reply.snapshot.applied.index == 0) return std::nullopt;
    // The results are the source's last request, unless that is its applied position, and then that position.
    const std::vector<RequestResult> term_ends = replica.log.ListTermEnds();
    if (!term_ends.empty() && term_ends.back().position.index < reply.snapshot.applied.index)
      reply.snapshot.results = {term_ends.back()};
    reply.snapshot.results.push_back({.position = reply.snapshot.applied});
    // A record past the applied index has replaced one that the page omits, so the receiver must reach it too.
    const std::optional<ObjectRecord> copied_record = FindCopiedRecord(replica);
    if (copied_record && !KASKADE_PLANTED_BUG("backfill_from_unfinished_copy"))
      reply.snapshot.applied = copied_record->position;
    return reply;
  }
  const bool is_first_page = reply.after_index == 0 || request.cursor == request.previous_applied;
  if (reply.is_last) {
    replica.log.ExtendRetention();
  } else if (is_first_page) {
    reply.snapshot.results = replica.log.ListTermEnds();
  } else if (const LogPosition last_request = GetLastRequest(replica.log);
             last_request.index != 0 && replica.context.map.HasVersion(ClusterVersion::kServersAfter030)) {
    reply.snapshot.results = {{.position = last_request}};  // See CatchUp::Resume.
  }
  return reply;
}

// Returns by what factor a page must grow to outrun the entries that were applied since the previous one. It assumes
// large records, of which a page holds a fraction of its limit.
size_t ComputePageScale(const Replica& replica, const CatchUpRequest& request) {
  const bool is_first_page = request.cursor == request.previous_applied;
  if (is_first_page || KASKADE_PLANTED_BUG("fixed_catch_up_page")) return 1;
  const LogIndex applied_count =
      std::max(replica.log.commit_index(), request.previous_applied) - request.previous_applied;
  const size_t records_per_step = std::max<size_t>(replica.options().catch_up_page_records / kMaxPageScale, 1);
  return std::min<size_t>(1 + applied_count / records_per_step, kMaxPageScale);
}

}  // namespace

void ServeCatchUp(Replica& replica, const CatchUpRequest& request) {
  const GroupOptions& options = replica.options();
  const size_t scale = ComputePageScale(replica, request);
  if (auto page = MakePage(replica, request, scale * options.catch_up_page_records, scale * options.max_message_bytes,
                           SIZE_MAX))
    replica.Send(request.header.sender, *std::move(page));
}

void ServeCatchUpSeries(Replica& replica, const CatchUpSeriesRequest& request) {
  const GroupOptions& options = replica.options();
  std::optional<CatchUpReply> page = MakePage(replica, request.page, kMaxPageScale * options.catch_up_page_records,
                                              options.max_message_bytes, SIZE_MAX);
  if (!page) return;
  const GroupHeader& header = request.page.header;
  if (!page->is_last && request.page_count > 1) {
    const CatchUpRequest next_page{header, page->tag + 1, page->records.back().position.index,
                                   page->snapshot.applied.index};
    replica.context.host.QueueBackgroundMessage(MakeNodePeer(header.sender.node),
                                                CatchUpSeriesRequest{next_page, request.page_count - 1});
  }
  replica.Send(header.sender, *std::move(page));
}

// To the receiver, the time that the read takes is network delay.
void ServeRefill(Replica& replica, const RefillRequest& request) {
  const size_t max_payload_bytes = std::min<size_t>(kMaxChunkSize, 4 * replica.options().max_message_bytes);
  std::optional<CatchUpReply> page = MakePage(replica, request.page, replica.options().refill_page_records,
                                              replica.options().max_message_bytes, max_payload_bytes);
  if (!page) return;
  std::vector<ObjectReference> objects;
  objects.reserve(page->records.size());
  for (const ObjectRecord& record : page->records) objects.push_back({record.key, record.position});
  replica.context.store.ReadPackedPayloads(replica.group, std::move(objects),
                                           [&host = replica.context.host, receiver = request.page.header.sender.node,
                                            page = *std::move(page)](PackedPayloads payloads) mutable {
                                             host.SendToNode(receiver,
                                                             RefillReply{std::move(page), std::move(payloads)});
                                           });
}

}  // namespace kaskade
