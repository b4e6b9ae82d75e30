#include "objects/listing/listing.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "wire/batch_rules.h"
#include "wire/common_prefix.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr size_t kMaxListingCount = 256;
constexpr size_t kMaxReplyBytes = size_t{1} << 20;
constexpr size_t kMinShare = 8;
constexpr size_t kMaxPrefetchCount = 8;
// The confirmations of this many groups leave in one poll, so that those for one peer share a write.
constexpr size_t kMaxPollBarrierCount = 64;
// After this many keys of a listed common prefix, a seek is probably cheaper than passing the rest.
constexpr size_t kMaxPassedCount = 16;

// See ScanBudget.
constexpr Duration kBarrierCost = 8us;
constexpr Duration kPeerCost = 40us;  // Of exchanging the barriers' confirmations with one more node.

// Rule Y9: the client replaces a retired group by its leaves.
ReplyCode ChooseRefusalCode(const ClusterMap& map, const ListRequest& request) {
  const auto is_retired = [&](GroupId group) { return map.groups.IsRetired(group); };
  return std::ranges::any_of(request.groups, is_retired) ? ReplyCode::kSplit : ReplyCode::kNotServing;
}

}  // namespace

// Merges the scans of several groups into the lowest entries that fit one reply.
struct ListingServer::Listing {
  CommonPrefixRule GetRule() const { return {request.prefix, delimiter}; }

  // Keys hash evenly, so a first step of this size is usually the last.
  size_t GetShare() const {
    return std::min<size_t>(request.limit + 1, (3 * request.limit / (2 * request.groups.size())) + kMinShare);
  }

  void AddRecord(ObjectRecord&& record) {
    std::string name(GetRule().GetEntryName(record.key));
    if (first_omitted_name && name >= *first_omitted_name) return;
    entry_bytes += EstimateSize(record);
    entries.emplace(std::move(name), std::move(record));
    while (entries.size() > request.limit || (entries.size() > 1 && entry_bytes > kMaxReplyBytes)) {
      auto last = entries.extract(std::prev(entries.end()));
      entry_bytes -= EstimateSize(last.mapped());
      first_omitted_name = std::move(last.key());
    }
  }

  PeerId client;
  ListRequest request;
  std::string delimiter;
  size_t remaining_count = 0;  // Of its groups.
  bool has_failed = false;
  std::map<std::string, ObjectRecord, std::less<>> entries;  // By name.
  size_t entry_bytes = 0;
  std::optional<std::string> first_omitted_name;  // Every scan ends here.
};

void ListingServer::HandleRequest(PeerId client, ListRequest&& request, std::string delimiter) {
  const auto refuse = [&](ReplyCode code) {
    context_.network.Send(client, ListReply{{request.tag, code, context_.map.epoch}});
  };
  // This node's map may be from before the placement of the groups.
  if (request.groups.size() > context_.map.groups.GetCount()) return refuse(ReplyCode::kNotServing);
  std::ranges::sort(request.groups);
  if (std::ranges::adjacent_find(request.groups) != request.groups.end()) return refuse(ReplyCode::kInvalid);
  // This precedes the queue, which hung reads can stop, so that a client learns of a takeover in any case.
  const auto is_led = [&](GroupId group_id) {
    const Group* group = groups_.Find(group_id);
    return group != nullptr && group->row().primary == context_.self;
  };
  if (!std::ranges::all_of(request.groups, is_led)) return refuse(ChooseRefusalCode(context_.map, request));
  std::erase_if(running_, [](const auto& item) { return item.second.expired(); });
  // A client repeats a request that takes long.
  if (running_.contains({client, request.tag})) return;
  if (running_.size() >= kMaxListingCount) return refuse(ReplyCode::kOverloaded);
  const auto listing = std::make_shared<Listing>(Listing{client, std::move(request), std::move(delimiter)});
  running_[{client, listing->request.tag}] = listing;
  listing->remaining_count = listing->request.groups.size();
  for (const GroupId group : listing->request.groups) {
    std::vector<std::shared_ptr<Listing>>& listings = listings_before_barrier_[group];
    if (listings.empty()) steps_.emplace_back(group);
    listings.push_back(listing);
  }
}

TimePoint ListingServer::RunSteps() {
  poll_scan_cost_ = {};
  poll_barrier_count_ = 0;
  while (!steps_.empty() && prefetch_count_ < kMaxPrefetchCount && poll_scan_cost_ < ScanBudget::kMaxPollCost &&
         poll_barrier_count_ < kMaxPollBarrierCount) {
    // A series of barriers is not interrupted, since each part would wake the same peers again.
    const bool continues_barriers = poll_barrier_count_ != 0 && std::holds_alternative<GroupId>(steps_.front());
    if (!continues_barriers && context_.clock.now < budget_.GetAdmissionTime()) break;
    std::variant<GroupId, GroupScan> step = std::move(steps_.front());
    steps_.pop_front();
    if (auto* scan = std::get_if<GroupScan>(&step)) {
      RunScanStep(std::move(*scan), /*may_wait=*/false);
    } else {
      StartBarriers(std::get<GroupId>(step));
    }
  }
  if (poll_barrier_count_ != 0) return context_.clock.now;  // The groups' next poll sends the confirmations.
  if (steps_.empty() || prefetch_count_ >= kMaxPrefetchCount) return kNever;
  return budget_.GetAdmissionTime();
}

