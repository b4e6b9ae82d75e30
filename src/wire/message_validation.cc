#include "wire/message_validation.h"

#include <algorithm>
#include <bitset>
#include <boost/pfr/core.hpp>

#include "base/codec.h"
#include "base/log.h"
#include "base/rate_limiter.h"
#include "map/map_limits.h"
#include "wire/batch_rules.h"
#include "wire/names.h"

namespace kaskade {
namespace {

constexpr size_t kMaxPageRecordCount = 1024 + kMaxEntrySideRecordCount;  // A page finishes its last index.

// Collects the first violation. Each CheckRules covers one struct, without the structs that it contains.
class Validator {
 public:
  const char* violation() const { return violation_; }

  template <typename T>
  void Visit(const T& value) {
    if constexpr (std::same_as<T, std::string> || std::same_as<T, Chunk> || std::same_as<T, MapUpdate>) {
      CheckRules(value);
    } else if constexpr (EncodedAsOptional<T>) {
      if (value) Visit(*value);
    } else if constexpr (EncodedAsSequence<T>) {
      for (const auto& element : value) Visit(element);
    } else if constexpr (std::is_aggregate_v<T>) {
      CheckRules(value);
      boost::pfr::for_each_field(value, [this](const auto& field) { this->Visit(field); });
    }
  }

 private:
  void Require(bool condition, const char* violation) {
    if (!condition && violation_ == nullptr) [[unlikely]] {
      violation_ = violation;
    }
  }

  static uint64_t GetValue(uint64_t counter) { return counter; }
  static uint64_t GetValue(IsEpochNumber auto counter) { return counter.value(); }

  template <typename... Counters>
  void RequireCounters(Counters... counters) {
    Require((GetValue(counters) | ...) < kMaxCounter, "an epoch, log index or timestamp is not below 2^62");
  }

  void RequireKeySize(const std::string& key) { Require(key.size() <= kMaxKeySize, "a key exceeds 2048 bytes"); }

  void RequireMetadataSize(const std::string& metadata) {
    Require(metadata.size() <= kMaxEncodedMetadataSize, "the encoded metadata exceeds 16 KiB");
  }

  // Only for requests, since a record that release 0.3.0 has stored must still reach its replicas.
  void RequireDecodableMetadata(const std::string& metadata) {
    RequireMetadataSize(metadata);
    Decoder decoder(metadata);
    while (!decoder.remaining().empty()) {
      decoder.ReadView();
      decoder.ReadView();
    }
    Require(decoder.ok(), "the metadata is not a series of names and values");
  }

  void RequireChunkSize(uint64_t size) { Require(size <= kMaxChunkSize, "a chunk or inline payload exceeds 1 MiB"); }

  template <typename T>
  void CheckRules(const T& /*value*/) {}

  // What several messages contain.

  void CheckRules(const GroupRow& row) { Require(IsValidRow(row), "a row has invalid members or epochs"); }

  void CheckRules(const GroupHeader& header) {
    RequireCounters(header.term, header.row_version, header.sender_incarnation);
  }

  void CheckRules(const BlobDigest& digest) { Require(digest.size <= kMaxObjectSize, "an object exceeds 5 GiB"); }

  void CheckRules(const ObjectReference& object) { RequireKeySize(object.key); }

  void CheckRules(const ObjectRecord& record) {
    RequireCounters(record.position.term, record.position.index);
    RequireKeySize(record.key);
    RequireMetadataSize(record.metadata);
    Require(record.kind <= EntryKind::kRefusal, "a record has an unknown kind");
    Require(record.size <= (record.blob ? kMaxObjectSize : kMaxChunkSize), "a record's size exceeds its limit");
    Require(record.kind == EntryKind::kPut || (!record.blob && record.size == 0), "only a put may have a payload");
  }

  void CheckRules(const LogEntry& entry) {
    RequireCounters(entry.issued_unix_us);
    Require(entry.record.key.empty() != entry.record.ChangesKey(), "exactly the puts and deletes must have a key");
    Require(!entry.payload || (entry.record.HasInlinePayload() && entry.payload->size() == entry.record.size),
            "an entry's payload does not match its record");
    Require(!entry.side_records || HasValidSideRecords(entry), "an entry has invalid side records");
  }

  void CheckRules(const GroupSnapshot& snapshot) {
    RequireCounters(snapshot.applied.term, snapshot.applied.index, snapshot.purge_horizon,
                    snapshot.result_horizon_unix_us);
    LogIndex previous_index = 0;
    for (const RequestResult& result : snapshot.results) {
      RequireCounters(result.issued_unix_us);
      Require(result.position.index > std::exchange(previous_index, result.position.index),
              "a snapshot's results are not in index order");
    }
    Require(previous_index <= snapshot.applied.index, "a snapshot has a result past its applied index");
  }

