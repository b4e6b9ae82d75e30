// Measures the client against a running cluster (journal/earlier-figures.md).
//
//   client_benchmark CONFIG load [CLIENTS CONCURRENCY READ_PERCENT SECONDS pair|primary SIZE]
//   client_benchmark CONFIG sizes [SIZE...]
//
// `load` keeps CONCURRENCY requests in flight on each of CLIENTS clients, from their own callbacks, on keys with Zipf
// popularity. `sizes` times one request at a time through the C++ client and through the C API.

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <boost/lexical_cast.hpp>
#include <cmath>
#include <latch>
#include <random>
#include <span>

#include "base/check.h"
#include "base/clock.h"
#include "kaskade/blocking.h"
#include "kaskade/client.h"
#include "kaskade/kaskade.h"

namespace kaskade {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr size_t kKeyCount = 20000;

struct LoadOptions {
  size_t client_count = 0;
  size_t concurrency = 0;
  size_t read_percent = 0;
  Duration duration{};
  ReadPolicy read_policy = ReadPolicy::kPair;
  size_t size = 0;
};

template <typename T>
T GetValueOrExit(Result<T> result) {
  if (result.ok()) return *std::move(result);
  fmt::print(stderr, "{}\n", result.status().message());
  std::_Exit(1);
}

double GetCpuMicroseconds() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return 1e6 * static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

double GetPercentileMs(std::vector<Duration>& samples, size_t percent) {
  if (samples.empty()) return 0;
  std::ranges::sort(samples);
  return samples[(samples.size() - 1) * percent / 100] / 1.0ms;
}

Bytes MakePayload(size_t size) {
  std::string payload(size, '\0');
  std::ranges::generate(payload, [random = std::minstd_rand(size)]() mutable { return static_cast<char>(random()); });
  return Bytes::FromString(std::move(payload));
}

// The closed loops of one client. All of it runs on that client's thread.
class LoadDriver {
 public:
  LoadDriver(const std::string& config_path, const LoadOptions& options, uint64_t seed)
      : options_(options),
        payload_(MakePayload(options.size)),
        random_(seed),
        client_(GetValueOrExit(Client::Open(config_path, {.read_policy = options.read_policy}))) {}

  size_t GetKeyCount() const { return std::min(kKeyCount, (size_t{256} << 20) / options_.size); }

  void Preload() {
    for (size_t first = 0; first < GetKeyCount(); first += 200) {
      const size_t end = std::min(first + 200, GetKeyCount());
      std::latch done(static_cast<ptrdiff_t>(end - first));
      for (size_t index = first; index < end; ++index) {
        client_->Put(MakeKey(index), payload_, {}, [&](Result<Version> version) {
          GetValueOrExit(std::move(version));
          done.count_down();
        });
      }
      done.wait();
    }
  }

  void Start(TimePoint end_time, std::latch& done) {
    end_time_ = end_time;
    done_ = &done;
    start_times_.resize(options_.concurrency);
    client_->Schedule(SteadyClock::now(), [this] {
      for (TimePoint& start_time : start_times_) StartRequest(start_time, nullptr);
    });
  }

  std::vector<Duration> read_latencies;
  std::vector<Duration> write_latencies;

 private:
  static std::string MakeKey(size_t index) { return fmt::format("benchmark/object-{:08}", index); }

  void StartRequest(TimePoint& start_time, std::vector<Duration>* previous_latencies) {
    const TimePoint now = SteadyClock::now();
    if (previous_latencies != nullptr) previous_latencies->push_back(now - start_time);
    start_time = now;
    if (now >= end_time_) return done_->count_down();
    // A log-uniform rank follows Zipf's law with exponent 1.
    const double rank = std::pow(GetKeyCount(), std::uniform_real_distribution<>()(random_));
    std::string key = MakeKey(static_cast<size_t>(rank) - 1);
    if (random_() % 100 < options_.read_percent) {
      client_->Get(std::move(key), {}, [this, &start_time](Result<Object> object) {
        KASKADE_CHECK(GetValueOrExit(std::move(object)).data == payload_);
        StartRequest(start_time, &read_latencies);
      });
    } else {
      client_->Put(std::move(key), payload_, {}, [this, &start_time](Result<Version> version) {
        GetValueOrExit(std::move(version));
        StartRequest(start_time, &write_latencies);
      });
    }
  }

