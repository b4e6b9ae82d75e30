// Runs requests from several gateways in random interleavings, with failed and delayed writes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "gateway/buckets/key_listing.h"
#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

using testing::AnyOf;
using testing::IsEmpty;

UploadKeys GetUploadKeys(TestCluster& cluster, std::string upload_id) {
  return UploadKeys::Make(cluster.client.Run(cluster.first.buckets.GetCurrent("bucket")), "clip", std::move(upload_id));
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
      EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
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
    cluster.Start(TestGateway::GetOutcome(cluster.third.Sweep(3, 1h, 10s)), sweep);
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
    // Only the object, the two parts and their records remain.
    EXPECT_EQ(cluster.GetDataKeys().size(), read == "NoSuchKey" ? 0 : 5);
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
        published_versions.insert(client.objects.at(key).info.version);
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
    EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
  });
}

bool HasObject(const TestCluster& cluster) { return !cluster.GetKeys(kObjectPrefix).empty(); }

TEST(ConcurrencyTest, InterruptedCompletionIsNeitherRepeatedNorAborted) {
  for (const bool is_read : {false, true}) {
    TestCluster cluster;
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    cluster.RunUntilCrash(cluster.first.Complete(upload_id), [&] { return HasObject(cluster); });
    EXPECT_TRUE(!is_read || client.Run(cluster.second.Get()) == "first,second");
    client.Run(cluster.second.Put("newer"));
    EXPECT_EQ(client.Run(cluster.third.Abort(upload_id)), "NoSuchUpload");
    EXPECT_EQ(client.Run(cluster.third.Complete(upload_id)), kOk);
    client.Run(cluster.third.Sweep(2, 1h, 1h));
    EXPECT_EQ(client.Run(cluster.third.Complete(upload_id)), kOk);
    EXPECT_EQ(client.Run(cluster.third.Get()), "newer");
  }
}

TEST(ConcurrencyTest, ExactlyOneOfCompletionAndAbortSucceedsDespitePuts) {
  RunSeeds([&](TestCluster& cluster, double failure_rate, uint64_t /*seed*/) {
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    std::array<std::string, 3> results;
    auto& [completion, abort, put] = results;
    client.failure_rate = failure_rate;
    bool started = false;
    client.after_write = [&] {
      if (!HasObject(cluster) || std::exchange(started, true)) return;
      cluster.Start(cluster.second.Put("newer"), results[2]);
      cluster.Start(cluster.third.Abort(upload_id), results[1]);
    };
    cluster.Start(cluster.first.Complete(upload_id), completion);
    client.RunSteps();
    EXPECT_FALSE(completion == kOk && abort == kOk);
    EXPECT_TRUE(failure_rate > 0 || completion == kOk || abort == kOk) << completion << " " << abort;
  });
}

TEST(ConcurrencyTest, CompletionNeverUsesAPartWhoseReplacementSucceededOrWasListed) {
  size_t refusal_count = 0;
  RunSeeds([&](TestCluster& cluster, double failure_rate, uint64_t /*seed*/) {
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    std::string completion;
    std::string part;
    client.failure_rate = failure_rate;
    cluster.Start(cluster.first.Complete(upload_id), completion);
    cluster.Start(TestGateway::GetOutcome(cluster.second.WritePart(upload_id, 2, "other")), part);
    client.RunSteps();
    if (completion != kOk) return;
    EXPECT_NE(part, kOk);
    refusal_count += static_cast<size_t>(part == "NoSuchUpload");
    const auto listed =
        DecodeRecord<PartRecord>(client.objects.at(GetUploadKeys(cluster, upload_id).GetPartKey(2)).info);
    EXPECT_EQ(listed.content.md5, ComputeDigest(Algorithm::kMd5, "second"));
  });
  EXPECT_GT(refusal_count, 0);
}

TEST(ConcurrencyTest, ListingOfPartsBesideAnAbortIsWholeOrFails) {
  std::set<std::string> outcomes;
  RunSeeds([&](TestCluster& cluster, double /*failure_rate*/, uint64_t /*seed*/) {
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    const OpenUpload upload = client.Run(cluster.first.uploads.GetOpen(GetName(), upload_id));
    const auto list_parts = [&]() -> Task<> {
      const ListPage page = co_await cluster.first.uploads.ListParts(upload, 0, 10);
      EXPECT_EQ(page.objects.size(), 2);
    };
    std::string abort;
    cluster.Start(cluster.second.Abort(upload_id), abort);
    outcomes.insert(client.Run(TestGateway::GetOutcome(list_parts())));
  });
  EXPECT_THAT(outcomes, testing::ElementsAre("NoSuchUpload", kOk));
}

