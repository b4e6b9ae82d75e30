#pragma once

#include <boost/container/deque.hpp>
#include <functional>
#include <string>
#include <vector>

#include "bench/key_space.h"
#include "bench/listing_recorder.h"
#include "bench/payload.h"
#include "bench/run_record.h"
#include "bench/workload.h"
#include "kaskade/client.h"

namespace kaskade {

// Submits requests through one interface, verifies the answers and records them. Use it on one thread.
class RequestRunner {
 public:
  // The references must outlive the runner.
  struct Options {
    const KeySpace& keys;
    const Load& load;
    ListingRecorder& listings;
    uint32_t writer = 0;  // Unique in the run.
    Duration timeout{};
  };

  explicit RequestRunner(const Options& options) : options_(options) {}
  virtual ~RequestRunner() = default;

  // `handler` runs after each request, and never inside Submit.
  void SetCompletionHandler(std::function<void(const Sample&)> handler) { on_complete_ = std::move(handler); }

  // `size_class` is for a put. `scheduled_ns` is kNeverNs if the request is due whenever it is submitted.
  void Submit(Sample::Purpose purpose, Operation::Type type, uint32_t key, size_t size_class, uint64_t scheduled_ns,
              uint32_t range_offset = 0);

  size_t GetPendingCount() const { return pending_count_; }

  // Appends the samples and errors so far to `record`. Requires: no request is pending.
  void MoveResults(RunRecord& record);

 protected:
  struct PageEntry {
    std::string_view name;
    ValueId value = kNoValue;  // See ListedKey.
  };

  // Must lead to one later call of Complete.
  virtual void Start(Sample& sample) = 0;
  void Complete(Sample& sample, const Status& status);
  // Completes a listing that has returned a page.
  void CompleteListing(Sample& sample, std::span<const PageEntry> entries, bool is_truncated);

  std::string GetKeyName(const Sample& sample) const { return options_.keys.GetName(sample.operation.key); }
  const std::string& GetKeyPrefix() const { return options_.keys.GetPrefix(); }
  // Returns the name after which the page of `listing` starts.
  std::string GetStartAfter(const Sample& listing) const;
  uint64_t GetValueSize(ValueId value) const { return options_.load.sizes[GetSizeClass(value)]; }
  uint64_t GetPartSize() const { return options_.load.part_bytes; }
  // Returns the bytes that the get `sample` asks for.
  ByteRange GetRange(const Sample& sample) const;
  // Returns `value` if its objects have `size` bytes, and otherwise kDamagedValue.
  ValueId CheckValueSize(ValueId value, uint64_t size) const;
  TimePoint GetDeadline(const Sample& sample) const {
    return ToTimePoint(sample.operation.start_ns) + options_.timeout;
  }
  // Counts a restart of a transfer, unless its time is up.
  bool BeginRestart(const Sample& sample);
  // Records that an attempt of the write `sample` may still take effect, and gives the next attempt another value.
  void RecordUnknownAttempt(Sample& sample);

 private:
  const Options options_;
  std::function<void(const Sample&)> on_complete_;
  uint64_t put_count_ = 0;
  uint64_t restart_count_ = 0;
  size_t pending_count_ = 0;
  // Growth never moves a sample, so callbacks hold references and the thread never pauses to copy.
  boost::container::deque<Sample, void, boost::container::deque_options_t<boost::container::block_size<16384>>>
      samples_;
  std::vector<std::string> errors_;
};

}  // namespace kaskade
