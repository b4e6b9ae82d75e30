#include "bench/load_worker.h"

#include <algorithm>

namespace kaskade {
namespace {

using Purpose = Sample::Purpose;
using Type = Operation::Type;

constexpr double kDeletedReadFraction = 0.01;
constexpr size_t kMaxBatchFailureCount = 100;
// A generator that is behind submits this many requests at a time, so that the client handles answers in between.
constexpr int kMaxArrivalBatch = 256;
// One that has fallen this far behind stops that, and leaves the excess to the client, as independent callers do.
constexpr uint64_t kOverloadLagNs = 1'000'000'000;
constexpr int kOverloadArrivalBatch = 16'384;
constexpr uint64_t kMaxSleepNs = 100'000'000;  // Limits the delay in noticing an early end.

}  // namespace

LoadWorker::LoadWorker(std::unique_ptr<Client> client, std::unique_ptr<RequestRunner> runner, LoadContext& context,
                       uint32_t writer)
    : context_(context),
      random_(context.load.seed * 0x9E3779B97F4A7C15ULL + writer),
      zipf_(context.load.zipf_exponent),
      mix_(context.load.mix_weights.begin(), context.load.mix_weights.end()),
      size_classes_(context.load.size_weights.begin(), context.load.size_weights.end()),
      runner_(std::move(runner)),
      client_(std::move(client)) {
  runner_->SetCompletionHandler([this](const Sample& sample) { HandleCompletion(sample); });
}

std::future<void> LoadWorker::StartRun(uint64_t start_ns, std::function<void()> start) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> future = done->get_future();
  client_->Schedule(ToTimePoint(start_ns), [this, done, start = std::move(start)] {
    run_done_ = std::move(*done);
    start();
    FinishRunIfIdle();
  });
  return future;
}

void LoadWorker::FinishRunIfIdle() {
  if (!run_done_ || arrivals_pending_ || runner_->GetPendingCount() != 0) return;
  run_done_->set_value();
  run_done_.reset();
}

void LoadWorker::MoveResults(RunRecord& record) {
  StartRun(0, [&] { runner_->MoveResults(record); }).wait();
}

std::future<void> LoadWorker::RunBatch(Purpose purpose, std::vector<uint32_t> keys, uint32_t concurrency) {
  return StartRun(0, [this, purpose, concurrency, keys = std::move(keys)]() mutable {
    batch_keys_ = std::move(keys);
    batch_failure_count_ = 0;
    for (uint32_t index = 0; index < concurrency; ++index) SubmitBatchRequest(purpose);
  });
}

void LoadWorker::SubmitBatchRequest(Purpose purpose) {
  if (batch_keys_.empty() || batch_failure_count_ > kMaxBatchFailureCount) return;
  const Type read_type = purpose == Purpose::kFinalListing ? Type::kList : Type::kGet;
  runner_->Submit(purpose, purpose == Purpose::kPreload ? Type::kPut : read_type, batch_keys_.back(),
                  size_classes_(random_), kNeverNs);
  batch_keys_.pop_back();
}

std::future<void> LoadWorker::RunLoad(double rate_share, uint32_t concurrency) {
  return StartRun(context_.start_ns, [this, rate_share, concurrency] {
    for (uint32_t index = 0; index < concurrency; ++index) SubmitLoadRequest(kNeverNs);
    rate_share_ = rate_share;
    DrawNextArrival();
    SubmitDueArrivals();
  });
}

// Arrivals are a Poisson process: drawn at the peak rate, and thinned to the rate of their phase.
void LoadWorker::DrawNextArrival() {
  const Load& load = context_.load;
  const double peak_rate = load.GetPeakRate();
  if (peak_rate == 0) {
    next_arrival_s_ = load.duration_s;
    return;
  }
  do {
    next_arrival_s_ += std::exponential_distribution(peak_rate * rate_share_)(random_);
  } while (!load.phases.empty() && next_arrival_s_ < load.duration_s &&
           !std::bernoulli_distribution(load.GetRate(next_arrival_s_) / peak_rate)(random_));
}

void LoadWorker::SubmitDueArrivals() {
  const uint64_t now_ns = ReadClockNs();
  const uint64_t end_ns = context_.end_ns;
  const auto get_arrival_ns = [&] { return std::min(context_.start_ns + ToNanoseconds(next_arrival_s_), end_ns); };
  is_overloaded_ = is_overloaded_ || get_arrival_ns() + kOverloadLagNs < std::min(now_ns, end_ns);
  const int max_count = is_overloaded_ ? kOverloadArrivalBatch : kMaxArrivalBatch;
  for (int count = 0; count < max_count && get_arrival_ns() < std::min(now_ns, end_ns); ++count) {
    SubmitLoadRequest(get_arrival_ns());
    DrawNextArrival();
  }
  arrivals_pending_ = now_ns < end_ns || get_arrival_ns() < end_ns;
  if (!arrivals_pending_) {
    FinishRunIfIdle();
    return;
  }
  client_->Schedule(ToTimePoint(std::clamp(get_arrival_ns(), now_ns + 1, now_ns + kMaxSleepNs)),
                    [this] { SubmitDueArrivals(); });
}

