#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "bench/key_space.h"
#include "bench/run_record.h"
#include "kaskade/client.h"

namespace kaskade {

// Keeps the generators of one run in step, and relates their clocks, through objects in the cluster under test. Each
// generator keeps writing its stage and its clock to an object of its own. Generator 0 reads those of all others, and
// they read that of generator 0. A value cannot be read before it is written, so each read bounds the clocks' offset
// even if the cluster is not linearizable.
class Rendezvous {
 public:
  enum class Stage : uint8_t { kJoined, kPreloaded, kLoadEnded, kClusterSettled, kKeysRead };

  // Fails if the run ID of `record` was used before.
  Status Join(const std::string& config_path, const RunRecord& record);

  // Returns when all generators have reached `stage`.
  Status WaitForAll(Stage stage);

  // Like WaitForAll(kPreloaded), and returns on this generator's clock when the load starts: soon after all are ready,
  // and not before the `earliest_ns` of generator 0.
  Result<uint64_t> AgreeOnStart(uint64_t earliest_ns);

  // On generator 0: passes `orders` to the other generators.
  void ForwardProbes(std::vector<ProbeOrder> orders);
  // On the others: `handler` gets each forwarded order, on this generator's clock. It runs on another thread, until it
  // is replaced, and may be null.
  void SetProbeHandler(std::function<void(const ProbeOrder&)> handler);

  std::vector<ClockObservation> CopyObservations() const;

 private:
  struct Beacon {
    Stage stage = Stage::kJoined;  // For generator 0, the stage that all have reached.
    uint64_t clock_ns = 0;
    uint64_t load_start_ns = 0;
    uint64_t order_count = 0;        // Forwarded or received so far.
    std::vector<ProbeOrder> orders;  // Of generator 0: the last of them, which some generator may lack.
  };

  std::string GetBeaconKey(uint32_t generator) const;
  void WriteBeacon();
  void ReadBeacon(uint32_t peer);
  void ReceiveOrders();
  void DropReceivedOrders();
  Status WaitForPeers(Stage stage);
  void PublishStage(Stage stage);

  std::string key_prefix_;
  uint32_t index_ = 0;
  std::vector<uint32_t> peers_;
  mutable std::mutex mutex_;     // For the next four.
  std::vector<Beacon> beacons_;  // By generator.
  std::vector<uint64_t> progress_times_ns_;
  std::vector<ClockObservation> observations_;
  std::function<void(const ProbeOrder&)> probe_handler_;
  std::unique_ptr<Client> client_;
};

}  // namespace kaskade
