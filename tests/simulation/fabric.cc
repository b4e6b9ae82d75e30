#include "simulation/fabric.h"

#include "base/check.h"
#include "simulation/describe.h"
#include "simulation/process.h"
#include "wire/message_codec.h"
#include "wire/message_validation.h"

namespace kaskade::simulation {
namespace {

Message EncodeAndDecode(const Message& message) {
  std::string encoded;
  Encoder encoder(encoded);
  EncodeMessage(message, encoder);
  std::optional<Message> decoded = DecodeMessage(encoded);
  if (!decoded) throw Failure("cannot decode {}", Describe(message));
  return std::move(*decoded);
}

bool IsTraced(const Message& message) {
  return !std::holds_alternative<MonitorBeacon>(message) && !std::holds_alternative<RelayedBeacon>(message) &&
         !std::holds_alternative<EpochNotice>(message);
}

}  // namespace

size_t Fabric::AddProcess(Process& process) {
  KASKADE_CHECK(processes_.size() < kMaxProcessCount);
  processes_.push_back(&process);
  return processes_.size() - 1;
}

Process* Fabric::FindProcess(PeerId peer) const {
  const auto found = std::ranges::find(processes_, peer, &Process::GetId);
  return found == processes_.end() ? nullptr : *found;
}

Fabric::Link& Fabric::GetLink(const Process& sender, const Process& receiver) {
  return links_[sender.GetIndex()][receiver.GetIndex()];
}

void Fabric::CutLink(const Process& sender, const Process& receiver, bool holds_messages, TimePoint end_time) {
  Link& link = GetLink(sender, receiver);
  TimePoint& until = holds_messages ? link.holding_until : link.dropping_until;
  until = std::max(until, end_time);
}

bool Fabric::IsCongested(const Process& sender, PeerId peer) const {
  const Process* receiver = FindProcess(peer);
  return receiver != nullptr &&
         links_[sender.GetIndex()][receiver->GetIndex()].last_arrival_time > environment_.GetTime() + 100ms;
}

bool Fabric::IsConnected(const Process& process, PeerId peer) const {
  const Process* other = FindProcess(peer);
  return other != nullptr && links_[process.GetIndex()][other->GetIndex()].is_open;
}

bool Fabric::OpenLink(Process& sender, Process& receiver) {
  Link& link = GetLink(sender, receiver);
  if (receiver.IsRunning() || !receiver.HasPower()) {
    link.is_open = GetLink(receiver, sender).is_open = true;
    return receiver.IsRunning();
  }
  if (environment_.GetTime() >= link.dropping_until && !std::exchange(link.is_refusal_pending, true)) {
    NotifyDisconnect(receiver, sender);
  }
  return false;
}

void Fabric::NotifyDisconnect(Process& closed, Process& receiver) {
  Link& link = GetLink(closed, receiver);
  link.last_arrival_time = std::max({environment_.GetTime() + environment_.scenario.network_delay,
                                     link.last_arrival_time, link.dropping_until, link.holding_until});
  environment_.ScheduleAt(link.last_arrival_time,
                          [this, &closed, id = closed.GetId(), &receiver, instance = receiver.GetInstance()] {
                            GetLink(receiver, closed).is_refusal_pending = false;
                            if (receiver.GetInstance() == instance) receiver.DeliverDisconnect(id);
                          });
}

void Fabric::ResetConnections(Process& process, bool loses_messages) {
  for (Process* peer : processes_) {
    Link& outgoing = GetLink(process, *peer);
    Link& incoming = GetLink(*peer, process);
    if (!outgoing.is_open) continue;
    outgoing.is_open = incoming.is_open = false;
    if (loses_messages) {
      ++outgoing.connection;
      ++incoming.connection;
    }
    NotifyDisconnect(process, *peer);
    if (process.IsRunning()) NotifyDisconnect(*peer, process);
  }
}

std::optional<TimePoint> Fabric::DrawArrivalTime(Link& link, const Message& message) {
  if (link.is_severed) return std::nullopt;
  const Scenario& scenario = environment_.scenario;
  Random& random = environment_.random;
  const TimePoint now = environment_.GetTime();
  const TimePoint time = std::max(now, link.holding_until) + random.AddJitter(scenario.network_delay);
  if (environment_.AreFaultsActive()) {
    if (now < link.dropping_until || random.DrawFlag(scenario.loss_probabilities[message.index()])) return std::nullopt;
    if (random.DrawFlag(scenario.delay_probabilities[message.index()])) {
      return std::max(time, environment_.GetFaultEnd(random.DrawDuration(scenario.network_delay, 1s)));
    }
    if (now < link.holding_type_until[message.index()]) return link.holding_type_until[message.index()];
  }
  return link.last_arrival_time = std::max(time, link.last_arrival_time);
}

void Fabric::Connect(Process& sender, PeerId peer) {
  if (Process* receiver = FindProcess(peer)) OpenLink(sender, *receiver);
}

void Fabric::Send(Process& sender, PeerId peer, Message message) {
  if (const char* violation = FindViolation(message)) throw Failure("{}: {}", Describe(message), violation);
  Process* receiver = FindProcess(peer);
  const bool is_new_type = message.index() >= kFirstUpgradedMessageType;
  if (is_new_type && receiver != nullptr && !(sender.IsUpgraded() && receiver->IsUpgraded())) return;
  std::optional<TimePoint> arrival_time;
  if (receiver != nullptr && OpenLink(sender, *receiver)) {
    arrival_time = DrawArrivalTime(GetLink(sender, *receiver), message);
  }
  const auto* page_request = std::get_if<CatchUpRequest>(&message);
  if (page_request != nullptr && page_request->IsBackfill() && environment_.AreFaultsActive() &&
      environment_.random.DrawFlag(environment_.scenario.backfill_loss_probability))
    arrival_time.reset();
  if (environment_.is_tracing && IsTraced(message)) {
    const std::chrono::duration<double, std::milli> arrival = arrival_time.value_or(kNever).time_since_epoch();
    KASKADE_TRACE(environment_, "{}>{} {} {}", Describe(sender.GetId()), Describe(peer), Describe(message),
                  arrival_time ? fmt::format("@{:.3f}", arrival.count()) : "lost");
  }
  for (const Observer& observer : observers_) observer(sender.GetId(), peer, message);
  if (!arrival_time) return;
  if (environment_.scenario.encodes_messages) message = EncodeAndDecode(message);
  const Link& link = GetLink(sender, *receiver);
  environment_.ScheduleAt(*arrival_time, [&link, connection = link.connection, id = sender.GetId(), peer, receiver,
                                          message = std::move(message)]() mutable {
    if (link.connection == connection && receiver->GetId() == peer) receiver->DeliverMessage(id, std::move(message));
  });
}

void Fabric::SendDatagram(Process& sender, PeerId peer, const Message& message) {
  Process* receiver = FindProcess(peer);
  if (receiver == nullptr || !receiver->IsRunning()) return;
  Link& link = GetLink(sender, *receiver);
  if (environment_.GetTime() < link.holding_until) return;
  if (const std::optional<TimePoint> time = DrawArrivalTime(link, message)) {
    receiver->QueueDatagram(*time, {sender.GetId(), message});
  }
}

}  // namespace kaskade::simulation
