#include "monitor/boot_registry.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"
#include "map/ballot.h"
#include "monitor/epochs/map_history.h"
#include "monitor/voter_recovery.h"

namespace kaskade {
namespace {

// Whether the store of `request` has seen no epoch of the run in which `incarnation` was registered. It may then be
// another copy than the one that made that boot, with a boot count from lost epochs.
bool PrecedesRunOfBoot(const BootRequest& request, Incarnation incarnation) {
  const Epoch epoch = FindNewestEpoch(request);
  return epoch < incarnation.value() && !AreInSameRun(epoch, incarnation.value());
}

}  // namespace

Status ValidateBootRequest(const BootRequest& request) {
  constexpr size_t kMaxNameSize = 255;
  if (request.node >= kMaxNodeCount) {
    return MakeError(StatusCode::kInvalidArgument, "node ID {} is not below {}", request.node, kMaxNodeCount);
  }
  for (const auto& [name, value] : {std::pair("address", &request.address), std::pair("rack", &request.rack)}) {
    if (value->empty() || value->size() > kMaxNameSize) {
      return MakeError(StatusCode::kInvalidArgument, "the {} must have 1 to {} bytes", name, kMaxNameSize);
    }
  }
  if (request.weight == 0) return MakeError(StatusCode::kInvalidArgument, "the weight must be positive");
  if (request.store_id == 0) return MakeError(StatusCode::kInvalidArgument, "the store ID must not be 0");
  return {};
}

BootRegistry::BootRegistry(const MonitorOptions& options, const Clock& clock, EpochLog& log, const BootHistory& history,
                           const SequenceTable& sequences, Network& network)
    : options_(options),
      clock_(clock),
      log_(log),
      state_(log.GetState()),
      history_(history),
      sequences_(sequences),
      network_(network) {}

void BootRegistry::HandleRequest(BootRequest&& request) {
  if (const Status status = ValidateBootRequest(request); !status.ok()) {
    return network_.Send(MakeNodePeer(request.node),
                         BootReply{BootReply::Outcome::kRefused, request.boot_nonce, 0, status.message()});
  }
  const auto [entry, is_new] = waiting_.try_emplace(request.node);
  WaitingBoot& boot = entry->second;
  if (is_new || boot.request.boot_nonce != request.boot_nonce) {
    boot.first_time = clock_.now;
    if (GetDiskProofScope(request) != DiskProofScope::kNone) boot.read = log_.RequestRead();
  }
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
    // A withheld kDiscardProof keeps its request, whose repetition would otherwise wait for the monitors again.
    const bool keeps_request = !is_leader && reply && reply->outcome == BootReply::Outcome::kDiscardProof;
    const bool is_finished = (reply && !keeps_request) || clock_.now > boot.last_time + options_.boot_request_expiry;
    // kRegistered and kConfirm are harmless from any monitor. Only the leader sends the other replies.
    if (reply && (is_leader || reply->outcome == BootReply::Outcome::kRegistered ||
                  reply->outcome == BootReply::Outcome::kConfirm)) {
      if (!reply->reason.empty()) spdlog::warn("boot of node {}: {}", node, reply->reason);
      reply->boot_nonce = boot.request.boot_nonce;
      network_.Send(MakeNodePeer(node), std::move(*reply));
    } else if (reply && reply->outcome != BootReply::Outcome::kRefused) {  // A refused node may restart forever.
      // Shorter than that timeout, so that only a repeated request makes a standby take over.
      const TimePoint request_time = keeps_request ? boot.last_time : clock_.now;
      withheld_reply_expiry_ = std::max(withheld_reply_expiry_, request_time + options_.stalled_leader_timeout * 2 / 3);
    }
    const bool is_compatible = !AllowsBallots(state_.map.epoch) || network_.IsConnected(MakeNodePeer(node));
    if (!is_finished && !reply && is_compatible && !IsUpElsewhere(boot) && !AwaitsHistory(boot))
      admissible.push_back(boot.request);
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
    return BootReply{.outcome = kRegistered, .incarnation = record.incarnation};
  }
  if (IsUpElsewhere(boot)) {
    if (clock_.now < boot.first_time + options_.duplicate_node_timeout || boot.status_time <= boot.first_time) {
      return std::nullopt;
    }
    return BootReply{.outcome = kRefused,
                     .reason = fmt::format("node {} is running at {}", request.node, EscapeText(record.address))};
  }
  const auto stores = ledger.former_stores | std::views::reverse;
  const auto former = std::ranges::find(stores, request.store_id, &FormerStore::store_id);
  const bool is_known_store = is_same_store || former != stores.end();
  const bool may_lack_boot = history_.MayLackBoot(request.node) && !AwaitsHistory(boot);
  const bool may_be_other_copy = ledger.boot_nonce == kLostBootNonce ||
                                 (is_known_store && (may_lack_boot || PrecedesRunOfBoot(request, record.incarnation)));
  if (may_be_other_copy && GetDiskProofScope(request) != DiskProofScope::kNone) {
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
  }
  const bool is_older = request.boot_count <= seen.boot_count || request.durable_sequence < seen.sequence;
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

bool BootRegistry::AwaitsHistory(const WaitingBoot& boot) const {
  const NodeId node = boot.request.node;
  if (GetDiskProofScope(boot.request) == DiskProofScope::kNone || state_.map.GetNode(node).incarnation == 0)
    return false;
  return log_.GetSuccessfulRead() < boot.read ||
         (history_.MayLackBoot(node) && history_.AwaitsReplies(boot.first_time));
}

bool BootRegistry::AreAllUpgraded() const {
  return std::ranges::all_of(waiting_,
                             [&](const auto& entry) { return network_.IsConnected(MakeNodePeer(entry.first)); });
}

std::pair<TimePoint, TimePoint> BootRegistry::GetArrivalRange() const {
  const auto [oldest, newest] =
      std::ranges::minmax_element(waiting_, {}, [](const auto& entry) { return entry.second.first_time; });
  return {oldest->second.first_time, newest->second.first_time};
}

}  // namespace kaskade
