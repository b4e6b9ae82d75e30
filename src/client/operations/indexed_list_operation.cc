#include "client/operations/indexed_list_operation.h"

#include <algorithm>
#include <cmath>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "client/operations/read_operation.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr size_t kMaxTailReadCount = 256;
constexpr Duration kOutageCheckInterval = 100ms;
constexpr Duration kRelayTimeout = 2s;
// Also the least time between two restarts of a page, which bounds the requests to a server that alternates.
constexpr Duration kIndexCheckInterval = 500ms;

Result<std::vector<ObjectInfo>> DecodeRows(const Bytes& rows, size_t expected_count) {
  std::vector<ObjectInfo> entries;
  entries.reserve(expected_count);
  ObjectRecord record;
  for (Decoder decoder(rows.view()); !decoder.remaining().empty();) {
    std::string key(decoder.ReadView());
    decoder.Read(record);
    if (!decoder.ok()) return Status(StatusCode::kCorrupted, "an index server sent a malformed row");
    Result<ObjectInfo> info = MakeObjectInfo(std::move(key), record);
    if (!info.ok()) return info.status();
    entries.push_back(*std::move(info));
  }
  return entries;
}

}  // namespace

IndexedListOperation::IndexedListOperation(ClientContext& context, ListOptions options, std::string delimiter,
                                           Callback<Result<ListPage>> done)
    : ClientOperation(context, context.ComputeDeadline()),
      options_(std::move(options)),
      delimiter_(std::move(delimiter)),
      done_(std::move(done)) {}

void IndexedListOperation::HandleAdmission() {
  phase_ = Phase::kAdmitted;
  context_.AdvanceOperation(*this);
}

void IndexedListOperation::Advance() {
  if (ShouldReturnToIndex()) RestartPage();
  if (phase_ == Phase::kNew) {
    phase_ = Phase::kQueued;
    context_.indexed_listings.Submit(*this);
  }
  if (phase_ == Phase::kQueued) return;
  if (std::exchange(phase_, Phase::kRunning) == Phase::kAdmitted) AddSlices();
  while (!AdvanceSources()) {
    if (!IsRunning()) return;
    if (ContinueSources()) continue;
    if (read_groups_.empty()) StartTailReads();
    if (read_groups_.empty()) return Complete(ListPage{std::move(entries_), truncated_});
    break;
  }
  if (!IsRunning()) return;
  if (!direct_groups_.empty()) IsDue(context_.clock.now + kIndexCheckInterval);
  if (!IsDue(start_time_ + context_.options.listing_outage_timeout)) return;
  if (const std::optional<std::string> description = DescribeUnavailableGroup()) {
    KASKADE_COVER("client_fails_indexed_listing_early");
    return Complete(Status(StatusCode::kUnavailable, *description));
  }
  IsDue(context_.clock.now + kOutageCheckInterval);
}

// Sources.

// A source's share of a page is about binomial. A second request waits for another round of polls, so it must be rare.
uint32_t IndexedListOperation::ComputeShare(double fraction) const {
  const double mean = options_.limit * fraction;
  const auto share = static_cast<uint32_t>(mean + (4 * std::sqrt(mean * (1 - fraction))));
  return std::min(options_.limit, share + context_.options.list_share_margin);
}

void IndexedListOperation::AddSlices() {
  // Index servers omit keys with this prefix, although they are ordinary objects until cluster version 3.
  const bool may_have_reserved_keys =
      kGroupLocalKeyPrefix.starts_with(options_.prefix) || options_.prefix.starts_with(kGroupLocalKeyPrefix);
  const bool has_feed = context_.map.HasVersion(ClusterVersion::kUpgradedServers);
  if (may_have_reserved_keys && has_feed && !context_.map.HasVersion(ClusterVersion::kUpgradedClients)) {
    std::vector<GroupId> groups = ListGroupsOverlappingRange(context_.map, HashRange());
    direct_groups_.insert(groups.begin(), groups.end());
    return StartSource(sources_.emplace_back(Source{.share = options_.limit,
                                                    .cursor = options_.start_after,
                                                    .groups = std::move(groups),
                                                    .omission_time = context_.clock.now}));
  }
  std::string start_key = CommonPrefixRule{options_.prefix, delimiter_}.MakeLastKeyOfEntry(options_.start_after) + '\0';
  const uint32_t count = context_.index_router.GetSliceCount();
  for (uint32_t slice = 0; slice < count; ++slice) {
    if (!GetSliceRange(context_.map, slice, count)) continue;
    StartSource(sources_.emplace_back(Source{ComputeShare(1.0 / count), start_key, slice}));
  }
}