  // Requests of clients.

  void CheckRules(const ReadRequest& request) {
    RequireKeySize(request.key);
    RequireChunkSize(request.length);
    Require(request.path <= ReadPath::kConfirm, "the read path is unknown");
  }

  void CheckRules(const PayloadRequest& request) {
    RequireKeySize(request.key);
    RequireChunkSize(request.length);
  }

  void CheckRules(const StageRequest& request) {
    RequireChunkSize(request.chunk.size());
    Require(request.blob != RequestId{}, "the blob ID is 0");
    Require(request.offset <= kMaxObjectSize - request.chunk.size(), "an object exceeds 5 GiB");
  }

  void CheckRules(const ForwardedStageRequest& request) {
    RequireChunkSize(request.copy_length);
    Require(request.copy_length == 0 || request.hops.size() == 1, "a copy of staged bytes must have one receiver");
  }

  void CheckRules(const WriteRequest& request) {
    RequireKeySize(request.key);
    RequireDecodableMetadata(request.metadata);
    if (request.payload) RequireChunkSize(std::max(request.payload->size(), request.digest.size));
    Require(!request.key.empty(), "the key is empty");
    Require(request.request != RequestId{}, "the request ID is 0");
    Require(request.kind == EntryKind::kPut || (request.kind == EntryKind::kDelete && !request.payload),
            "a write must be a put, or a delete without a payload");
    Require(request.condition.kind <= Condition::Kind::kVersionEquals, "the condition is unknown");
    if (!request.batch) return;
    const char* violation = FindBatchViolation(request);
    Require(violation == nullptr, violation);
  }

  void CheckRules(const SideWrite& write) { RequireDecodableMetadata(write.metadata); }

  void CheckRules(const ListRequest& request) {
    RequireKeySize(request.prefix);
    RequireKeySize(request.start_after);
    Require(request.limit != 0 && request.limit <= kMaxListLimit, "the limit is not between 1 and 10000");
    Require(!request.groups.empty(), "a listing names no group");
  }

  void CheckRules(const DelimitedListRequest& request) { RequireKeySize(request.delimiter); }

  void CheckRules(const RelayRequest& request) {
    Require(request.primary < kMaxNodeCount, "the primary's node ID is not below 65536");
    Require(request.write.has_value() != request.list.has_value(),
            "a relay request must hold one write or one listing");
  }

  void CheckRules(const FeedQuery& query) { RequireCounters(query.after_index); }

  void CheckRules(const FeedFilter& filter) {
    const auto overlaps = [](const std::string& prefix, const std::string& next) {
      return next < prefix || next.starts_with(prefix);
    };
    for (const std::string& prefix : filter.prefixes) RequireKeySize(prefix);
    Require(filter.prefixes.size() <= kMaxFeedPrefixCount, "a feed filter exceeds 1024 prefixes");
    Require(std::ranges::adjacent_find(filter.prefixes, overlaps) == filter.prefixes.end(),
            "the prefixes of a feed filter are not sorted, or one contains another");
  }

  void CheckRules(const FeedPageRequest& request) {
    Require(request.queries.size() <= kMaxFeedQueryCount, "a feed request exceeds 1024 queries");
    Require(request.limit <= kMaxFeedPageRecordCount, "the limit of a feed page exceeds 4096");
  }

  void CheckRules(const IndexListRequest& request) {
    RequireKeySize(request.prefix);
    RequireKeySize(request.delimiter);
    Require(request.start_key.size() <= kMaxKeySize + 1, "the start key of a listing exceeds 2049 bytes");
    Require(request.share != 0 && request.share <= request.limit && request.limit <= kMaxListLimit,
            "a listing needs 1 <= share <= limit <= 10000");
  }

  // Messages between nodes.

  void CheckRules(const PayloadReply& reply) { RequireChunkSize(reply.chunk.size()); }

  void CheckRules(const Append& append) {
    RequireCounters(append.previous.term, append.previous.index);
    RequireCounters(append.commit_index, append.base_index, append.retention_index, append.purge_horizon);
  }

  void CheckRules(const AppendReply& reply) {
    RequireCounters(reply.durable_index, reply.detail, reply.commit_index, reply.durable_commit_index);
  }

  void CheckRules(const Report& report) {
    RequireCounters(report.tail_previous.term, report.tail_previous.index);
    RequireCounters(report.last.term, report.last.index, report.commit_index);
  }

