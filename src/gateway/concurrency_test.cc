// Runs requests from several gateways in random interleavings, with failed and delayed writes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <set>

#include "gateway/fake_client.h"
#include "gateway/key_listing.h"
#include "gateway/sweeper.h"

namespace kaskade::gateway {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kSeedCount = 3000;
constexpr std::string_view kOk = "OK";

ObjectName GetName() { return {"bucket", "clip"}; }

// The state of one gateway. Each request yields its result, "OK", or the name of its error.
class TestGateway {
 public:
  explicit TestGateway(FakeClient& client) : storage(client, client), buckets(storage), uploads(storage, buckets, 1) {}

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

  Task<> Delete() {
    const Bucket bucket = co_await buckets.GetCurrent(name_.bucket);
    const WriteCondition condition;
    co_await DeleteObject(storage, bucket, name_.key, condition);
  }

  Task<> WritePart(std::string upload_id, uint32_t number, std::string data) {
    const StoredUpload upload = co_await uploads.GetActive(name_, upload_id);
    StringSource bytes(data);
    const ContentSource source{bytes, data.size()};
    co_await uploads.WritePart(upload, number, source);
  }

  // Uploads the parts "first," and "second".
  Task<std::string> PrepareUpload() {
    const ObjectRecord object;
    std::string upload_id = co_await uploads.Create(name_, object);
    co_await WritePart(upload_id, 1, "first,");
    co_await WritePart(upload_id, 2, "second");
    co_return upload_id;
  }

  Task<std::string> Complete(std::string upload_id, WriteCondition condition = WriteCondition()) {
    const CompletionRequest request{{{1, EncodeHex(ComputeDigest(Algorithm::kMd5, "first,"))},
                                     {2, EncodeHex(ComputeDigest(Algorithm::kMd5, "second"))}},
                                    condition};
    co_return co_await GetOutcome(uploads.Complete(name_, upload_id, request));
  }

  Task<std::string> Abort(std::string upload_id) { return GetOutcome(uploads.Abort(name_, std::move(upload_id))); }