void IndexedListOperation::StartSource(Source& source) {
  std::string cursor = *std::exchange(source.cursor, std::nullopt);
  if (source.groups.empty()) {
    const HashRange range = *GetSliceRange(context_.map, source.slice, context_.index_router.GetSliceCount());
    source.request.emplace(
        context_, source.slice,
        IndexListRequest{0, range, options_.prefix, std::move(cursor), delimiter_, options_.limit, source.share});
    return;
  }
  const auto handle_page = [weak = weak_from_this(), &source](Result<ListPage> page) {
    const std::shared_ptr<IndexedListOperation> self = weak.lock();
    if (self && self->IsRunning() && source.listing) self->HandleDirectPage(source, std::move(page));
  };
  source.listing = std::make_shared<ListOperation>(
      context_, deadline_, ListOptions{options_.prefix, cursor, source.share}, delimiter_, source.groups, handle_page);
  context_.StartOperation(source.listing);
}

bool IndexedListOperation::AdvanceSources() {
  bool has_request = false;
  for (Source& source : sources_) {
    if (!source.request) continue;
    if (const TimePoint time = source.request->Advance([this] { return CreateTag(); }); time != kNever) {
      IsDue(time);
      has_request = true;
      continue;
    }
    IndexPage page = source.request->TakePage();
    source.request.reset();
    HandleIndexPage(source, std::move(page));
    if (!IsRunning()) return false;
  }
  // Direct listings have a queue of their own. In an outage they would keep all later listings from failing in time.
  if (!has_request) ListTicket::unlink();
  return has_request || std::ranges::any_of(sources_, [](const Source& source) { return source.listing != nullptr; });
}

bool IndexedListOperation::ContinueSources() {
  const auto is_needed = [&](const Source& source) { return source.cursor && IsBeforeEnd(*source.cursor); };
  // Each slice must pass each large common prefix, so a page ends early if that has been too costly for one.
  for (const Source& source : sources_) {
    if (delimiter_.empty() || !is_needed(source)) continue;
    const auto end = std::ranges::upper_bound(entries_, GetName(*source.cursor), {},
                                              [&](const ObjectInfo& entry) { return GetName(entry.key); });
    if (end - entries_.begin() < ListOperation::kMinDelimitedCount) continue;
    entries_.erase(end, entries_.end());
    options_.limit = entries_.size();
  }
  bool has_started = false;
  for (Source& source : sources_) {
    if (!is_needed(source)) {
      truncated_ |= source.cursor.has_value();
      continue;
    }
    KASKADE_COVER("client_continues_a_source");
    source.share = std::min(options_.limit, 4 * source.share);
    StartSource(source);
    has_started = true;
  }
  return has_started;
}

void IndexedListOperation::HandleReply(IndexListReply&& reply) {
  for (Source& source : sources_) {
    if (!source.request || !source.request->HandleReply(reply)) continue;
    if (reply.header.code == ReplyCode::kDenied) Fail(MakeKeyAccessError());
    return;
  }
}

bool IndexedListOperation::HandleIndexDisconnect(uint32_t server) {
  return std::ranges::any_of(
      sources_, [&](Source& source) { return source.request && source.request->HandleDisconnect(server); });
}

void IndexedListOperation::HandleIndexPage(Source& source, IndexPage&& page) {
  Result<std::vector<ObjectInfo>> entries = DecodeRows(page.rows, page.rows.empty() ? 0 : source.share);
  if (!entries.ok()) return Fail(entries.status());
  MergeEntries(*std::move(entries));
  source.cursor = std::move(page.next_key);
  tail_keys_.insert(std::move_iterator(page.tail_keys.begin()), std::move_iterator(page.tail_keys.end()));
  std::vector<GroupId> groups;
  for (const HashRange range : page.omitted_ranges) {
    // The server may know a split that this client does not.
    for (const GroupId group : ListGroupsOverlappingRange(context_.map, range)) {
      if (direct_groups_.insert(group).second) groups.push_back(group);
    }
  }
  if (groups.empty()) return;
  KASKADE_COVER("client_lists_omitted_groups");
  const uint32_t share = ComputeShare(static_cast<double>(groups.size()) / context_.map.groups.GetCount());
  StartSource(sources_.emplace_back(Source{.share = delimiter_.empty() ? share : options_.limit,
                                           .cursor = options_.start_after,
                                           .slice = source.slice,
                                           .groups = std::move(groups),
                                           .omission_time = context_.clock.now}));
}

void IndexedListOperation::HandleDirectPage(Source& source, Result<ListPage>&& page) {
  source.listing.reset();
  if (!page.ok()) return Complete(page.status());
  if (page->truncated) source.cursor = page->objects.back().key;
  MergeEntries(std::move(page->objects));
  context_.AdvanceOperation(*this);
}

// A direct listing costs the nodes many times a page of the index. The backlog of an outage would keep them overloaded
// long after the index is current again (journal/listing-backlog.md).
bool IndexedListOperation::ShouldReturnToIndex() const {
  const auto is_pending = [](const Source& source) { return source.request || source.listing; };
  const auto allows_restart = [&](const Source& source) {
    if (!source.listing) return !source.request;
    return source.listing->IsQueued() && context_.clock.now >= source.omission_time + kIndexCheckInterval &&
           context_.index_router.GetCompletePageTime(source.slice) > source.omission_time;
  };
  return read_groups_.empty() && std::ranges::any_of(sources_, is_pending) &&
         std::ranges::all_of(sources_, allows_restart);
}