// A barrier that starts later than its request arrived only reads a newer state.
void ListingServer::StartBarriers(GroupId group_id) {
  const std::vector<std::shared_ptr<Listing>> listings = std::move(listings_before_barrier_.extract(group_id).mapped());
  if (listings.size() > 1) KASKADE_COVER("listing: barriers share a confirmation");
  budget_.ChargeCost(kBarrierCost + (poll_barrier_count_++ < context_.map.nodes.size() ? kPeerCost : Duration()));
  Group* group = groups_.Find(group_id);
  for (const std::shared_ptr<Listing>& listing : listings) {
    GroupScan scan{.listing = listing, .group = group_id};
    if (group == nullptr || listing->has_failed) {
      FinishScan(scan, /*has_failed=*/true);
      continue;
    }
    scan.term = group->row().term;
    scan.cursor = listing->GetRule().MakeLastKeyOfEntry(listing->request.start_after);
    scan.step_size = std::min(listing->GetShare(), context_.options.catch_up_page_records);
    group->AwaitReadBarrier(listing->request.prefix, [this, scan = std::move(scan)](bool is_reached) {
      if (!is_reached) return FinishScan(scan, /*has_failed=*/true);
      steps_.emplace_back(scan);
    });
  }
  groups_.Wake(group_id);
}

// Within one term the applied state only advances, so each step is at least as new as the barrier.
void ListingServer::RunScanStep(GroupScan scan, bool may_wait) {
  Listing& listing = *scan.listing;
  const Group* group = groups_.Find(scan.group);
  if (listing.has_failed || group == nullptr || group->row().term != scan.term) {
    return FinishScan(scan, /*has_failed=*/true);
  }
  const CommonPrefixRule rule = listing.GetRule();
  size_t visit_count = 0;
  size_t passed_count = 0;
  bool has_more = false;
  std::string listed_prefix;  // The common prefix of the cursor, if the listing has a record for it.
  const auto select = [&](std::string_view key, bool is_put) {
    if (!listed_prefix.empty() && key.starts_with(listed_prefix)) {
      has_more = ++passed_count > kMaxPassedCount;
      ++visit_count;
      return has_more ? KeyAction::kStop : KeyAction::kSkip;
    }
    if (const std::string_view hidden_prefix = FindHiddenPrefix(context_.map, rule.prefix, key);
        !hidden_prefix.empty()) {
      scan.cursor = hidden_prefix;
      scan.cursor.resize(kMaxKeySize, '\xFF');
      listed_prefix.clear();
      has_more = true;
      return KeyAction::kStop;
    }
    const std::string_view common_prefix = rule.FindCommonPrefix(key);
    const std::string_view name = common_prefix.empty() ? key : common_prefix;
    if (listing.first_omitted_name && name >= *listing.first_omitted_name) return KeyAction::kStop;
    has_more = visit_count >= scan.step_size;
    if (has_more) return KeyAction::kStop;
    ++visit_count;
    passed_count = 0;
    scan.cursor = key;
    const bool is_listed = !common_prefix.empty() && listing.entries.contains(common_prefix);
    const bool is_copied = is_put && !is_listed && !IsKeyHidden(context_.map, key, rule.prefix);
    listed_prefix = is_listed || is_copied ? common_prefix : std::string_view();
    return is_copied ? KeyAction::kCopy : KeyAction::kSkip;
  };
  KeyScan step = context_.store.ScanKeys(scan.group, rule.prefix, std::string(scan.cursor), may_wait, select);
  const Duration cost =
      ScanBudget::kSeekCost + (ScanBudget::kVisitCost * visit_count) + (ScanBudget::kCopyCost * step.records.size());
  poll_scan_cost_ += cost;
  budget_.ChargeCost(cost);
  for (ObjectRecord& record : step.records) listing.AddRecord(std::move(record));
  if (!has_more && !step.needs_prefetch) return FinishScan(scan, /*has_failed=*/false);
  if (!listed_prefix.empty()) {
    KASKADE_COVER("listing: seek past a common prefix");
    scan.cursor = rule.MakeLastKeyOfEntry(scan.cursor);
  }
  if (step.needs_prefetch) return PrefetchStep(std::move(scan));
  KASKADE_COVER("listing: scan a group in several steps");
  scan.step_size = std::min(4 * scan.step_size, 2 * context_.options.catch_up_page_records);
  steps_.emplace_back(std::move(scan));
}

void ListingServer::PrefetchStep(GroupScan scan) {
  ++prefetch_count_;
  const GroupId group = scan.group;
  ScanQuery query{ScanQuery::Kind::kKeys, 0, scan.listing->request.prefix, scan.cursor,
                  scan.step_size + kMaxPassedCount + 1};
  context_.store.PrefetchScan(group, std::move(query), [this, scan = std::move(scan)]() mutable {
    --prefetch_count_;
    RunScanStep(std::move(scan), /*may_wait=*/true);
  });
}

void ListingServer::FinishScan(const GroupScan& scan, bool has_failed) {
  Listing& listing = *scan.listing;
  listing.has_failed |= has_failed;
  if (--listing.remaining_count == 0) SendReply(listing);
}

void ListingServer::SendReply(Listing& listing) {
  const ReplyCode code = listing.has_failed ? ChooseRefusalCode(context_.map, listing.request) : ReplyCode::kOk;
  ListReply reply{{listing.request.tag, code, context_.map.epoch}};
  if (!listing.has_failed) {
    reply.records.reserve(listing.entries.size());
    for (auto& [name, record] : listing.entries) reply.records.push_back(std::move(record));
    reply.truncated = listing.first_omitted_name.has_value();
  }
  context_.network.Send(listing.client, std::move(reply));
}

}  // namespace kaskade