TEST(ConcurrencyTest, ContinuousPutsDoNotStarveACompletion) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    TestCluster cluster(seed);
    const std::string upload_id = cluster.client.Run(cluster.first.PrepareUpload());
    std::string completion;
    const auto put_repeatedly = [&]() -> Task<> {
      while (completion.empty()) co_await cluster.second.Put("data");
    };
    for (int index = 0; index < 32; ++index) StartDetached(put_repeatedly());
    cluster.Start(cluster.first.Complete(upload_id), completion);
    cluster.client.RunSteps();
    ASSERT_EQ(completion, kOk);
    EXPECT_EQ(cluster.client.Run(cluster.third.Abort(upload_id)), "NoSuchUpload");
    cluster.client.Run(cluster.third.Sweep(3));
    cluster.ExpectNoMissingPart();
  }
}

TEST(ConcurrencyTest, ConditionalPutDoesNotSupersedeACompletion) {
  RunSeeds([&](TestCluster& cluster, double /*failure_rate*/, uint64_t /*seed*/) {
    const std::string upload_id = cluster.client.Run(cluster.first.PrepareUpload());
    cluster.client.Run(cluster.first.Put("0"));
    const auto increment_repeatedly = [&]() -> Task<> {
      for (int value = 0; value < 4; ++value) {
        WriteCondition condition;
        condition.if_match = EncodeHex(ComputeDigest(Algorithm::kMd5, std::to_string(value)));
        co_await cluster.second.Put(std::to_string(value + 1), condition);
      }
    };
    StartDetached(increment_repeatedly());
    EXPECT_EQ(cluster.client.Run(cluster.first.Complete(upload_id)), kOk);
    EXPECT_EQ(cluster.client.Run(cluster.third.Get()), "first,second");
  });
}

TEST(ConcurrencyTest, PartThatACompletionUsedIsNeverRefused) {
  size_t use_count = 0;
  RunSeeds([&](TestCluster& cluster, double /*failure_rate*/, uint64_t /*seed*/) {
    FakeClient& client = cluster.client;
    const ObjectRecord object;
    const std::string upload_id = client.Run(cluster.first.uploads.Create(GetName(), object));
    client.Run(cluster.first.WritePart(upload_id, 1, "first,"));
    std::string part;
    std::string completion;
    const auto complete_and_reclaim = [&]() -> Task<std::string> {
      std::string result = "InvalidPart";
      while (result == "InvalidPart") result = co_await cluster.second.Complete(upload_id);
      co_await cluster.second.Delete();
      co_await cluster.second.Sweep(1);
      co_return result;
    };
    cluster.Start(TestGateway::GetOutcome(cluster.first.WritePart(upload_id, 2, "second")), part);
    cluster.Start(complete_and_reclaim(), completion);
    client.RunSteps();
    use_count += static_cast<size_t>(completion == kOk);
    EXPECT_EQ(part, kOk);
  });
  EXPECT_EQ(use_count, kSeedCount);
}

TEST(ConcurrencyTest, CompletionThatRevealedANewPartIsNotContradicted) {
  RunSeeds([&](TestCluster& cluster, double /*failure_rate*/, uint64_t /*seed*/) {
    const std::string upload_id = cluster.client.Run(cluster.first.PrepareUpload());
    std::array<std::string, 3> results;
    cluster.Start(cluster.first.Complete(upload_id), results[0]);
    cluster.Start(cluster.second.Complete(upload_id), results[1]);
    cluster.Start(TestGateway::GetOutcome(cluster.third.WritePart(upload_id, 2, "other")), results[2]);
    cluster.client.RunSteps();
    EXPECT_EQ(results[0], results[1]);
  });
}

TEST(ConcurrencyTest, CompletionRefusesAPartWhoseBytesWereLost) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.Run(cluster.first.Put("intact"));
  const std::string upload_id = client.Run(cluster.first.PrepareUpload());
  client.LoseKey(cluster.GetKeys(kPartDataPrefix).at(0));
  EXPECT_EQ(client.Run(cluster.first.Complete(upload_id)), "InvalidPart");
  EXPECT_EQ(client.Run(cluster.first.Get()), "intact");
}