// Nothing of the first attempt remains, so the page equals that of a listing that starts now.
void IndexedListOperation::RestartPage() {
  KASKADE_COVER("client_returns_to_index");
  ListTicket::unlink();
  CancelDirectListings();
  sources_.clear();
  direct_groups_.clear();
  tail_keys_.clear();
  entries_.clear();
  truncated_ = false;
  phase_ = Phase::kNew;
}

void IndexedListOperation::CancelDirectListings() {
  for (Source& source : sources_) {
    const std::shared_ptr<ListOperation> listing = std::exchange(source.listing, nullptr);
    if (listing && listing->IsRunning()) listing->Fail({StatusCode::kCancelled, "not needed"});
  }
}

void IndexedListOperation::StartTailReads() {
  while (!tail_keys_.empty() && read_groups_.size() < kMaxTailReadCount) {
    std::string key = std::move(tail_keys_.extract(tail_keys_.begin()).value());
    const auto get_name = [&](const ObjectInfo& entry) { return GetName(entry.key); };
    if (std::ranges::binary_search(entries_, GetName(key), {}, get_name)) continue;
    if (!IsBeforeEnd(key)) {
      truncated_ = true;
      continue;
    }
    if (KASKADE_PLANTED_BUG("client_skips_tail_keys")) continue;
    KASKADE_COVER("client_reads_tail_key");
    const GroupId group = *read_groups_.insert(context_.map.GetGroupOfKey(key));
    StartRead(context_, deadline_, std::move(key), {.length = 0},
              [weak = weak_from_this(), group](Result<ReadOutcome>&& outcome) {
                const std::shared_ptr<IndexedListOperation> self = weak.lock();
                if (!self || !self->IsRunning()) return;
                if (outcome.code() != StatusCode::kNotFound) {
                  Result<ObjectInfo> info =
                      outcome.ok() ? MakeObjectInfo(std::move(outcome->key), outcome->record) : outcome.status();
                  if (!info.ok()) return self->Fail(info.status());
                  self->MergeEntries({*std::move(info)});
                }
                self->read_groups_.erase(self->read_groups_.find(group));
                self->context_.AdvanceOperation(*self);
              });
  }
}

// The page.

bool IndexedListOperation::IsBeforeEnd(std::string_view key) const {
  return entries_.size() < options_.limit || GetName(key) < GetName(entries_.back().key);
}

void IndexedListOperation::MergeEntries(std::vector<ObjectInfo>&& entries) {
  if (entries_.empty()) {
    entries_ = std::move(entries);
  } else if (!entries.empty()) {
    const auto get_name = [&](const ObjectInfo& entry) { return GetName(entry.key); };
    const auto middle =
        entries_.insert(entries_.end(), std::move_iterator(entries.begin()), std::move_iterator(entries.end()));
    const auto first = std::ranges::lower_bound(entries_.begin(), middle, get_name(*middle), {}, get_name);
    std::ranges::inplace_merge(first, middle, entries_.end(), {}, get_name);
    entries_.erase(std::ranges::unique(first, entries_.end(), {}, get_name).begin(), entries_.end());
  }
  if (entries_.size() <= options_.limit) return;
  entries_.resize(options_.limit);
  truncated_ = true;
}

// The result.

std::optional<std::string> IndexedListOperation::DescribeUnavailableGroup() const {
  for (const Source& source : sources_) {
    if (!source.listing) continue;
    if (std::optional<std::string> description = source.listing->DescribeUnavailableGroup(kRelayTimeout))
      return description;
  }
  for (const GroupId group : read_groups_) {
    if (const GroupRow* row = context_.map.groups.Find(group); row && context_.map_cache.LacksQuorum(*row)) {
      return fmt::format("listing: group {} is unavailable", group);
    }
  }
  return std::nullopt;
}

std::string IndexedListOperation::DescribeWait() const {
  if (phase_ == Phase::kQueued) return DescribeQueuedListing(context_.options.max_running_indexed_listings);
  for (const Source& source : sources_) {
    if (source.listing) return source.listing->DescribeWait();
    if (!source.request) continue;
    if (source.request->HasMetOverload()) {
      return fmt::format("{}the index servers of slice {} refuse it", kListingOverloadPrefix, source.slice);
    }
    return fmt::format("listing: it waits for the index servers of slice {}", source.slice);
  }
  return DescribeUnavailableGroup().value_or("listing");
}

void IndexedListOperation::Fail(const Status& cause) {
  Complete(cause.AddContext(HasEndedWait(cause) ? DescribeWait() : "listing"));
}

void IndexedListOperation::Complete(Result<ListPage> result) {
  ListTicket::unlink();
  Stop();
  CancelDirectListings();
  done_(std::move(result));
}

}  // namespace kaskade
