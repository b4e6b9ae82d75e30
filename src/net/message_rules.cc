#include "net/message_rules.h"

#include <array>
#include <boost/mp11/algorithm.hpp>

#include "base/status.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

using boost::mp11::mp_contains;
using boost::mp11::mp_list;

constexpr size_t kTypeCount = std::variant_size_v<Message>;

// A set of (sender, receiver) pairs.
using Routes = uint64_t;

constexpr Routes MakeRoute(Role sender, Role receiver) {
  return Routes{1} << ((kRoleCount * static_cast<unsigned>(sender)) + static_cast<unsigned>(receiver));
}

constexpr Routes kNodeToNode = MakeRoute(Role::kNode, Role::kNode);
constexpr Routes kNodeToMonitor = MakeRoute(Role::kNode, Role::kMonitor);
constexpr Routes kMonitorToNode = MakeRoute(Role::kMonitor, Role::kNode);
constexpr Routes kMonitorToMonitor = MakeRoute(Role::kMonitor, Role::kMonitor);
constexpr Routes kAdminToNode = MakeRoute(Role::kAdmin, Role::kNode);
constexpr Routes kNodeToAdmin = MakeRoute(Role::kNode, Role::kAdmin);
constexpr Routes kAdminToMonitor = MakeRoute(Role::kAdmin, Role::kMonitor);
constexpr Routes kMonitorToAdmin = MakeRoute(Role::kMonitor, Role::kAdmin);
// An admin may do all that a client may.
constexpr Routes kClientToNode = MakeRoute(Role::kClient, Role::kNode) | kAdminToNode;
constexpr Routes kNodeToClient = MakeRoute(Role::kNode, Role::kClient) | kNodeToAdmin;
constexpr Routes kClientToMonitor = MakeRoute(Role::kClient, Role::kMonitor) | kAdminToMonitor;
constexpr Routes kMonitorToClient = MakeRoute(Role::kMonitor, Role::kClient) | kMonitorToAdmin;
constexpr Routes kClientToIndex = MakeRoute(Role::kClient, Role::kIndex) | MakeRoute(Role::kAdmin, Role::kIndex);
constexpr Routes kIndexToClient = MakeRoute(Role::kIndex, Role::kClient) | MakeRoute(Role::kIndex, Role::kAdmin);
constexpr Routes kIndexToNode = MakeRoute(Role::kIndex, Role::kNode);
constexpr Routes kNodeToIndex = MakeRoute(Role::kNode, Role::kIndex);
constexpr Routes kIndexToServer = kIndexToNode | MakeRoute(Role::kIndex, Role::kMonitor);
constexpr Routes kServerToIndex = kNodeToIndex | MakeRoute(Role::kMonitor, Role::kIndex);
constexpr Routes kServerToServer = kNodeToNode | kNodeToMonitor | kMonitorToNode | kMonitorToMonitor;

template <typename T, typename... Types>
constexpr bool kIsOneOf = mp_contains<mp_list<Types...>, T>::value;