  Task<> Sweep(int pass_count, std::chrono::seconds upload_lifetime = 0s, std::chrono::seconds grace_period = 0s) {
    Sweeper sweeper(storage, {0s, upload_lifetime, grace_period});
    for (int pass = 0; pass < pass_count; ++pass) co_await sweeper.RunPassIfDue();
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

  std::vector<std::string> GetKeys(std::string_view prefix) const {
    std::vector<std::string> keys;
    for (const auto& item : client.objects) {
      if (item.first.starts_with(prefix)) keys.push_back(item.first);
    }
    return keys;
  }

  void ExpectNoMissingPart() {
    for (const std::string& key : GetKeys(kObjectPrefix)) {
      const Object& object = client.objects.at(key);
      const auto record = DecodeRecord<ObjectRecord>(object.info);
      if (record.part_count == 0) continue;
      for (const PartRecord& part : DecodeManifest(object.data)) {
        EXPECT_TRUE(client.objects.contains(GetPartDataKey(record.upload_id, part.data_id)));
      }
    }
  }

  FakeClient client;
  TestGateway first{client};
  TestGateway second{client};
  TestGateway third{client};
};

// Runs `test` for many seeds, half of them with failures, until one fails.
void RunSeeds(const std::function<void(TestCluster&, double failure_rate, uint64_t seed)>& test) {
  for (uint64_t seed = 0; seed < kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster(seed / 2);
    test(cluster, seed % 2 == 0 ? 0 : 0.08, seed / 2);
  }
}

TEST(ConcurrencyTest, BucketDeletionNeverLosesAWriteThatWasAcknowledgedOrRead) {
  std::set<std::string> outcomes;
  RunSeeds([&](TestCluster& cluster, double failure_rate, uint64_t seed) {
    FakeClient& client = cluster.client;
    const bool multipart = seed % 2 == 0;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    client.Run(cluster.third.Get());  // Caches the bucket.
    std::string write;
    std::string deletion;
    std::string read;
    client.failure_rate = failure_rate;
    cluster.Start(multipart ? cluster.first.Complete(upload_id) : cluster.first.Put("first,second"), write);
    cluster.Start(TestGateway::GetOutcome(cluster.second.buckets.Delete("bucket")), deletion);
    client.after_write = [&] {
      if (read != "first,second" && read != "running") cluster.Start(cluster.third.Get(), read = "running");
    };
    client.RunSteps();
    client.after_write = [] {};
    client.failure_rate = 0;
    outcomes.insert(write + " " + deletion);

    if (write == kOk || read == "first,second") {
      EXPECT_NE(deletion, kOk);
      EXPECT_EQ(client.Run(cluster.third.Get()), "first,second");
    }
    if (deletion == kOk) {
      client.Run(cluster.second.buckets.Create("bucket", ""));
      EXPECT_EQ(client.Run(cluster.third.Get()), "NoSuchKey");
      client.Run(cluster.second.Sweep(4));
      EXPECT_THAT(cluster.GetKeys(""), ElementsAre(".s3/b/bucket", kSweepKey));
    }
  });
  EXPECT_THAT(outcomes, testing::IsSupersetOf({"OK BucketNotEmpty", "NoSuchBucket OK", "InternalError OK"}));
}

TEST(ConcurrencyTest, GatewayWithStaleCacheUsesTheRecreatedBucket) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  EXPECT_EQ(client.Run(cluster.first.Get()), "NoSuchKey");
  EXPECT_EQ(client.Run(cluster.third.Get()), "NoSuchKey");
  client.Run(cluster.second.buckets.Delete("bucket"));
  client.Run(cluster.second.buckets.Create("bucket", ""));
  EXPECT_EQ(client.Run(cluster.first.Put("new")), kOk);
  EXPECT_EQ(client.Run(cluster.third.Get()), "new");
  EXPECT_EQ(cluster.GetKeys(kObjectPrefix).size(), 1);
}

TEST(ConcurrencyTest, CompletionIsAtomicAgainstAbortNewPartsAndTheSweeper) {
  std::set<std::string> outcomes;
  RunSeeds([&](TestCluster& cluster, double failure_rate, uint64_t seed) {
    FakeClient& client = cluster.client;
    client.max_page_size = 1 + seed % 7;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    client.after_write = [&] { cluster.ExpectNoMissingPart(); };
    std::array<std::string, 5> results;
    auto& [completion, second_completion, abort, part, sweep] = results;
    client.failure_rate = failure_rate;
    cluster.Start(cluster.first.Complete(upload_id), completion);
    cluster.Start(cluster.second.Complete(upload_id), second_completion);
    if (seed % 2 == 0) cluster.Start(cluster.third.Abort(upload_id), abort);
    cluster.Start(TestGateway::GetOutcome(cluster.third.WritePart(upload_id, 2, seed % 3 == 0 ? "other" : "second")),
                  part);
    cluster.Start(TestGateway::GetOutcome(cluster.third.Sweep(3, 1h)), sweep);
    client.RunSteps();
    client.failure_rate = 0;
    client.Run(cluster.first.Sweep(4));
    outcomes.insert(completion + " " + abort);

    const std::string read = client.Run(cluster.third.Get());
    const bool may_be_applied = completion == "InternalError" || second_completion == "InternalError";
    if (completion == kOk || second_completion == kOk) {
      EXPECT_EQ(read, "first,second");
    } else if (!may_be_applied) {
      EXPECT_EQ(read, "NoSuchKey");
    }
    EXPECT_TRUE(abort != kOk || read == "NoSuchKey");
    EXPECT_THAT(read, AnyOf("first,second", "NoSuchKey"));
    // Only the upload's record and the two parts remain.
    EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), read == "NoSuchKey" ? 0 : 3);
    EXPECT_THAT(cluster.GetKeys(kUploadIndexPrefix), IsEmpty());
    if (failure_rate == 0 && read == "NoSuchKey") {
      EXPECT_THAT(cluster.GetKeys(kObjectPrefix), IsEmpty());
    }
  });
  EXPECT_THAT(outcomes, testing::IsSupersetOf({"OK NoSuchUpload", "NoSuchUpload OK", "InvalidPart ", "OK "}));
}

TEST(ConcurrencyTest, DelayedCompletionAppliesOnceAndNeverRefersToReclaimedParts) {
  RunSeeds([&](TestCluster& cluster, double failure_rate, uint64_t /*seed*/) {
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    std::set<Version> published_versions;
    client.after_write = [&] {
      cluster.ExpectNoMissingPart();
      for (const std::string& key : cluster.GetKeys(kObjectPrefix)) {
        const StoredObject object = StoredObject::Decode(client.objects.at(key).info);
        if (!object.record.placeholder) published_versions.insert(object.version);
      }
    };
    const auto delete_and_reclaim = [&]() -> Task<> {
      for (int round = 0; round < 4; ++round) {
        co_await cluster.second.Delete();
        co_await cluster.second.Sweep(1, round < 2 ? 1h : 0h);
      }
    };
    const auto delete_repeatedly = [&]() -> Task<> {
      for (int round = 0; round < 8; ++round) co_await cluster.third.Delete();
    };
    std::string completion;
    std::string reclamation;
    std::string deletion;
    client.failure_rate = 2 * failure_rate;
    cluster.Start(cluster.first.Complete(upload_id), completion);
    cluster.Start(TestGateway::GetOutcome(delete_and_reclaim()), reclamation);
    cluster.Start(TestGateway::GetOutcome(delete_repeatedly()), deletion);
    client.RunSteps();
    client.failure_rate = 0;
    client.Run(delete_and_reclaim());
    client.Run(cluster.second.Sweep(2));
    EXPECT_LE(published_versions.size(), 1);
    EXPECT_THAT(cluster.GetKeys(""), ElementsAre(".s3/b/bucket", kSweepKey));
  });
}

