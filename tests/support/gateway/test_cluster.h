#pragma once

// Gateways on a FakeClient, for tests.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "gateway/buckets/bucket_sweeper.h"
#include "gateway/legacy/conversion_pass.h"
#include "gateway/legacy/legacy_layout.h"
#include "gateway/lifecycle/delayed_cursors.h"
#include "gateway/lifecycle/leftover_rules.h"
#include "gateway/multipart/garbage_collector.h"
#include "gateway/multipart/multipart.h"
#include "support/gateway/fake_client.h"

namespace kaskade::gateway {

inline constexpr uint64_t kSeedCount = 3000;
inline constexpr std::string_view kOk = "OK";

inline ObjectName GetName() { return {"bucket", "clip"}; }

// The background jobs of one gateway.
struct TestJobs {
  static constexpr Duration kCursorInterval = 10s;

  TestJobs(Storage& storage, FeedSource& feed, const SweepOptions& options)
      : rules(AddLeftoverRules({MakeUploadRules(storage, options.reader_grace_period, options.upload_lifetime)},
                               storage, feed, options)),
        sweeper(storage, options),
        conversion(storage, options.reader_grace_period),
        cursors(storage, feed, {.interval = kCursorInterval, .range_count = 1}, [this] { return LoadRules(); }) {}

  Task<DelayedRules> LoadRules() const { co_return rules; }

  DelayedRules rules;
  BucketSweeper sweeper;
  legacy::ConversionPass conversion;
  DelayedCursors cursors;
};

// The state of one gateway. Each request yields its result, "OK", or the name of its error.
class TestGateway {
 public:
  explicit TestGateway(FakeClient& client)
      : storage(client, client), buckets(storage), uploads(storage, buckets, 1), feed_(client) {}

  Task<std::string> Put(std::string data, WriteCondition condition = WriteCondition()) {
    StringSource bytes(data);
    const ContentSource source{bytes, data.size()};
    const std::vector<Field> headers;
    co_return co_await GetOutcome(WriteObject(storage, buckets, name_, source, headers, condition));
  }

  Task<std::string> Get(ByteRange range = ByteRange()) {
    try {
      while (true) {
        const auto reader = co_await ObjectReader::Open(storage, buckets, name_, range);
        const ByteRange clipped{range.offset, std::min(range.length, reader->GetObject().record.content.size)};
        const bool selected = co_await reader->SelectRange(clipped);
        if (!selected) continue;
        for (std::string data;;) {
          const std::string_view chunk = co_await reader->Read();
          if (chunk.empty()) co_return data;
          data += chunk;
        }
      }
    } catch (const S3Error& error) {
      co_return std::string(error.code().name);
    }
  }

  Task<> Delete(WriteCondition condition = WriteCondition()) {
    co_await DeleteObject(storage, buckets, name_, condition);
  }

  Task<> WritePart(std::string upload_id, uint32_t number, std::string data) {
    StringSource bytes(data);
    const ContentSource source{bytes, data.size()};
    const MultipartStore::SourceFunction open_source = [&](const OpenUpload& /*upload*/) -> Task<ContentSource> {
      co_return source;
    };
    co_await uploads.WritePart(name_, upload_id, number, open_source);
  }

  // Uploads the parts "first," and "second".
  Task<std::string> PrepareUpload() {
    const ObjectRecord object;
    std::string upload_id = co_await uploads.Create(name_, object);
    co_await WritePart(upload_id, 1, "first,");
    co_await WritePart(upload_id, 2, "second");
    co_return upload_id;
  }

  static CompletionRequest MakeCompletion(WriteCondition condition = WriteCondition()) {
    return {{{1, EncodeHex(ComputeDigest(Algorithm::kMd5, "first,"))},
             {2, EncodeHex(ComputeDigest(Algorithm::kMd5, "second"))}},
            std::move(condition)};
  }

  Task<std::string> Complete(std::string upload_id, WriteCondition condition = WriteCondition()) {
    const CompletionRequest request = MakeCompletion(std::move(condition));
    co_return co_await GetOutcome(uploads.Complete(name_, upload_id, request));
  }

  Task<std::string> Abort(std::string upload_id) { return GetOutcome(uploads.Abort(name_, std::move(upload_id))); }