  void CheckRules(const Offer& offer) { RequireCounters(offer.term); }
  void CheckRules(const Admission& admission) { RequireCounters(admission.last_index); }

  void CheckRules(const CatchUpRequest& request) { RequireCounters(request.cursor, request.previous_applied); }

  void CheckRules(const CatchUpSeriesRequest& request) {
    Require(request.page_count <= kMaxSeriesPageCount, "a series exceeds 64 pages");
  }

  void CheckRules(const CatchUpReply& page) {
    RequireCounters(page.after_index);
    Require(page.records.size() <= kMaxPageRecordCount, "a page exceeds 1041 records");
    LogIndex previous_index = page.after_index + 1;
    for (const ObjectRecord& record : page.records) {
      Require(record.ChangesKey() && !record.key.empty(), "a page has a record that is no put or delete of a key");
      Require(record.position.index >= std::exchange(previous_index, record.position.index),
              "a page is not in index order");
    }
  }

  void CheckRules(const VerificationRequest& request) { RequireCounters(request.after_index, request.through.index); }

  void CheckRules(const CopyQuery& query) {
    RequireKeySize(query.key);
    RequireCounters(query.position.term, query.position.index);
  }

  void CheckRules(const PackedPayloads& payloads) {
    Require(payloads.sizes.size() <= kMaxPageRecordCount, "a page exceeds 1041 payloads");
  }

  void CheckRules(const RecoveryRequest& request) {
    Require(request.objects.size() <= kMaxRecoveryObjectCount, "a recovery request exceeds 256 objects");
  }

  void CheckRules(const EvictionRequest& request) {
    Require(request.objects.size() <= kMaxRecoveryObjectCount, "an eviction request exceeds 256 objects");
  }

  void CheckRules(const EvictionReply& reply) {
    Require(reply.held_indexes.size() <= kMaxRecoveryObjectCount, "an eviction reply exceeds 256 objects");
  }

  // Messages to and from monitors. IsValidDelta covers MapUpdate, whose deltas are decoded later.

  void CheckRules(const StoredLog& log) { RequireCounters(log.last.term, log.last.index); }
  void CheckRules(const BootReply& reply) { RequireCounters(reply.incarnation); }
  void CheckRules(const MapReceiver& receiver) { Require(receiver.node < kMaxNodeCount, "a node ID is too large"); }
  void CheckRules(const MapSubscription& subscription) { RequireCounters(subscription.known_epoch); }
  void CheckRules(const MonitorBeacon& beacon) { RequireCounters(beacon.epoch); }

  void CheckRules(const NodeStatus& status) {
    RequireCounters(status.incarnation, status.map_epoch, status.newest_row_version);
  }

  void CheckRules(const StorageReport& report) {
    Require(report.host.size() <= kMaxNodeNameSize, "a host name exceeds 255 bytes");
  }

  void CheckRules(const WitnessBallot& ballot) { RequireCounters(ballot.round); }
  void CheckRules(const WitnessStatus& status) { RequireCounters(status.epoch); }

  void CheckRules(const StateRecord& record) {
    RequireCounters(record.epoch);
    Require(record.epoch > record.base_epoch, "a state record's epoch does not exceed its base_epoch");
  }

  void CheckRules(const WitnessRequest& request) {
    using enum WitnessRequest::Kind;
    const auto is_gap = [](const StateRecord& record, const StateRecord& next) {
      return next.base_epoch != record.epoch;
    };
    Require(request.kind <= kAccept, "the kind of a witness request is unknown");
    Require(request.kind < kStore || request.base_epoch != 0, "a witness request has base_epoch 0");
    Require(std::ranges::adjacent_find(request.records, is_gap) == request.records.end() &&
                (request.records.empty() || request.records.back().epoch == request.base_epoch),
            "the records of a witness request do not lead to its base_epoch");
    Require(request.kind != kAccept || (request.proposal && request.proposal->base_epoch == request.base_epoch),
            "an accept request proposes no successor of its base_epoch");
  }

  void CheckRules(const FailureReport& report) {
    std::bitset<kMaxNodeCount> is_listed;
    for (const Suspicion& suspicion : report.suspicions) {
      if (suspicion.node >= kMaxNodeCount || is_listed[suspicion.node]) {
        return Require(false, "a failure report has an invalid or repeated node ID");
      }
      is_listed.set(suspicion.node);
    }
  }

  void CheckRules(const AddressCheckRequest& request) {
    Require(request.node < kMaxNodeCount && request.address.size() <= 1024, "a node ID or an address is too large");
  }