std::optional<uint32_t> LoadWorker::ChooseReadKey() {
  const Population& population = context_.population;
  const double draw = std::uniform_real_distribution()(random_);
  std::optional<uint32_t> key;
  if (draw < kDeletedReadFraction) {
    key = population.ChooseDeleted(random_);
  } else if (draw < kDeletedReadFraction + context_.load.recent_fraction) {
    key = population.ChooseRecent(random_);
  }
  return key ? key : population.ChoosePopular(zipf_, random_);
}

void LoadWorker::SubmitRangeRead(uint64_t scheduled_ns) {
  const std::optional<uint32_t> chosen_key = ChooseReadKey();
  const uint32_t key = chosen_key ? *chosen_key : context_.population.AllocateKey();
  const uint64_t size = context_.load.sizes[context_.size_hints.GetSizeClass(key)];
  const uint64_t max_offset = std::min<uint64_t>(size - std::min(size, context_.load.range_bytes), UINT32_MAX);
  runner_->Submit(Purpose::kRangeRead, Type::kGet, key, 0, scheduled_ns,
                  std::uniform_int_distribution<uint32_t>(0, max_offset)(random_));
}

// While there is no object to choose, a request goes to a new key.
void LoadWorker::SubmitLoadRequest(uint64_t scheduled_ns) {
  Population& population = context_.population;
  const auto entry = static_cast<MixEntry>(mix_(random_));
  if (entry == MixEntry::kList) {
    const uint32_t start_key = population.ChoosePopular(zipf_, random_).value_or(0);
    return runner_->Submit(Purpose::kListing, Type::kList, start_key, 0, scheduled_ns);
  }
  if (entry == MixEntry::kGetRange) return SubmitRangeRead(scheduled_ns);
  if (entry == MixEntry::kCreateMultipart) {
    return runner_->Submit(Purpose::kMultipartCreate, Type::kPut, population.AllocateKey(), size_classes_(random_),
                           scheduled_ns);
  }
  Type type = Type::kPut;
  std::optional<uint32_t> key;
  if (entry == MixEntry::kGet || entry == MixEntry::kHead) {
    type = entry == MixEntry::kGet ? Type::kGet : Type::kHead;
    key = ChooseReadKey();
  } else if (entry == MixEntry::kDelete) {
    // S3 reports success for an absent key too, which the checker would take for proof that the key existed.
    key = population.RemoveRandom(random_);
    if (key) type = Type::kDelete;
    if (key && context_.load.HasListings()) context_.listings.RecordDeleteStart(*key);
  } else if (entry == MixEntry::kOverwrite) {
    key = population.ChoosePopular(zipf_, random_);
  }
  const bool is_put = type == Type::kPut;
  runner_->Submit(is_put && !key ? Purpose::kCreate : Purpose::kLoad, type, key ? *key : population.AllocateKey(),
                  is_put ? size_classes_(random_) : 0, scheduled_ns);
}

void LoadWorker::HandleCompletion(const Sample& sample) {
  const Operation& operation = sample.operation;
  if (operation.value != kNoValue && operation.value != kDamagedValue && sample.purpose != Purpose::kProbe) {
    context_.size_hints.SetSizeClass(operation.key, GetSizeClass(operation.value));
  }
  if (sample.IsLoad() || sample.purpose == Purpose::kListing) {
    if (operation.outcome == Operation::Outcome::kOk) {
      if (sample.IsCreation()) context_.population.AddCreated(operation.key, operation.end_ns);
      if (operation.type == Type::kDelete) context_.population.AddDeleted(operation.key);
    }
    if (context_.load.concurrency != 0 && operation.end_ns < context_.end_ns) SubmitLoadRequest(kNeverNs);
  } else if (sample.purpose != Purpose::kProbe) {
    batch_failure_count_ += sample.HasFailed() ? 1 : 0;
    SubmitBatchRequest(sample.purpose);
  }
  FinishRunIfIdle();
}

void LoadWorker::ProbeGroup(const ProbeOrder& order) {
  client_->Schedule(ToTimePoint(order.next_ns), [order, this] {
    const auto [entry, inserted] = probes_.try_emplace(order.group, Probe{order});
    entry->second.interval_ns = std::min(entry->second.interval_ns, order.interval_ns);
    entry->second.end_ns = std::max(entry->second.end_ns, order.end_ns);
    if (inserted) SubmitProbe(order.group);
  });
}

void LoadWorker::ProbeWriteOnce(const ProbeKeys& keys) {
  client_->Schedule(TimePoint(), [this, key = keys.front()] {
    if (ReadClockNs() >= context_.end_ns) return;
    runner_->Submit(Purpose::kProbe, Type::kPut, key, context_.load.sizes.size() - 1, kNeverNs);
  });
}

void LoadWorker::SubmitProbe(GroupId group) {
  Probe& probe = probes_.at(group);
  if (probe.next_ns >= probe.end_ns || ReadClockNs() >= context_.end_ns) {
    probes_.erase(group);
    return;
  }
  const size_t size_class = context_.load.sizes.size() - 1;
  runner_->Submit(Purpose::kProbe, Type::kPut, probe.keys[probe.count % probe.keys.size()], size_class, probe.next_ns);
  ++probe.count;
  runner_->Submit(Purpose::kProbe, Type::kGet, probe.keys[probe.count % probe.keys.size()], 0, probe.next_ns);
  probe.next_ns += probe.interval_ns;
  client_->Schedule(ToTimePoint(probe.next_ns), [this, group] { SubmitProbe(group); });
}

}  // namespace kaskade