TEST(ConcurrencyTest, HelperChangesTheUploadBeforeItWritesTheObject) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  const std::string upload_id = client.Run(cluster.first.PrepareUpload());
  std::optional<Version> started_version;
  client.after_write = [&] {
    const ObjectInfo& info = client.objects.at(GetUploadKey(upload_id)).info;
    if (started_version || DecodeRecord<UploadRecord>(info).phase != UploadPhase::kCompleting) return;
    started_version = info.version;
    client.objects.erase(cluster.GetKeys(kObjectPrefix).at(0));  // The first gateway's write can no longer apply.
    client.failure_rate = 1;
  };
  ASSERT_EQ(client.Run(cluster.first.Complete(upload_id)), "InternalError");
  client.failure_rate = 0;
  std::vector<Version> versions;
  client.after_write = [&] { versions.push_back(client.objects.at(GetUploadKey(upload_id)).info.version); };
  client.Run(cluster.second.uploads.ResumeCompletion(client.Run(cluster.second.uploads.Find(upload_id)).value()));
  EXPECT_GT(versions.at(0), started_version);
  EXPECT_EQ(client.Run(cluster.third.Complete(upload_id)), kOk);
}

TEST(ConcurrencyTest, ExactlyOneOfSeveralConditionalWritesSucceeds) {
  std::set<std::string> winners;
  RunSeeds([&](TestCluster& cluster, double failure_rate, uint64_t seed) {
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    WriteCondition condition{.if_none_match = "*"};
    if (seed % 2 == 0) {
      client.Run(cluster.first.Put("old"));
      condition = {.if_match = EncodeHex(ComputeDigest(Algorithm::kMd5, "old"))};
    }
    std::map<std::string, std::string> results;
    client.failure_rate = failure_rate;
    cluster.Start(cluster.first.Complete(upload_id, condition), results["first,second"]);
    cluster.Start(cluster.second.Put("a", condition), results["a"]);
    cluster.Start(cluster.third.Put("b", condition), results["b"]);
    client.RunSteps();
    client.failure_rate = 0;
    client.Run(cluster.first.Sweep(2));
    const std::string winner = client.Run(cluster.first.Get());
    winners.insert(winner);
    EXPECT_TRUE(failure_rate > 0 || results.contains(winner));
    for (const auto& [data, result] : results) {
      if (data == winner) {
        EXPECT_THAT(result, AnyOf(kOk, "InternalError"));
      } else {
        EXPECT_NE(result, kOk);
      }
    }
  });
  EXPECT_THAT(winners, testing::IsSupersetOf({"first,second", "a", "b"}));
}

TEST(SweeperTest, KeepsThePartsOfAReplacedObjectForTheGracePeriod) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  ASSERT_EQ(client.Run(cluster.first.Complete(client.Run(cluster.first.PrepareUpload()))), kOk);
  const auto reader = client.Run(ObjectReader::Open(cluster.first.storage, cluster.first.buckets, GetName(), {}));
  ASSERT_TRUE(client.Run(reader->SelectRange({4, 8})));
  client.Run(cluster.second.Put("new"));
  client.Run(cluster.second.Sweep(3, 0s, 1h));
  EXPECT_EQ(client.Run(reader->Read()), "t,");
  EXPECT_EQ(client.Run(reader->Read()), "sec");
  client.Run(cluster.second.Sweep(1));
  EXPECT_THAT(cluster.GetKeys(kUploadPrefix), IsEmpty());
  EXPECT_EQ(client.Run(cluster.first.Get()), "new");
}

TEST(SweeperTest, KeepsThePartsOfAnObjectWhoseUploadRecordWasLostOrRolledBack) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  const std::string upload_id = client.Run(cluster.first.PrepareUpload());
  const Object open_record = client.objects.at(GetUploadKey(upload_id));
  ASSERT_EQ(client.Run(cluster.first.Complete(upload_id)), kOk);
  client.objects[GetUploadKey(upload_id)] = open_record;
  client.Run(cluster.second.Sweep(3));
  EXPECT_FALSE(client.objects.contains(GetUploadKey(upload_id)));
  EXPECT_EQ(client.Run(cluster.first.Get()), "first,second");
}