  void CheckRules(const QuarantineRequest& request) {
    using enum QuarantineRequest::Action;
    RequireKeySize(request.prefix);
    Require(request.action <= kLookUp, "the quarantine action is unknown");
    Require(request.action == kList || !request.versions.empty(), "a quarantine request names no version");
    Require(request.versions.size() <= (request.action == kDiscard ? kMaxQuarantinePageSize : 1),
            "a quarantine request names too many versions");
  }

  void CheckRules(const AdminRequest& request) {
    Require(request.json.size() <= kMaxAdminRequestSize, "an admin request exceeds 4 MiB");
  }

  const char* violation_ = nullptr;
};

// One function for each type, since every read and write passes through it.
template <typename Body>
[[gnu::flatten]] const char* FindBodyViolation(const Body& body) {
  Validator validator;
  validator.Visit(body);
  return validator.violation();
}

[[gnu::noinline]] void RejectMessage(PeerId sender, const Message& message, const char* violation, Network& network,
                                     TimePoint now) {
  LogDroppedMessage(sender, fmt::format("invalid {}: {}", GetMessageTypeName(message.index()), violation), now);
  if (const auto* request = std::get_if<AdminRequest>(&message)) {
    network.Send(sender, AdminReply{request->tag, StatusCode::kInvalidArgument, violation});
  } else if (std::optional<Message> refusal = MakeRefusal(message, ReplyCode::kInvalid)) {
    network.Send(sender, *std::move(refusal));
  }
}

}  // namespace

const char* FindViolation(const Message& message) {
  return std::visit([](const auto& body) { return FindBodyViolation(body); }, message);
}

bool AdmitMessage(PeerId sender, const Message& message, Network& network, TimePoint now) {
  // A refusal would go to the sender, and no node takes a StageReply.
  if (const auto* request = std::get_if<ForwardedStageRequest>(&message);
      request && sender.role == Role::kNode && !request->client) {
    LogDroppedMessage(sender, "a forwarded chunk names no client", now);
    return false;
  }
  const bool has_invalid_id = sender.role == Role::kNode && sender.id >= kMaxNodeCount;
  const char* violation = has_invalid_id ? "the sender's node ID is not below 65536" : FindViolation(message);
  if (violation != nullptr) RejectMessage(sender, message, violation, network, now);
  return violation == nullptr;
}

std::optional<Message> MakeRefusal(const Message& request, ReplyCode code) {
  const auto make_header = [code](uint64_t tag) { return ReplyHeader{.tag = tag, .code = code}; };
  using Refusal = std::optional<Message>;
  return std::visit(
      Overloaded{
          [&](const ReadRequest& read) -> Refusal { return ReadReply{make_header(read.header.tag)}; },
          [&](const PayloadRequest& read) -> Refusal { return PayloadReply{make_header(read.header.tag)}; },
          [&](const StageRequest& stage) -> Refusal { return StageReply{make_header(stage.header.tag)}; },
          [&](const ForwardedStageRequest& forwarded) -> Refusal {
            return forwarded.client ? Refusal() : StageReply{make_header(forwarded.stage.header.tag)};
          },
          [&](const WriteRequest& write) -> Refusal { return WriteReply{make_header(write.header.tag)}; },
          [&](const ListRequest& list) -> Refusal { return ListReply{make_header(list.tag)}; },
          [&](const DelimitedListRequest& delimited) -> Refusal { return ListReply{make_header(delimited.list.tag)}; },
          [&](const RelayRequest& relay) -> Refusal {
            if (relay.write) return WriteReply{make_header(relay.write->header.tag)};
            return relay.list ? ListReply{make_header(relay.list->list.tag)} : Refusal();
          },
          [&](const FeedPollRequest& poll) -> Refusal { return FeedPollReply{make_header(poll.tag)}; },
          [&](const FeedPageRequest& pages) -> Refusal { return FeedPageReply{make_header(pages.tag)}; },
          [&](const IndexListRequest& list) -> Refusal { return IndexListReply{make_header(list.tag)}; },
          [&](const IndexStatusRequest& status) -> Refusal { return IndexStatusReply{status.tag, code}; },
          [](const InspectRequest& inspect) -> Refusal { return InspectReply{.tag = inspect.tag}; },
          [](const auto&) -> Refusal { return std::nullopt; },
      },
      request);
}

void LogDroppedMessage(PeerId sender, std::string_view reason, TimePoint now) {
  thread_local RateLimiter limiter(0s);
  if (limiter.TryAdmit(now, 1s)) spdlog::warn("dropped a message of {}: {}", DescribePeer(sender), reason);
}

}  // namespace kaskade
