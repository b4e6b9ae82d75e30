#include "data/listing.h"

#include <algorithm>
#include <memory>

namespace kaskade {
namespace {

constexpr size_t kMaxListLimit = 10000;
constexpr size_t kMaxReplyBytes = size_t{1} << 20;
constexpr size_t kMinScanLimit = 8;

// Merges the scans of several groups. Keys hash evenly, so each group contributes little more than its share.
class Listing {
 public:
  Listing(NodeContext& context, PeerId client, ListRequest request)
      : context_(context), client_(client), request_(std::move(request)), remaining_count_(request_.groups.size()) {}

  const std::vector<GroupId>& groups() const { return request_.groups; }

  ScanQuery MakeQuery() const {
    return {ScanQuery::Kind::kByKey, 0, request_.prefix, request_.start_after, GetScanLimit()};
  }

  void HandleBarrier(GroupId group, bool is_reached) {
    failed_ = failed_ || !is_reached;
    if (!failed_) Scan(group);
    if (--remaining_count_ == 0) SendReply();
  }

 private:
  size_t GetScanLimit() const {
    return std::min<size_t>(request_.limit + 1, 3 * request_.limit / (2 * groups().size()) + kMinScanLimit);
  }

  void Scan(GroupId group) {
    const size_t limit = GetScanLimit();
    std::vector<ObjectRecord> records = context_.store.ScanByKey(group, request_.prefix, request_.start_after, limit);
    if (records.size() == limit && (!complete_through_ || records.back().key < *complete_through_)) {
      complete_through_ = records.back().key;
    }
    std::move(records.begin(), records.end(), std::back_inserter(records_));
  }

  void SendReply() {
    ListReply reply{.header = {request_.tag, failed_ ? ReplyCode::kNotServing : ReplyCode::kOk, context_.map.epoch}};
    if (!failed_) {
      std::sort(records_.begin(), records_.end(),
                [](const ObjectRecord& left, const ObjectRecord& right) { return left.key < right.key; });
      size_t count = 0;
      for (size_t size = 0; count < std::min<size_t>(records_.size(), request_.limit) && size < kMaxReplyBytes;
           ++count) {
        if (complete_through_ && records_[count].key > *complete_through_) break;
        size += EstimateSize(records_[count]);
      }
      reply.truncated = complete_through_ || count < records_.size();
      records_.resize(count);
      reply.records = std::move(records_);
    }
    context_.network.Send(client_, std::move(reply));
  }

  NodeContext& context_;
  const PeerId client_;
  const ListRequest request_;
  size_t remaining_count_;
  bool failed_ = false;
  std::vector<ObjectRecord> records_;
  std::optional<std::string> complete_through_;  // Some group may have keys past this one that were not scanned.
};

}  // namespace

void ServeListing(NodeContext& context, GroupTable& groups, PeerId client, ListRequest&& request) {
  std::sort(request.groups.begin(), request.groups.end());
  if (request.groups.empty() || request.limit == 0 || request.limit > kMaxListLimit ||
      std::adjacent_find(request.groups.begin(), request.groups.end()) != request.groups.end()) {
    return context.network.Send(client, ListReply{{request.tag, ReplyCode::kInvalid, context.map.epoch}});
  }
  const auto listing = std::make_shared<Listing>(context, client, std::move(request));
  for (const GroupId group_id : listing->groups()) {
    context.store.PrefetchScan(group_id, listing->MakeQuery(), [&groups, listing, group_id] {
      Group* group = groups.Find(group_id);
      if (group == nullptr) return listing->HandleBarrier(group_id, false);
      group->AwaitReadBarrier([listing, group_id](bool is_reached) { listing->HandleBarrier(group_id, is_reached); });
      groups.Wake(group_id);
    });
  }
}

}  // namespace kaskade
