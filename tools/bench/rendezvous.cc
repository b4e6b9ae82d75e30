#include "bench/rendezvous.h"

#include <algorithm>
#include <span>
#include <thread>

#include "base/codec.h"
#include "base/status.h"
#include "kaskade/blocking.h"

namespace kaskade {
namespace {

constexpr Duration kBeaconPause = 2ms;
constexpr uint64_t kStartDelayNs = 1'000'000'000;
constexpr uint64_t kSilenceTimeoutS = 180;

}  // namespace

std::string Rendezvous::GetBeaconKey(uint32_t generator) const {
  return fmt::format("{}-generator/{}", key_prefix_, generator);  // Sorts before the start of every listing.
}

Status Rendezvous::Join(const std::string& config_path, const RunRecord& record) {
  key_prefix_ = KeySpace(record.run_id).GetPrefix();
  index_ = record.generator_index;
  beacons_.resize(record.generator_count);
  progress_times_ns_.assign(record.generator_count, ReadClockNs());
  for (uint32_t peer = 0; peer < record.generator_count; ++peer) {
    if ((peer == 0) != (index_ == 0)) peers_.push_back(peer);
  }
  Result<std::unique_ptr<Client>> client = Client::Open(config_path);
  if (!client.ok()) return client.status();
  client_ = std::move(*client);
  const auto created = WaitForCallback<Result<Version>>(
      [&](auto done) { client_->Put(GetBeaconKey(index_), {}, {.condition = {Condition::Kind::kAbsent}}, done); });
  if (created.code() == StatusCode::kConditionFailed) {
    return MakeError(StatusCode::kInvalidArgument, "generator {} has run with run ID {} before; choose another run ID",
                     index_, record.run_id);
  }
  KASKADE_RETURN_IF_ERROR(created.status());
  WriteBeacon();
  for (const uint32_t peer : peers_) ReadBeacon(peer);
  return {};
}

void Rendezvous::WriteBeacon() {
  const std::lock_guard lock(mutex_);
  beacons_[index_].clock_ns = ReadClockNs();
  client_->Put(GetBeaconKey(index_), Bytes::FromString(Encode(beacons_[index_])), {},
               [this, &client = *client_](const Result<Version>& /*result*/) {
                 client.Schedule(std::chrono::steady_clock::now() + kBeaconPause, [this] { WriteBeacon(); });
               });
}

void Rendezvous::ReadBeacon(uint32_t peer) {
  client_->Get(GetBeaconKey(peer), {}, [this, peer, &client = *client_](const Result<Object>& object) {
    const std::optional<Beacon> beacon = object.ok() ? Decode<Beacon>(object->data.view()) : std::nullopt;
    const std::lock_guard lock(mutex_);
    if (beacon && beacon->clock_ns > beacons_[peer].clock_ns) {
      beacons_[peer] = *beacon;
      progress_times_ns_[peer] = ReadClockNs();
      observations_.push_back({peer, beacon->clock_ns, progress_times_ns_[peer]});
      index_ == 0 ? DropReceivedOrders() : ReceiveOrders();
    }
    client.Schedule(std::chrono::steady_clock::now() + kBeaconPause, [this, peer] { ReadBeacon(peer); });
  });
}

void Rendezvous::ForwardProbes(std::vector<ProbeOrder> orders) {
  const std::lock_guard lock(mutex_);
  beacons_[0].order_count += orders.size();
  std::ranges::move(orders, std::back_inserter(beacons_[0].orders));
}

void Rendezvous::SetProbeHandler(std::function<void(const ProbeOrder&)> handler) {
  const std::lock_guard lock(mutex_);
  probe_handler_ = std::move(handler);
}

void Rendezvous::ReceiveOrders() {
  if (!probe_handler_) return;
  const Beacon& source = beacons_[0];
  const uint64_t new_count = source.order_count - std::exchange(beacons_[index_].order_count, source.order_count);
  const uint64_t now_ns = progress_times_ns_[0];
  for (ProbeOrder order : std::span(source.orders).last(std::min<size_t>(new_count, source.orders.size()))) {
    order.next_ns += now_ns - source.clock_ns;
    order.end_ns += now_ns - source.clock_ns;
    while (order.next_ns < now_ns) order.next_ns += order.interval_ns;
    probe_handler_(order);
  }
}

void Rendezvous::DropReceivedOrders() {
  uint64_t missing_count = 0;
  for (const uint32_t peer : peers_)
    missing_count = std::max(missing_count, beacons_[0].order_count - beacons_[peer].order_count);
  std::vector<ProbeOrder>& orders = beacons_[0].orders;
  orders.erase(orders.begin(), orders.end() - std::min<std::ptrdiff_t>(missing_count, std::ssize(orders)));
}

Status Rendezvous::WaitForPeers(Stage stage) {
  for (const uint32_t peer : peers_) {
    for (;; std::this_thread::sleep_for(10ms)) {
      const std::lock_guard lock(mutex_);
      if (beacons_[peer].stage >= stage) break;
      if (ReadClockNs() - progress_times_ns_[peer] > ToNanoseconds(kSilenceTimeoutS)) {
        return MakeError(StatusCode::kUnavailable, "generator {} has been silent for {} s", peer, kSilenceTimeoutS);
      }
    }
  }
  return {};
}

void Rendezvous::PublishStage(Stage stage) {
  const std::lock_guard lock(mutex_);
  beacons_[index_].stage = stage;
}

Status Rendezvous::WaitForAll(Stage stage) {
  if (index_ != 0) PublishStage(stage);
  KASKADE_RETURN_IF_ERROR(WaitForPeers(stage));
  PublishStage(stage);
  // Generator 0 may exit after the last stage, so it waits until its beacon shows that stage.
  while (index_ == 0) {
    const auto object = WaitForCallback<Result<Object>>([&](auto done) { client_->Get(GetBeaconKey(0), {}, done); });
    KASKADE_RETURN_IF_ERROR(object.status());
    if (Decode<Beacon>(object->data.view()).value_or(Beacon{}).stage == stage) break;
  }
  return {};
}

Result<uint64_t> Rendezvous::AgreeOnStart(uint64_t earliest_ns) {
  if (index_ == 0) {
    KASKADE_RETURN_IF_ERROR(WaitForPeers(Stage::kPreloaded));
    const std::lock_guard lock(mutex_);
    beacons_[0].load_start_ns = std::max(earliest_ns, ReadClockNs() + kStartDelayNs);
  }
  KASKADE_RETURN_IF_ERROR(WaitForAll(Stage::kPreloaded));
  const std::lock_guard lock(mutex_);
  if (index_ == 0) return beacons_[0].load_start_ns;
  return progress_times_ns_[0] + beacons_[0].load_start_ns - beacons_[0].clock_ns;
}

std::vector<ClockObservation> Rendezvous::CopyObservations() const {
  const std::lock_guard lock(mutex_);
  return observations_;
}

}  // namespace kaskade
