#include "index/index_server.h"

#include "base/instrumentation.h"
#include "base/status.h"
#include "map/index_slices.h"
#include "wire/key_access.h"
#include "wire/message_validation.h"

namespace kaskade {
namespace {

// No read resolves the tail keys of a request for the usage. It waits for them instead, so that it counts a write that
// has just been acknowledged. Under constant writes it is then answered without the newest.
constexpr Duration kUsageRetryInterval = 20ms;
constexpr Duration kMaxUsageDelay = 200ms;

}  // namespace

IndexServer::IndexServer(const Clock& clock, Network& network, IndexOptions options, RowStore& store,
                         TaskRunner& runner, StoredIndex index)
    : clock_(clock),
      network_(network),
      options_(std::move(options)),
      store_(store),
      runner_(runner),
      writer_(options_, store, runner, std::move(index)) {}

void IndexServer::HandleMessage(PeerId sender, Message&& message) {
  if (const auto* denial = std::get_if<EpochDenial>(&message)) return map_cache_.HandleDenial(*denial);
  if (auto* update = std::get_if<MapUpdate>(&message)) {
    map_cache_.HandleUpdate(sender, std::move(*update));
    if (map_cache_.TakeGroupSetChanged() && follower_) follower_->HandleSplit();
    return network_.SetClusterVersion(map_.settings.GetVersion());
  }
  if (sender.role != Role::kNode) return AcceptRequest(sender, std::move(message));
  if (!follower_ || sender.id >= map_.nodes.size()) return;
  const auto node = static_cast<NodeId>(sender.id);
  const auto handle_reply = [&](auto& reply) {
    map_cache_.LearnEpoch(node, reply.header.map_epoch);
    follower_->HandleReply(node, std::move(reply));
  };
  if (auto* poll = std::get_if<FeedPollReply>(&message)) handle_reply(*poll);
  if (auto* pages = std::get_if<FeedPageReply>(&message)) handle_reply(*pages);
}

void IndexServer::HandleDisconnect(PeerId peer, const Status& cause) {
  map_cache_.HandleDisconnect(peer, cause);
  if (follower_ && peer.role == Role::kNode) follower_->HandleDisconnect(static_cast<NodeId>(peer.id));
}

void IndexServer::AcceptRequest(PeerId client, Message&& message) {
  if (!AdmitMessage(client, message, network_, clock_.now)) return;
  auto* listing = std::get_if<IndexListRequest>(&message);
  auto* status = std::get_if<IndexStatusRequest>(&message);
  if (listing == nullptr && status == nullptr) return;
  const auto refuse = [&](ReplyCode code) {
    if (code == ReplyCode::kOverloaded) ++counters_.refusal_count;
    network_.Send(client, *MakeRefusal(message, code));
  };
  if (!follower_ || !GetExitStatus().ok() || IsStoreStalled()) return refuse(ReplyCode::kNotServing);
  if (listing != nullptr && !MayAccessKey(client, map_, listing->prefix)) return refuse(ReplyCode::kDenied);
  if (listing != nullptr && listing->slice != follower_->GetSlice()) {
    LogDroppedMessage(client, "it expects another slice, so its setting index_servers differs", clock_.now);
    return refuse(ReplyCode::kInvalid);
  }
  const size_t request_count = waiting_requests_.size() + delayed_requests_.size() + scan_count_;
  if (request_count >= options_.max_request_count || scan_count_ >= options_.max_scan_count ||
      network_.IsCongested(client)) {
    KASKADE_COVER("index: a request is refused for overload");
    return refuse(ReplyCode::kOverloaded);
  }
  if (request_count != 0) follower_->RecordOverlap();
  Request& request = waiting_requests_.emplace_back(Request{client, {}, clock_.now, follower_->StartRound()});
  if (listing != nullptr) request.body = std::move(*listing);
  if (status != nullptr) request.body = std::move(*status);
}

void IndexServer::StartFollower() {
  if (const std::optional<HashRange> slice = GetSliceRange(map_, options_.slice, options_.slice_count)) {
    follower_.emplace(clock_, network_, options_, map_, map_cache_, *slice, writer_);
  } else {
    exit_status_ =
        MakeError(StatusCode::kInvalidArgument, "{} initial groups are too few for the {} slices of index_servers",
                  map_.groups.GetTree().root_count, options_.slice_count);
  }
}

TimePoint IndexServer::Poll() {
  if (!GetExitStatus().ok()) return kNever;
  map_cache_.TakeRenewedGroups();
  if (!map_cache_.HasMap()) return map_cache_.Poll();
  if (!follower_ && map_.HasVersion(ClusterVersion::kUpgradedServers)) StartFollower();
  if (!follower_ || follower_->GetOmittedCount() != 0 ||
      follower_->GetWaitTime() >= 2 * client_options_.map_refresh_interval) {
    map_cache_.RequestRefresh();
  }
  if (!follower_) return clock_.now + client_options_.map_refresh_interval;

  for (; !delayed_requests_.empty() && delayed_requests_.front().first <= clock_.now; delayed_requests_.pop_front()) {
    waiting_requests_.emplace_back(std::move(delayed_requests_.front().second)).round = follower_->StartRound();
  }
  const Round previous_round = follower_->GetConfirmedRound();
  const TimePoint next_time = follower_->Poll();
  const Round round = follower_->GetConfirmedRound();
  for (; !waiting_requests_.empty() && waiting_requests_.front().round <= round; waiting_requests_.pop_front()) {
    ReleaseRequest(std::move(waiting_requests_.front()));
  }
  if (round != previous_round && follower_->GetOmittedCount() == 0) writer_.StartSweep();
  writer_.Poll();
  for (; !released_scans_.empty(); released_scans_.pop_front()) {
    const bool is_written = released_scans_.front().sequence <= writer_.GetWrittenSequence();
    if (!is_written && !KASKADE_PLANTED_BUG("index_scans_before_write")) break;
    released_scans_.front().start();
  }
  return std::min({next_time, ExpireScans(), delayed_requests_.empty() ? kNever : delayed_requests_.front().first});
}

// A client waits for a server as long as that answers any request, if only with a refusal.
TimePoint IndexServer::ExpireScans() {
  if (!IsStoreStalled()) return scan_count_ == 0 ? kNever : store_deadline_;
  for (auto& [id, scan] : std::exchange(scan_clients_, {})) network_.Send(scan.client, std::move(scan.refusal));
  return kNever;
}

void IndexServer::ReleaseRequest(Request&& request) {
  if (auto* listing = std::get_if<IndexListRequest>(&request.body)) return ReleaseListing(request, std::move(*listing));
  const auto& status = std::get<IndexStatusRequest>(request.body);
  if (status.first_bucket && follower_->HasTailKeys() && clock_.now < request.arrival_time + kMaxUsageDelay) {
    delayed_requests_.emplace_back(clock_.now + kUsageRetryInterval, std::move(request));
  } else {
    ReleaseStatus(request, status);
  }
}

void IndexServer::ReleaseListing(const Request& request, IndexListRequest&& body) {
  ++counters_.page_count;
  counters_.confirmation_time += clock_.now - request.arrival_time;
  std::vector<HashRange> omitted_ranges = follower_->ListOmittedRanges();
  const ReplyHeader header{body.tag};
  if (omitted_ranges == std::vector{body.slice}) {
    return network_.Send(request.client, IndexListReply{header, {.omitted_ranges = std::move(omitted_ranges)}});
  }
  const auto query =
      std::make_shared<PageQuery>(PageQuery{.map = {.settings = map_.settings},
                                            .stale_ranges = writer_.GetStaleRanges(),
                                            .tail_keys = follower_->ListTailKeys(body.prefix, body.start_key)});
  query->request = std::move(body);
  for (const HashRange range : omitted_ranges) query->omitted_ranges.AddRange(range, StaleRanges::kAllGenerations);
  ScanClient client{request.client, IndexListReply{{header.tag, ReplyCode::kNotServing}}};
  ScheduleScan(std::move(client), [this, query, header, ranges = std::move(omitted_ranges)]() -> Result<Message> {
    Result<IndexPage> page = ScanPage(store_, options_, std::move(*query));
    KASKADE_RETURN_IF_ERROR(page.status());
    if (!KASKADE_PLANTED_BUG("index_hides_omitted_groups")) page->omitted_ranges = ranges;
    return Message(IndexListReply{header, *std::move(page)});
  });
}

void IndexServer::ReleaseStatus(const Request& request, const IndexStatusRequest& body) {
  IndexStatusReply reply{.tag = body.tag,
                         .slice = follower_->GetSlice(),
                         .group_count = static_cast<uint32_t>(follower_->GetGroupCount()),
                         .omitted_group_count = static_cast<uint32_t>(follower_->GetOmittedCount()),
                         .has_stale_rows = !writer_.GetStaleRanges()->IsEmpty()};
  ScanClient client{request.client, IndexStatusReply{body.tag, ReplyCode::kNotServing}};
  ScheduleScan(std::move(client), [this, reply, first_bucket = body.first_bucket]() mutable -> Result<Message> {
    if (first_bucket) KASKADE_RETURN_IF_ERROR(ScanUsage(store_, options_, *first_bucket, reply));
    return Message(std::move(reply));
  });
}

void IndexServer::ScheduleScan(ScanClient client, std::function<Result<Message>()> scan) {
  if (scan_count_++ == 0) store_deadline_ = clock_.now + options_.store_timeout;
  scan_clients_.emplace(++last_scan_id_, std::move(client));
  const auto reply = std::make_shared<Result<Message>>(Message());
  const auto send_reply = [this, id = last_scan_id_, reply, start_time = clock_.now] {
    --scan_count_;
    store_deadline_ = clock_.now + options_.store_timeout;
    if (!reply->ok()) {
      exit_status_ = reply->status();
      return;
    }
    if (const auto* listing = std::get_if<IndexListReply>(&**reply)) {
      counters_.scan_time += clock_.now - start_time;
      counters_.tail_key_count += listing->page.tail_keys.size();
    }
    if (const auto waiting = scan_clients_.extract(id)) network_.Send(waiting.mapped().client, std::move(**reply));
  };
  const auto start = [this, reply, send_reply, scan = std::move(scan)]() mutable {
    runner_.RunScan([reply, scan = std::move(scan)] { *reply = scan(); }, send_reply);
  };
  released_scans_.push_back({writer_.GetCurrentSequence(), start});
}

}  // namespace kaskade