template <typename T>
constexpr Routes GetRoutes() {
  if (kIsOneOf<T, ReadRequest, StageRequest, ListRequest, RelayRequest, LeaseRequest>) return kClientToNode;
  if (kIsOneOf<T, ReadReply, StageReply>) return kNodeToClient;
  if (kIsOneOf<T, FeedPollRequest, FeedPageRequest>) return kClientToNode | kIndexToNode;
  if (kIsOneOf<T, FeedPollReply, FeedPageReply>) return kNodeToClient | kNodeToIndex;
  if (kIsOneOf<T, IndexListRequest>) return kClientToIndex;
  if (kIsOneOf<T, IndexListReply>) return kIndexToClient;
  if (kIsOneOf<T, IndexStatusRequest>) return MakeRoute(Role::kAdmin, Role::kIndex);
  if (kIsOneOf<T, IndexStatusReply>) return MakeRoute(Role::kIndex, Role::kAdmin);
  // Between nodes only for a RelayRequest.
  if (kIsOneOf<T, WriteRequest, DelimitedListRequest>) return kClientToNode | kNodeToNode;
  if (kIsOneOf<T, WriteReply, ListReply>) return kNodeToClient | kNodeToNode;
  if (kIsOneOf<T, PayloadRequest, DamageReport>) return kClientToNode | kNodeToNode;
  if (kIsOneOf<T, ForwardedStageRequest>) return MakeRoute(Role::kClient, Role::kNode) | kNodeToNode;
  if (kIsOneOf<T, PayloadReply>) return kNodeToClient | kNodeToNode;
  if (kIsOneOf<T, SuspicionHint>) return kClientToNode | kNodeToNode | kMonitorToNode;
  if (kIsOneOf<T, MapRequest>) return kClientToNode | kClientToMonitor | kServerToServer | kIndexToServer;
  if (kIsOneOf<T, MapUpdate>) return kNodeToClient | kMonitorToClient | kServerToServer | kServerToIndex;
  if (kIsOneOf<T, EpochDenial>) return kMonitorToClient | MakeRoute(Role::kMonitor, Role::kIndex);
  if (kIsOneOf<T, RelayedMapUpdate>) return kMonitorToNode | kNodeToNode;
  if (kIsOneOf<T, MapSubscription>) return kClientToMonitor | kNodeToMonitor | kMonitorToMonitor;
  if (kIsOneOf<T, RowNotice, Append, AppendReply, Report, PartnerReport, ReportRequest, CatchUpRequest, CatchUpReply,
               BlobRequest, BlobReply, BlobExpiry, CopyRequest, CopyReply, RecoveryRequest, RecoveryReply,
               RefillRequest, RefillReply, AdmissionRequest, Admission, ReleaseRequest, ReleaseReply,
               CatchUpSeriesRequest, TimeFloorNotice>) {
    return kNodeToNode;
  }
  if (kIsOneOf<T, PayloadFloorNotice, VerificationRequest, VerificationReply>) return kNodeToNode;
  if (kIsOneOf<T, Offer, EpochRequest, EpochReply, HandoverRequest, CreditNotice>) return kNodeToNode;
  if (kIsOneOf<T, EvictionRequest, EvictionReply>) return kNodeToNode;
  if (kIsOneOf<T, TermRequestBatch>) return kNodeToMonitor;
  if (kIsOneOf<T, RowChangeBatch, BootRequest, NodeStatus, FailureReport, KnownNodes, WaitReport, CopyLagReport>)
    return kNodeToMonitor;
  if (kIsOneOf<T, BootReply, StatusRequest, HistoryNotice>) return kMonitorToNode;
  if (kIsOneOf<T, MonitorBeacon, EpochNotice, KnownStates, StatusRelayRequest, RelayedStatus>) return kMonitorToMonitor;
  if (kIsOneOf<T, BootHistoryRequest, BootHistoryReply>) return kMonitorToMonitor;
  if (kIsOneOf<T, WitnessRequest>) return kMonitorToNode | kMonitorToMonitor;
  if (kIsOneOf<T, WitnessReply, WitnessStatus>) return kNodeToMonitor | kMonitorToMonitor;
  if (kIsOneOf<T, RelayedBeacon>) return kMonitorToNode | kNodeToMonitor;
  if (kIsOneOf<T, InspectRequest>) return kAdminToNode | kMonitorToNode;
  if (kIsOneOf<T, FenceRequest, QuarantineRequest, PairCheckRequest>) return kAdminToNode;
  if (kIsOneOf<T, QuarantineReply, PairCheckReply>) return kNodeToAdmin;
  if (kIsOneOf<T, QuarantineReport, StorageReport>) return kNodeToMonitor;
  if (kIsOneOf<T, InspectReply>) return kNodeToAdmin | kNodeToMonitor;
  if (kIsOneOf<T, AddressCheckRequest, AddressCheckReply>) return kNodeToMonitor | kMonitorToNode;
  if (kIsOneOf<T, OutdatedClientRequest>) return kAdminToMonitor | kAdminToNode;
  if (kIsOneOf<T, OutdatedClientReply>) return kMonitorToAdmin | kNodeToAdmin;
  if (kIsOneOf<T, AdminRequest>) return kAdminToMonitor;
  if (kIsOneOf<T, AdminReply>) return kMonitorToAdmin;
  if (kIsOneOf<T, Heartbeat, Probe, ProbeReply>) return kServerToServer;
  return 0;
}

struct MessageRule {
  Routes routes = 0;
  Channel channel = Channel::kControl;
};

template <typename T>
constexpr MessageRule MakeRule() {
  static_assert(GetRoutes<T>() != 0, "add the message type to GetRoutes");
  constexpr bool kIsBulk =
      kIsOneOf<T, StageRequest, ForwardedStageRequest, PayloadRequest, PayloadReply, CatchUpRequest, CatchUpReply,
               RecoveryRequest, RecoveryReply, RefillRequest, RefillReply, CatchUpSeriesRequest, TimeFloorNotice,
               QuarantineRequest, QuarantineReply, EvictionRequest>;
  return {GetRoutes<T>(), kIsBulk ? Channel::kBulk : Channel::kControl};
}

template <typename... Types>
constexpr std::array<MessageRule, kTypeCount> MakeRules(const std::variant<Types...>* /*tag*/) {
  return {MakeRule<Types>()...};
}

constexpr std::array<MessageRule, kTypeCount> kRules = MakeRules(static_cast<const Message*>(nullptr));

}  // namespace

Channel GetChannel(const Message& message) { return kRules[message.index()].channel; }

size_t GetMaxMessageSize(Role sender) { return sender == Role::kClient ? size_t{4} << 20 : size_t{64} << 20; }

Status DecodePermittedMessage(Message& message, std::string_view input, const Bytes* owner, Role sender, Role receiver,
                              const Bytes* attachment) {
  size_t type = kTypeCount;
  Decoder(input).Read(type);
  if (type >= kTypeCount) return MakeError(StatusCode::kCorrupted, "unknown message type {}", type);
  if ((kRules[type].routes & MakeRoute(sender, receiver)) == 0) {
    return MakeError(StatusCode::kInvalidArgument, "role {} may not send {} to role {}", GetRoleName(sender),
                     GetMessageTypeName(type), GetRoleName(receiver));
  }
  if (DecodeMessageInto(message, input, owner, attachment)) return {};
  return MakeError(StatusCode::kCorrupted, "malformed {} of {} bytes", GetMessageTypeName(type), input.size());
}

}  // namespace kaskade