  LoadOptions options_;
  Bytes payload_;
  std::mt19937_64 random_;
  TimePoint end_time_;
  std::latch* done_ = nullptr;
  std::vector<TimePoint> start_times_;
  std::unique_ptr<Client> client_;
};

void RunLoad(const std::string& config_path, const LoadOptions& options) {
  std::latch done(static_cast<ptrdiff_t>(options.client_count * options.concurrency));
  std::vector<std::unique_ptr<LoadDriver>> drivers;
  for (size_t index = 0; index < options.client_count; ++index) {
    drivers.push_back(std::make_unique<LoadDriver>(config_path, options, index));
  }
  drivers.front()->Preload();
  const double start_cpu_us = GetCpuMicroseconds();
  const TimePoint start_time = SteadyClock::now();
  for (const auto& driver : drivers) driver->Start(start_time + options.duration, done);
  done.wait();
  const double seconds = (SteadyClock::now() - start_time) / 1.0s;
  const double cpu_us = GetCpuMicroseconds() - start_cpu_us;
  std::vector<Duration> reads;
  std::vector<Duration> writes;
  for (const auto& driver : drivers) {
    reads.insert(reads.end(), driver->read_latencies.begin(), driver->read_latencies.end());
    writes.insert(writes.end(), driver->write_latencies.begin(), driver->write_latencies.end());
  }
  const auto count = static_cast<double>(reads.size() + writes.size());
  fmt::print("{:.0f} ops/s, {:.0f} MB/s, read p50/p99 {:.2f}/{:.2f} ms, write {:.2f}/{:.2f} ms, {:.2f} us CPU/op\n",
             count / seconds, count * static_cast<double>(options.size) / seconds / 1e6, GetPercentileMs(reads, 50),
             GetPercentileMs(reads, 99), GetPercentileMs(writes, 50), GetPercentileMs(writes, 99), cpu_us / count);
}

// `request` returns the bytes that it read or wrote; they are compared with `payload` outside the timed part.
template <typename Request>
double MeasureMedianMs(const Bytes& payload, Request request) {
  const size_t size = payload.size();
  std::vector<Duration> latencies;
  for (size_t index = 0; index < std::clamp<size_t>((size_t{64} << 20) / (size + 1), 7, 300); ++index) {
    const TimePoint start_time = SteadyClock::now();
    const Bytes data = request(fmt::format("benchmark/size-{}-{}", size, index % 4));
    latencies.push_back(SteadyClock::now() - start_time);
    KASKADE_CHECK(data == payload);
  }
  return GetPercentileMs(latencies, 50);
}

void RunSizes(const std::string& config_path, std::span<const std::string> sizes) {
  const std::unique_ptr<Client> client = GetValueOrExit(Client::Open(config_path));
  kaskade_client* c_client = nullptr;
  KASKADE_CHECK(kaskade_open(config_path.c_str(), &c_client) == KASKADE_OK);
  fmt::print("median ms: {:>9} {:>9} {:>9} {:>9}\n", "C++ put", "C++ get", "C put", "C get");
  for (const std::string& size_text : sizes) {
    const auto size = boost::lexical_cast<size_t>(size_text);
    const Bytes payload = MakePayload(size);
    const double put_ms = MeasureMedianMs(payload, [&](const std::string& key) {
      GetValueOrExit(WaitForCallback<Result<Version>>([&](auto done) { client->Put(key, payload, {}, done); }));
      return payload;
    });
    const double get_ms = MeasureMedianMs(payload, [&](const std::string& key) {
      return GetValueOrExit(WaitForCallback<Result<Object>>([&](auto done) { client->Get(key, {}, done); })).data;
    });
    const double c_put_ms = MeasureMedianMs(payload, [&](const std::string& key) {
      KASKADE_CHECK(kaskade_put(c_client, key.data(), key.size(), payload.data(), size) == KASKADE_OK);
      return payload;
    });
    const double c_get_ms = MeasureMedianMs(payload, [&](const std::string& key) {
      void* data = nullptr;
      size_t data_size = 0;
      KASKADE_CHECK(kaskade_get(c_client, key.data(), key.size(), &data, &data_size) == KASKADE_OK);
      return Bytes(std::shared_ptr<char>(static_cast<char*>(data), kaskade_free), data_size);
    });
    fmt::print("{:>10} {:>9.3f} {:>9.3f} {:>9.3f} {:>9.3f}\n", size, put_ms, get_ms, c_put_ms, c_get_ms);
  }
  kaskade_close(c_client);
}

}  // namespace
}  // namespace kaskade

int main(int argc, char** argv) {
  std::vector<std::string> arguments(argv + std::min(argc, 3), argv + argc);
  const std::string mode = argc >= 3 ? argv[2] : "";
  if (mode == "sizes") {
    if (arguments.empty()) arguments = {"4096", "65536", "1048576", "8388608", "67108864"};
    kaskade::RunSizes(argv[1], arguments);
  } else if (mode == "load") {
    const std::vector<std::string> defaults = {"1", "512", "83", "3", "pair", "4096"};
    while (arguments.size() < defaults.size()) arguments.push_back(defaults[arguments.size()]);
    const auto get_number = [&](size_t index) { return boost::lexical_cast<size_t>(arguments[index]); };
    const auto policy = arguments[4] == "primary" ? kaskade::ReadPolicy::kPrimary : kaskade::ReadPolicy::kPair;
    kaskade::RunLoad(argv[1], {get_number(0), get_number(1), get_number(2), std::chrono::seconds(get_number(3)), policy,
                               get_number(5)});
  } else {
    fmt::print(stderr, "usage: client_benchmark CONFIG load|sizes [ARGUMENT...]; see the top of its source file\n");
    return 1;
  }
  return 0;
}