  Task<> Sweep(int pass_count, std::chrono::seconds upload_lifetime = 0s, std::chrono::seconds grace_period = 0s) {
    TestJobs& jobs = jobs_.emplace_back(storage, feed_, SweepOptions{0s, upload_lifetime, grace_period});
    for (int pass = 0; pass < pass_count; ++pass) {
      co_await GetOutcome(jobs.sweeper.RunPassIfDue());
      co_await GetOutcome(jobs.conversion.RunIfDue());
      // A gateway takes its first turn once it has seen the state unchanged for the interval.
      co_await jobs.cursors.RunPassIfDue();
      for (bool has_backlog = true; has_backlog;) {
        co_await storage.SleepUntil(storage.GetExecutor().ReadClock().now + TestJobs::kCursorInterval);
        has_backlog = co_await jobs.cursors.RunPassIfDue();
      }
    }
  }

  template <typename T>
  static Task<std::string> GetOutcome(Task<T> task) {
    try {
      co_await task;
      co_return std::string(kOk);
    } catch (const S3Error& error) {
      co_return std::string(error.code().name);
    }
  }

  Storage storage;
  BucketCatalog buckets;
  MultipartStore uploads;

 private:
  const ObjectName name_ = GetName();
  FeedSource& feed_;
  std::deque<TestJobs> jobs_;
};

// Three gateways on a cluster with one empty bucket.
struct TestCluster {
  explicit TestCluster(uint64_t seed = 0) : client(seed) {
    spdlog::set_level(spdlog::level::err);
    client.Run(first.buckets.Create("bucket", ""));
  }

  void Start(Task<std::string> task, std::string& result) {
    const auto run = [](Task<std::string> task, std::string& result) -> Task<> { result = co_await task; };
    StartDetached(run(std::move(task), result));
  }

  // Each returns the ID of an upload through the first gateway.
  std::string PrepareUpload() { return client.Run(first.PrepareUpload()); }
  std::string CompleteUpload() {
    std::string upload_id = PrepareUpload();
    EXPECT_EQ(client.Run(first.Complete(upload_id)), kOk);
    return upload_id;
  }

  std::vector<std::string> GetKeys(std::string_view prefix) const {
    std::vector<std::string> keys;
    for (const auto& item : client.objects) {
      if (item.first.starts_with(prefix)) keys.push_back(item.first);
    }
    return keys;
  }

  // Returns the keys of objects and uploads, without the results of completions.
  std::vector<std::string> GetDataKeys() const {
    std::vector<std::string> keys;
    for (const std::string_view prefix :
         {legacy::kUploadPrefix, kPartDataPrefix, kObjectPrefix, legacy::kUploadIndexPrefix, kPartRecordPrefix,
          kGarbagePrefix, kOpenUploadPrefix}) {
      std::ranges::copy(GetKeys(prefix), std::back_inserter(keys));
    }
    return keys;
  }

  // Runs `task`, and fails every request once `is_reached` has held after a write, like a crash of its gateway.
  std::string RunUntilCrash(Task<std::string> task, const std::function<bool()>& is_reached) {
    client.after_write = [&] {
      if (is_reached()) client.failure_rate = 1;
    };
    client.applies_failed_writes = false;
    std::string result = client.Run(std::move(task));
    client.after_write = [] {};
    client.applies_failed_writes = true;
    client.failure_rate = 0;
    return result;
  }

  void ExpectNoMissingPart() {
    for (const std::string& key : GetKeys(kObjectPrefix)) {
      const Object& object = client.objects.at(key);
      const auto record = DecodeRecord<ObjectRecord>(object.info);
      if (record.part_count == 0) continue;
      for (const PartRecord& part : DecodeManifest(object.data)) {
        EXPECT_TRUE(client.objects.contains(GetPartDataKey(ParseObjectKey(key).first, record.upload_id, part.data_id)));
      }
    }
  }

  FakeClient client;
  TestGateway first{client};
  TestGateway second{client};
  TestGateway third{client};
};

// Runs `test` for many seeds, half of them with failures, until one fails.
inline void RunSeeds(const std::function<void(TestCluster&, double failure_rate, uint64_t seed)>& test) {
  for (uint64_t seed = 0; seed < kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster(seed / 2);
    test(cluster, seed % 2 == 0 ? 0 : 0.08, seed / 2);
  }
}

}  // namespace kaskade::gateway
