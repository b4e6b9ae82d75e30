#include "monitor/boot_registry.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"
#include "base/store_id.h"
#include "map/ballot.h"
#include "monitor/former_stores.h"

namespace kaskade {

Epoch FindNewestEpoch(const BootRequest& request) {
  Epoch epoch = 0;
  for (const StoredLog& log : request.logs) epoch = std::max(epoch, RoundDownToEpoch(GetTerm(log.last)));
  return epoch;
}

bool IsFirstBootOfReplacement(const BootRequest& request, const NodeLedger& ledger) {
  return IsReplacementStoreId(request.store_id) && request.store_id != ledger.store_id && FindNewestEpoch(request) == 0;
}

Status ValidateBootRequest(const BootRequest& request) {
  if (request.node >= kMaxNodeCount) {
    return MakeError(StatusCode::kInvalidArgument, "node ID {} is not below {}", request.node, kMaxNodeCount);
  }
  for (const auto& [name, value] : {std::pair("address", &request.address), std::pair("rack", &request.rack)}) {
    if (value->empty() || value->size() > kMaxNodeNameSize) {
      return MakeError(StatusCode::kInvalidArgument, "the {} must have 1 to {} bytes", name, kMaxNodeNameSize);
    }
  }
  if (request.weight == 0) return MakeError(StatusCode::kInvalidArgument, "the weight must be positive");
  if (request.store_id == 0) return MakeError(StatusCode::kInvalidArgument, "the store ID must not be 0");
  return {};
}

BootRegistry::BootRegistry(const MonitorOptions& options, const Clock& clock, const EpochLog& log,
                           const SequenceTable& sequences, Network& network)
    : options_(options), clock_(clock), log_(log), state_(log.GetState()), sequences_(sequences), network_(network) {}

void BootRegistry::HandleRequest(BootRequest&& request) {
  if (const Status status = ValidateBootRequest(request); !status.ok()) {
    return network_.Send(MakeNodePeer(request.node),
                         BootReply{BootReply::Outcome::kRefused, request.boot_nonce, 0, status.message()});
  }
  const auto [entry, is_new] = waiting_.try_emplace(request.node);
  WaitingBoot& boot = entry->second;
  if (is_new || boot.request.boot_nonce != request.boot_nonce) boot.first_time = clock_.now;
  if (boot.first_time == clock_.now || boot.request.confirmed_incarnation != request.confirmed_incarnation) ++version_;
  boot.last_time = clock_.now;
  boot.request = std::move(request);
}

void BootRegistry::HandleStatus(NodeId node) {
  if (const auto boot = waiting_.find(node); boot != waiting_.end()) boot->second.status_time = clock_.now;
}

std::vector<BootRequest> BootRegistry::EvaluateRequests(bool is_leader) {
  std::vector<BootRequest> admissible;
  for (auto entry = waiting_.begin(); entry != waiting_.end();) {
    const auto& [node, boot] = *entry;
    std::optional<BootReply> reply = EvaluateRequest(boot);
    const bool is_finished = reply || clock_.now > boot.last_time + options_.boot_request_expiry;
    // kRegistered and kConfirm are harmless from any monitor. Only the leader sends the other replies.
    if (reply && (is_leader || reply->outcome == BootReply::Outcome::kRegistered ||
                  reply->outcome == BootReply::Outcome::kConfirm)) {
      if (!reply->reason.empty()) spdlog::warn("boot of node {}: {}", node, reply->reason);
      reply->boot_nonce = boot.request.boot_nonce;
      network_.Send(MakeNodePeer(node), std::move(*reply));
    } else if (reply && reply->outcome != BootReply::Outcome::kRefused) {  // A refused node may restart forever.
      // Shorter than that timeout, so that only a repeated request makes a standby take over.
      withheld_reply_expiry_ = clock_.now + options_.stalled_leader_timeout * 2 / 3;
    }
    if (!is_finished && !IsUpElsewhere(boot) && IsInHistory(boot.request)) admissible.push_back(boot.request);
    entry = is_finished ? waiting_.erase(entry) : std::next(entry);
  }
  return admissible;
}

std::optional<BootReply> BootRegistry::EvaluateRequest(const WaitingBoot& boot) const {
  using enum BootReply::Outcome;
  const BootRequest& request = boot.request;
  const NodeRecord& record = state_.map.GetNode(request.node);
  const NodeLedger& ledger = state_.GetLedger(request.node);
  const bool is_same_store = request.store_id == ledger.store_id;
  if (is_same_store && request.boot_count == ledger.boot_count && request.boot_nonce == ledger.boot_nonce) {
    return BootReply{.outcome = kRegistered, .incarnation = record.incarnation, .return_epoch = ledger.return_epoch};
  }
  if (log_.GetAcceptors().HasOtherHistoryId(MakeNodePeer(request.node))) {
    return BootReply{.outcome = kRefused,
                     .reason = "its data belongs to another history of this cluster ID, which began on an empty etcd"};
  }
  const bool has_known_history = log_.GetAcceptors().FindStatus(MakeNodePeer(request.node)) != nullptr;
  if (has_known_history && log_.GetClaims().IsAbandoned(FindNewestEpoch(request))) {
    return BootReply{.outcome = kDiverged,
                     .reason = fmt::format("it has seen epoch {}, which is abandoned", FindNewestEpoch(request))};
  }
  if (!IsInHistory(request)) return std::nullopt;
  if (IsUpElsewhere(boot)) {
    if (clock_.now < boot.first_time + options_.duplicate_node_timeout || boot.status_time <= boot.first_time) {
      return std::nullopt;
    }
    return BootReply{.outcome = kRefused,
                     .reason = fmt::format("node {} is running at {}", request.node, EscapeText(record.address))};
  }
  const auto stores = ledger.former_stores | std::views::reverse;
  const auto former = std::ranges::find(stores, request.store_id, &FormerStore::store_id);
  if (ledger.boot_nonce == kLostBootNonce && GetDiskProofScope(request) != DiskProofScope::kNone) {
    return BootReply{.outcome = kDiscardProof};
  }
  // A later generation may be a restored disk, whose store ID is also in delayed requests from before the restore.
  const bool may_be_delayed =
      !is_same_store || (record.generation > 1 && !KASKADE_PLANTED_BUG("register_delayed_boot"));
  if (may_be_delayed && request.confirmed_incarnation != record.incarnation && record.incarnation != 0) {
    return BootReply{.outcome = kConfirm, .incarnation = record.incarnation};
  }
  FormerStore seen{.boot_count = ledger.boot_count, .sequence = sequences_.GetSequence(request.node)};
  if (!is_same_store) {
    if (former == stores.end() || KASKADE_PLANTED_BUG("reinstate_rolled_back_store")) return std::nullopt;
    seen = *former;
    seen.boot_count &= ~kReplacedStoreFlag;
  }
  const bool is_older = (request.boot_count <= seen.boot_count && !KASKADE_PLANTED_BUG("ignore_boot_count")) ||
                        request.durable_sequence < seen.sequence;
  if (!is_older || KASKADE_PLANTED_BUG("monitor: ignore a rollback")) return std::nullopt;
  KASKADE_COVER("monitor: rollback detected");
  return BootReply{
      .outcome = kRolledBack,
      .reason = fmt::format("its store is at boot {} and sequence {}, but boot {} and sequence {} were seen",
                            request.boot_count, request.durable_sequence, seen.boot_count, seen.sequence)};
}

// A process that has bound the recorded address proves that the previous one is gone. So does a long silence: after a
// power cut there may be no witness to have the node marked down.
bool BootRegistry::IsUpElsewhere(const WaitingBoot& boot) const {
  const NodeRecord& record = state_.map.GetNode(boot.request.node);
  return record.up && record.address != boot.request.address &&
         clock_.now < std::max(boot.first_time, boot.status_time) + options_.status_expiry;
}

bool BootRegistry::IsInHistory(const BootRequest& request) const {
  if (!state_.MayDescendFrom(FindNewestEpoch(request))) return false;
  if (state_.map.epoch != 0 && !state_.HasWitnesses()) return true;
  const WitnessStatus* status = log_.GetAcceptors().FindStatus(MakeNodePeer(request.node));
  return status != nullptr && (status->history_id == 0 || status->history_id == state_.witnesses.history_id);
}

std::ranges::minmax_result<TimePoint> BootRegistry::GetArrivalTimes() const {
  return std::ranges::minmax(waiting_ | std::views::values | std::views::transform(&WaitingBoot::first_time));
}

}  // namespace kaskade