TEST(ConcurrencyTest, NoAnswerRevealsAnObjectOfADeletedBucket) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  const Bucket bucket = client.Run(cluster.first.buckets.GetCurrent("bucket"));
  client.Run(cluster.third.Put("seen"));
  EXPECT_EQ(client.Run(cluster.third.Get()), "seen");
  const Metadata metadata = client.objects.at(bucket.GetObjectKey("clip")).info.metadata;
  client.Run(cluster.second.Delete());
  client.Run(cluster.second.buckets.Delete("bucket"));
  client.Run(cluster.second.buckets.Create("bucket", ""));
  // The delayed write of a put whose gateway has died.
  const std::string native_key = bucket.GetObjectKey("clip");
  const Batch batch{{BucketFences::RequireAtMost("bucket", GetKeyHash(native_key), bucket.known_fence.value)}};
  EXPECT_FALSE(client.Run(cluster.first.storage.PutBatch(native_key, Bytes::Copy("late"), metadata, batch)).version);
  client.Run(cluster.second.Put("acknowledged"));
  client.start_unix_us += ToMicroseconds(24h);
  EXPECT_EQ(client.Run(cluster.third.Get()), "acknowledged");
  const WriteCondition condition{.if_match = "other"};
  EXPECT_EQ(client.Run(TestGateway::GetOutcome(cluster.first.Delete(condition))), "PreconditionFailed");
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

TEST(RequestCostTest, WritesAndUploadsListOneGroupAtMostAndShareBucketReads) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.list_count = 0;  // A creation before the first sweep lists the buckets.
  EXPECT_EQ(client.Run(cluster.first.Complete(client.Run(cluster.first.PrepareUpload()))), kOk);
  EXPECT_EQ(client.Run(cluster.first.Get({5, 3})), ",se");
  const OpenUpload upload =
      client.Run(cluster.first.uploads.GetOpen(GetName(), client.Run(cluster.first.PrepareUpload())));
  EXPECT_EQ(client.Run(cluster.first.uploads.ListParts(upload, 0, 10)).objects.size(), 2);
  EXPECT_EQ(client.Run(cluster.first.Abort(upload.keys.id)), kOk);
  client.read_counts.clear();
  std::vector<std::string> results(1000);
  for (std::string& result : results) cluster.Start(cluster.first.Put("data"), result);
  client.RunSteps();
  EXPECT_THAT(results, testing::Each(kOk));
  uint64_t read_count = 0;
  for (const auto& item : client.read_counts) read_count += item.second;
  EXPECT_LT(read_count, 100);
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
    KeyQuery query{"p/", draw_text(1), draw_text(2), draw_text(3), 1 + random() % 6};
    query.is_hidden = [&](const ObjectInfo& info) { return seed % 2 == 0 && info.key.ends_with('a'); };
    std::set<std::string> expected;
    for (int count = 0; count < 60; ++count) {
      const std::string key = "a" + draw_text(5);
      client.objects["p/" + key].info.key = "p/" + key;
      if (query.is_hidden(client.objects["p/" + key].info)) continue;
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

TEST(KeyListingTest, UploadsAreInTheOrderOfKeysAndThenIds) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_text = [&](size_t min_size, size_t max_size) {
      std::string text;
      for (size_t size = min_size + random() % (max_size - min_size + 1); size > 0; --size)
        text += "5z/\0"[random() % 4];
      return text;
    };
    FakeClient client(seed);
    client.max_page_size = seed % 2 == 0 ? 1 : 1 + random() % 20;
    Storage storage(client, client);
    const BucketIdentity bucket{"bucket", "id"};
    KeyQuery query{bucket.GetKeyPrefix(kOpenUploadPrefix), draw_text(0, 2), draw_text(0, 2), draw_text(0, 3),
                   1 + random() % (seed % 3 == 0 ? 200 : 6)};
    std::set<std::pair<std::string, std::string>> expected;
    for (int count = 0; count < 150; ++count) {
      const std::string key = draw_text(1, 4);
      const std::string id = client.GenerateRandomHex(kUploadIdSize / 2);
      const std::string native_key = UploadKeys::Make(bucket, key, id).GetOpenKey(key);
      client.objects[native_key].info.key = native_key;
      const CommonPrefixRule rule{query.prefix, query.delimiter};
      if (!key.starts_with(query.prefix) || rule.GetEntryName(key) <= query.marker) continue;
      expected.emplace(rule.GetEntryName(key), rule.FindCommonPrefix(key).empty() ? id : "");
    }
    std::vector<std::pair<std::string, std::string>> listed;
    for (KeyPage page{.truncated = true}; page.truncated;) {
      page = client.Run(ListOpenUploads(storage, query, listed.empty() ? "" : listed.back().second));
      ASSERT_LE(page.entries.size(), query.max_count);
      ASSERT_FALSE(page.truncated && page.entries.empty());
      for (const KeyEntry& entry : page.entries) {
        listed.emplace_back(query.marker = entry.key, entry.info ? UploadKeys::Parse(entry.info->key).id : "");
      }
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
  EXPECT_EQ(client.list_count, 1);
}

}  // namespace
}  // namespace kaskade::gateway
