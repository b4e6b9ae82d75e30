#include "simulation/s3/scenario.h"

#include <fmt/format.h>

#include "simulation/keyed_random.h"

namespace kaskade::simulation::s3 {
namespace {

void AddActions(Scenario& scenario, size_t weight, std::initializer_list<Action> actions) {
  for (const Action action : actions) scenario.actions.insert(scenario.actions.end(), weight, action);
}

void DrawWorkload(KeyedRandom random, Scenario& scenario) {
  using enum Action;
  scenario.client_count = random.DrawInteger(2, 5);
  scenario.request_count = random.DrawInteger(20, 80);
  const uint32_t bucket_count = random.DrawFlag(0.2) ? kMaxBucketCount : 1;
  const uint32_t key_count = random.DrawOneOf({1U, 1U, 2U, kMaxKeysPerBucket});
  for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
    for (uint32_t key = 0; key < key_count; ++key) scenario.objects.push_back(bucket * kMaxKeysPerBucket + key);
  }
  for (size_t index = 0; index <= static_cast<size_t>(kListUploads); ++index) {
    AddActions(scenario, random.DrawOneOf({0, 0, 1, 2}), {static_cast<Action>(index)});
  }
  AddActions(scenario, 2, {kGetObject});
  if (random.DrawFlag(0.5)) AddActions(scenario, 6, {kCreateUpload, kCompleteUpload, kCompleteUpload, kGetObject});
  if (random.DrawFlag(0.3)) AddActions(scenario, 6, {kCreateUpload, kCompleteUpload, kAbortUpload});
  if (random.DrawFlag(0.3)) AddActions(scenario, 6, {kDeleteBucket, kCreateBucket, kPutObject, kGetObject});
  if (random.DrawFlag(0.2)) AddActions(scenario, 6, {kCopyObject, kPutObject, kGetObject});
  if (random.DrawFlag(0.5)) AddActions(scenario, 4, {kPutObject, kDeleteObject});
  if (random.DrawFlag(0.1)) AddActions(scenario, 10, {kCreateUpload, kGetObject, kGetObject, kDeleteObject});
  scenario.request_gap = scenario.network_delay * random.DrawOneOf({1, 3, 20});
  scenario.conditional_probability = random.DrawOneOf({0.0, 0.2, 0.6});
  scenario.duplicate_probability = random.DrawOneOf({0.0, 0.1, 0.4});
  scenario.large_body_probability = random.DrawFlag(0.01) ? 0.2 : 0;
}

void DrawFaults(KeyedRandom random, Scenario& scenario) {
  scenario.max_delay = random.DrawDuration(1s, 60s);
  scenario.long_delay_probability = random.DrawOneOf({0.0, 0.01, 0.03, 0.1});
  scenario.failure_probability = random.DrawOneOf({0.0, 0.0, 0.02, 0.1});
  scenario.crash_probability = random.DrawOneOf({0.0, 0.0, 0.01, 0.05});
  scenario.max_clock_error = random.DrawOneOf<Duration>({0s, 10s, 2h, 240h});
  for (size_t index = 0; index < static_cast<size_t>(FaultKind::kCount); ++index) {
    const auto kind = static_cast<FaultKind>(index);
    if (kind == FaultKind::kSplitGroup ? random.Fork("splits").DrawFlag(0.4) : random.DrawFlag(0.3))
      scenario.faults.push_back(kind);
  }
  scenario.fault_gap = scenario.network_delay * random.DrawOneOf({20, 100});
  scenario.loses_group = random.DrawFlag(0.2);
  if (scenario.loses_group) scenario.request_count /= 2;
  scenario.loses_group_under_load = !scenario.loses_group && random.DrawFlag(0.15);
  scenario.ends_full = !scenario.LosesData() && random.DrawFlag(0.3);
  scenario.is_exhausted = random.DrawFlag(0.4);
}

// Few keys and few kinds of request, with long delays and little else that would end a request early.
void FocusOnRaces(Scenario& scenario, std::initializer_list<Action> actions) {
  scenario.client_count = 5;
  scenario.objects = {0};
  scenario.actions = actions;
  scenario.request_gap = scenario.network_delay;
  scenario.max_delay = scenario.network_delay * 100;
  scenario.long_delay_probability = 0.1;
  scenario.failure_probability /= 4;
  scenario.crash_probability /= 4;
}

// Deletions that end early leave different fences in the groups, and gateways cache a bucket for many requests.
void FocusOnFences(KeyedRandom& random, Scenario& scenario) {
  using enum Action;
  scenario.network_delay = 5ms;
  scenario.gateway_count = random.DrawInteger(2, 4);
  FocusOnRaces(scenario,
               {kDeleteBucket, kDeleteBucket, kCreateBucket, kPutObject, kPutObject, kDeleteObject, kGetObject});
  scenario.client_count = random.DrawInteger(2, 5);
  scenario.request_count = 80;
  scenario.objects = {0, 1};
  if (random.DrawFlag(0.5)) scenario.objects = {0, kMaxKeysPerBucket};
  scenario.long_delay_probability = random.DrawOneOf({0.02, 0.1});
  scenario.failure_probability = random.DrawOneOf({0.0, 0.01});
  scenario.loses_group = scenario.ends_full = false;
  scenario.loses_group_under_load = random.DrawFlag(0.4);
}

void DrawUpgrade(KeyedRandom& random, Scenario& scenario) {
  using enum Action;
  scenario.released_request_count = random.DrawInteger(5, scenario.request_count * 3 / 4);
  scenario.overlap_request_count = random.DrawOneOf({0, 0, 5, 20});
  scenario.ends_full &= !scenario.is_exhausted;  // The conversion needs the reserve.
  if (random.DrawFlag(0.7)) AddActions(scenario, 2, {kCreateUpload, kUploadPart, kUploadPart, kCompleteUpload});
}

void DrawVersioning(KeyedRandom& random, Scenario& scenario) {
  using enum Action;
  scenario.has_versioning = true;
  scenario.supports_moves = random.Fork("moves").DrawFlag(0.6);
  scenario.request_count = 80;
  if (random.DrawFlag(0.3)) FocusOnRaces(scenario, {kPutObject, kDeleteObject, kDeleteObject, kGetObject});
  const size_t weight = 1 + scenario.actions.size() / 8;
  AddActions(scenario, weight, {kEnableVersioning, kPutObject, kGetVersion, kListVersions});
  AddActions(scenario, weight * random.DrawOneOf({0, 1, 4}), {kDeleteVersion});
}

// The smallest size holds a few blocks. Bodies have about ten bytes, apart from the large ones.
void DrawCache(KeyedRandom random, Scenario& scenario) {
  scenario.cache_size = random.DrawOneOf({0, 2000, 16'000, 16'000'000});
  scenario.cache_block_size = scenario.large_body_probability != 0 ? 100'000 : random.DrawOneOf({3, 8, 1000});
  if (scenario.cache_size != 0 && random.DrawFlag(0.1)) {
    AddActions(scenario, scenario.actions.size() / 2, {Action::kGetObject, Action::kGetObject, Action::kPutObject});
  }
}

}  // namespace

Scenario DrawScenario(uint32_t seed) {
  KeyedRandom random(seed);
  Scenario scenario;
  scenario.gateway_count = random.DrawInteger(2, 3);
  scenario.group_count = random.DrawInteger(2, 6);
  scenario.sweep.interval = random.DrawOneOf({1s, 1s, 4s});
  scenario.sweep.upload_lifetime = random.DrawOneOf<std::chrono::seconds>({3s, 15s, 168h, 168h});
  scenario.sweep.reader_grace_period = random.DrawOneOf<std::chrono::seconds>({1s, 1s, 10s, 1h});
  scenario.max_page_size = random.DrawOneOf({2, 5, 10'000, 10'000});
  scenario.network_delay = random.DrawDuration(5ms, 100ms);
  DrawWorkload(random.Fork("workload"), scenario);
  DrawFaults(random.Fork("faults"), scenario);
  scenario.cancel_probability = random.Fork("cancellation").DrawOneOf({0.0, 0.0, 0.0, 0.05, 0.3});
  scenario.range_count = random.Fork("ranges").DrawInteger(1, 3);
  using enum Action;
  if (KeyedRandom fork = random.Fork("focus"); fork.DrawFlag(0.1)) {
    scenario.gateway_count = 5;  // More of them have a stale cache.
    FocusOnRaces(scenario, {kDeleteBucket, kPutObject, kPutObject, kGetObject, kGetObject, kGetObject, kListObjects});
  } else if (fork.DrawFlag(0.15)) {
    FocusOnRaces(scenario, {kCreateUpload, kCompleteUpload, kCompleteUpload, kAbortUpload, kPutObject, kDeleteObject,
                            kGetObject, kGetObject});
  } else if (fork.DrawFlag(0.1)) {
    FocusOnRaces(scenario, {kCreateUpload, kCompleteUpload, kUploadPart, kListParts, kListParts, kPutObject, kPutObject,
                            kGetObject});
  }
  if (KeyedRandom fork = random.Fork("fences"); fork.DrawFlag(0.1)) FocusOnFences(fork, scenario);
  if (KeyedRandom fork = random.Fork("upgrade"); fork.DrawFlag(0.3)) DrawUpgrade(fork, scenario);
  if (KeyedRandom fork = random.Fork("versioning");
      fork.DrawFlag(0.3) && !scenario.LosesData() && scenario.released_request_count == 0) {
    DrawVersioning(fork, scenario);
  }
  if (scenario.released_request_count == 0)
    scenario.split_probability = random.Fork("splits").DrawOneOf({0.0, 0.0, 0.01, 0.04});
  if (KeyedRandom fork = random.Fork("lifecycle"); fork.DrawFlag(0.3) && !scenario.LosesData()) {
    scenario.day_length = fork.DrawOneOf<Duration>({300ms, 1s, 4s});
    scenario.request_gap = std::max(scenario.request_gap, scenario.day_length / fork.DrawOneOf({1, 4, 16}));
    AddActions(scenario, 1 + scenario.actions.size() / 8, {kSetLifecycle, kPutObject});
  }
  DrawCache(random.Fork("cache"), scenario);
  return scenario;
}

std::string Describe(const Scenario& scenario) {
  return fmt::format(
      "{} gateways, {} groups, {} clients, {} objects, sweep interval {} s, upload lifetime {} s, grace period {} s, "
      "page size {}, clock error {} s, {} requests before the upgrade and {} during it",
      scenario.gateway_count, scenario.group_count, scenario.client_count, scenario.objects.size(),
      scenario.sweep.interval.count(), scenario.sweep.upload_lifetime.count(),
      scenario.sweep.reader_grace_period.count(), scenario.max_page_size, ToSeconds(scenario.max_clock_error),
      scenario.released_request_count, scenario.overlap_request_count);
}

}  // namespace kaskade::simulation::s3