TEST(SweeperTest, DeletesThePlaceholderOfACompletionThatCrashesAfterAnAbort) {
  size_t leftover_count = 0;
  RunSeeds([&](TestCluster& cluster, double failure_rate, uint64_t /*seed*/) {
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    std::string completion;
    std::string abort;
    // A gateway whose requests all fail does no more than one that has crashed.
    client.after_write = [&] {
      if (abort == kOk && !cluster.GetKeys(kObjectPrefix).empty()) client.failure_rate = 1;
    };
    client.failure_rate = failure_rate;
    cluster.Start(cluster.first.Complete(upload_id), completion);
    cluster.Start(cluster.second.Abort(upload_id), abort);
    client.RunSteps();
    client.after_write = [] {};
    client.failure_rate = 0;
    if (abort != kOk) return;
    leftover_count += cluster.GetKeys(kObjectPrefix).size();
    client.Run(cluster.third.Sweep(3));
    EXPECT_THAT(cluster.GetKeys(""), ElementsAre(".s3/b/bucket", kSweepKey));
  });
  EXPECT_GT(leftover_count, 0);
}

TEST(SweeperTest, KeepsAnUploadUntilItsLifetimeEnds) {
  TestCluster cluster;
  cluster.client.Run(cluster.first.PrepareUpload());
  cluster.client.Run(cluster.second.Sweep(2, 1h));
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 5);
  cluster.client.Run(cluster.second.Sweep(1));
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 1);
  cluster.client.Run(cluster.second.Sweep(1));
  EXPECT_THAT(cluster.GetKeys(""), ElementsAre(".s3/b/bucket", kSweepKey));
}

TEST(RequestCostTest, WritesAndCompletionsListNothingAndShareBucketReads) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  EXPECT_EQ(client.Run(cluster.first.Complete(client.Run(cluster.first.PrepareUpload()))), kOk);
  EXPECT_EQ(client.Run(cluster.first.Get({5, 3})), ",se");
  client.read_count = 0;
  std::vector<std::string> results(1000);
  for (std::string& result : results) cluster.Start(cluster.first.Put("data"), result);
  client.RunSteps();
  EXPECT_THAT(results, testing::Each(kOk));
  EXPECT_LT(client.read_count, 100);
  EXPECT_EQ(client.list_count, 0);
}

TEST(KeyListingTest, PagesMatchAReferenceModel) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_text = [&](size_t max_size) {
      std::string text(random() % (max_size + 1), ' ');
      for (char& character : text) character = "ab/\0"[random() % 4];
      return text;
    };
    FakeClient client(seed);
    client.max_page_size = 1 + random() % 20;
    Storage storage(client, client);
    KeyQuery query{"p/", 0, draw_text(1), draw_text(2), draw_text(3), "", 1 + random() % 6};
    std::set<std::string> expected;
    for (int count = 0; count < 60; ++count) {
      const std::string key = "a" + draw_text(5);
      client.objects["p/" + key].info.key = "p/" + key;
      const size_t position = query.delimiter.empty() ? key.npos : key.find(query.delimiter, query.prefix.size());
      const std::string entry = position == key.npos ? key : key.substr(0, position + query.delimiter.size());
      if (key.starts_with(query.prefix) && entry > query.marker) expected.insert(entry);
    }
    std::vector<std::string> listed;
    for (bool truncated = true; truncated;) {
      const KeyPage page = client.Run(ListKeys(storage, query));
      ASSERT_LE(page.entries.size(), query.max_count);
      for (const KeyEntry& entry : page.entries) listed.push_back(query.marker = entry.key);
      truncated = page.truncated;
    }
    ASSERT_THAT(listed, testing::ElementsAreArray(expected)) << "seed " << seed;
  }
}

TEST(KeyListingTest, SkipsTheKeysUnderACommonPrefix) {
  FakeClient client;
  Storage storage(client, client);
  for (int index = 0; index < 30'000; ++index) {
    const std::string key = fmt::format("{}/{}", index % 3, index);
    client.objects[key].info.key = key;
  }
  EXPECT_EQ(client.Run(ListKeys(storage, {.delimiter = "/", .max_count = 1000})).entries.size(), 3);
  EXPECT_EQ(client.list_count, 4);
}

}  // namespace
}  // namespace kaskade::gateway
