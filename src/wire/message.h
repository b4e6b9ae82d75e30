#pragma once

#include <boost/mp11/algorithm.hpp>
#include <memory>
#include <variant>

#include "wire/address_messages.h"
#include "wire/admin_messages.h"
#include "wire/client_messages.h"
#include "wire/control_messages.h"
#include "wire/credit_messages.h"
#include "wire/feed_messages.h"
#include "wire/group_messages.h"
#include "wire/index_messages.h"
#include "wire/liveness_messages.h"
#include "wire/monitor_messages.h"
#include "wire/quarantine_messages.h"
#include "wire/stage_messages.h"
#include "wire/takeover_messages.h"
#include "wire/upgrade_messages.h"
#include "wire/witness_messages.h"

namespace kaskade {

// The index of an alternative is its type number on the wire, so new types go at the end.
using MessageVariant = std::variant<
    // client_messages.h
    ReadRequest, ReadReply, PayloadRequest, PayloadReply, StageRequest, StageReply, WriteRequest, WriteReply,
    ListRequest, ListReply, SuspicionHint, MapRequest, MapUpdate,
    // group_messages.h
    RowNotice, Append, AppendReply, Report, ReportRequest, CatchUpRequest, CatchUpReply, BlobRequest, BlobReply,
    BlobExpiry, RecoveryRequest, RecoveryReply,
    // monitor_messages.h
    RowChangeBatch, InspectRequest, InspectReply,
    // admin_messages.h
    AdminRequest, AdminReply,
    // control_messages.h
    BootRequest, BootReply, MapSubscription, NodeStatus, StatusRequest, MonitorBeacon, EpochNotice,
    // liveness_messages.h
    Heartbeat, Probe, ProbeReply, FailureReport,
    // client_messages.h
    DamageReport,
    // control_messages.h
    KnownNodes,
    // group_messages.h
    PartnerReport, RefillRequest, RefillReply, AdmissionRequest, Admission,
    // group_messages.h
    CopyRequest, CopyReply,
    // address_messages.h
    AddressCheckRequest, AddressCheckReply,
    // monitor_messages.h
    WaitReport,
    // takeover_messages.h
    Offer, EpochRequest, EpochReply, TermRequestBatch,
    // client_messages.h
    DelimitedListRequest,
    // stage_messages.h
    ForwardedStageRequest,
    // monitor_messages.h
    FenceRequest,
    // group_messages.h
    ReleaseRequest, ReleaseReply,
    // control_messages.h
    KnownStates,
    // client_messages.h
    RelayRequest,
    // control_messages.h
    RelayedBeacon, StatusRelayRequest, RelayedStatus,
    // monitor_messages.h
    CopyLagReport,
    // takeover_messages.h
    HandoverRequest,
    // group_messages.h
    CatchUpSeriesRequest,
    // control_messages.h
    BootHistoryRequest, BootHistoryReply,
    // witness_messages.h
    WitnessRequest, WitnessReply, WitnessStatus,
    // group_messages.h
    TimeFloorNotice,
    // upgrade_messages.h
    OutdatedClientRequest, OutdatedClientReply,
    // quarantine_messages.h
    QuarantineRequest, QuarantineReply, QuarantineReport,
    // credit_messages.h
    CreditNotice,
    // feed_messages.h
    FeedPollRequest, FeedPollReply, FeedPageRequest, FeedPageReply,
    // index_messages.h
    IndexListRequest, IndexListReply, IndexStatusRequest, IndexStatusReply,
    // group_messages.h
    PayloadFloorNotice, VerificationRequest, VerificationReply,
    // monitor_messages.h
    StorageReport,
    // map_update.h
    RelayedMapUpdate,
    // client_messages.h
    EpochDenial,
    // credit_messages.h
    EvictionRequest, EvictionReply,
    // monitor_messages.h
    PairCheckRequest, PairCheckReply,
    // control_messages.h
    HistoryNotice,
    // stage_messages.h
    LeaseRequest>;

// The types from this number on are unknown to release 0.2.0. The transport drops them for a peer that runs it, so a
// sender that depends on their delivery waits for the cluster version that refuses such peers.
inline constexpr size_t kFirstUpgradedMessageType = boost::mp11::mp_find<MessageVariant, WitnessRequest>::value;
// Likewise for release 0.3.0, whose clients, gateways and index servers still run at cluster version 4.
inline constexpr size_t kFirstVersion4MessageType = boost::mp11::mp_find<MessageVariant, EpochDenial>::value + 1;

template <typename Body>
concept MessageBody = boost::mp11::mp_contains<MessageVariant, Body>::value;

// The constructors, assignments and destructor of the variant expand to code for every alternative. They are defined
// out of line, so that they are compiled once and not in each file (journal/continuous-integration.md).
class Message : public MessageVariant {
 public:
  Message();
  template <MessageBody Body>
  Message(Body&& body)  // NOLINT(bugprone-forwarding-reference-overload): the concept admits only rvalues.
      : Message(boost::mp11::mp_find<MessageVariant, Body>::value, std::addressof(body)) {}
  template <MessageBody Body>
  Message(const Body& body) : Message(Body(body)) {}
  Message(const Message& other);
  Message(Message&& other) noexcept;
  Message& operator=(const Message& other);
  Message& operator=(Message&& other) noexcept;
  ~Message();

 private:
  // Moves from `body`, which points to the alternative with the index `type`.
  Message(size_t type, void* body);
};

// Combines lambdas into one visitor for std::visit.
template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace kaskade

template <>
struct std::variant_size<kaskade::Message> : variant_size<kaskade::MessageVariant> {};
template <size_t Index>
struct std::variant_alternative<Index, kaskade::Message> : variant_alternative<Index, kaskade::MessageVariant> {};
