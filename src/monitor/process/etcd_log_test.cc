// Runs against a real etcd of three members.

#include "monitor/process/etcd_log.h"

#include <gtest/gtest.h>

#include <csignal>
#include <cstdlib>
#include <random>

#include "base/status.h"
#include "testbed/cluster_layout.h"
#include "testbed/process.h"

namespace kaskade {
namespace {

class EtcdLogTest : public testing::Test {
 protected:
  void SetUp() override {
    // In tmpfs, since a stalled sync of a shared disk would freeze all members at once.
    std::string directory = "/dev/shm/kaskade-etcd-XXXXXX";
    ASSERT_NE(::mkdtemp(directory.data()), nullptr);
    std::random_device random;
    layout_.directory = directory;
    layout_.host = fmt::format("127.{}.{}.{}", 1 + random() % 254, random() % 256, 1 + random() % 254);
    for (uint32_t index = 0; index < kLocalMonitorCount; ++index) {
      const Component member{Component::Kind::kEtcd, index};
      std::filesystem::create_directories(layout_.GetDirectory(member));
      Result<Process> process = Process::Spawn(layout_.BuildArguments(member), layout_.GetDirectory(member));
      ASSERT_TRUE(process.ok()) << process.status().message();
      members_.push_back(*std::move(process));
      cluster_.config.endpoints.push_back("http://" + layout_.GetAddress(member));
    }
    const TimePoint deadline = ReadSystemClock().now + 60s;
    while (!log_.Read(0).ok()) ASSERT_LT(ReadSystemClock().now, deadline);
  }

  void TearDown() override {
    TerminateProcesses(members_, SIGKILL, 10s);
    std::filesystem::remove_all(layout_.directory);
  }

  static StoredEpoch MakeRecord(Epoch epoch, size_t size) {
    std::mt19937 random(epoch + size);
    StoredEpoch record{epoch, std::string(size, '\0')};
    for (char& byte : record.value) byte = static_cast<char>(random());
    return record;
  }

  void AppendRecord(const StoredEpoch& record) {
    const Status status = log_.Append(record.epoch - 1, record);
    ASSERT_TRUE(status.ok()) << status.message();
  }

  void ExpectRecords(Epoch known_epoch, const std::vector<StoredEpoch>& expected) {
    const Result<EpochRange> range = log_.Read(known_epoch);
    ASSERT_TRUE(range.ok()) << range.status().message();
    ASSERT_EQ(range->records.size(), expected.size());
    for (size_t index = 0; index < expected.size(); ++index) {
      EXPECT_EQ(range->records[index].epoch, expected[index].epoch);
      EXPECT_TRUE(range->records[index].value == expected[index].value);
    }
    if (!expected.empty()) {
      EXPECT_EQ(range->head, expected.back().epoch);
    }
  }

  ClusterLayout layout_;
  std::vector<Process> members_;
  EtcdCluster cluster_;
  EtcdLog log_{cluster_, "test", {}};
};

TEST_F(EtcdLogTest, AppendsOnlyAtTheHead) {
  EXPECT_EQ(log_.Append(1, MakeRecord(2, 10)).code(), StatusCode::kConditionFailed);
  AppendRecord(MakeRecord(1, 10));
  AppendRecord(MakeRecord(1, 10));  // As after an attempt that timed out but succeeded.
  EXPECT_EQ(log_.Append(0, MakeRecord(1, 11)).code(), StatusCode::kConditionFailed);
  ExpectRecords(0, {MakeRecord(1, 10)});
  ExpectRecords(1, {});
  EXPECT_EQ(EtcdLog(cluster_, "other", {}).Read(0)->head, 0);
}

TEST_F(EtcdLogTest, RepairLowersTheHeadAndReplacesARecord) {
  for (Epoch epoch = 1; epoch <= 3; ++epoch) AppendRecord(MakeRecord(epoch, 10));
  const StoredEpoch snapshot = MakeRecord(2, 500000);
  ASSERT_TRUE(log_.Append(3, snapshot).ok());
  const Result<EpochRange> range = log_.Read(1);
  EXPECT_EQ(range->head, 2);
  EXPECT_TRUE(range->records.at(0).value == snapshot.value);
  EXPECT_EQ(log_.Append(3, MakeRecord(4, 10)).code(), StatusCode::kConditionFailed);
}

TEST_F(EtcdLogTest, StoresValuesAndHistoriesPastEtcdsLimits) {
  std::vector<StoredEpoch> records;
  for (Epoch epoch = 1; epoch <= 30; ++epoch) {
    AppendRecord(records.emplace_back(MakeRecord(epoch, epoch == 20 ? 2000000 : epoch < 20 ? 256 * 1024 : 0)));
  }
  ExpectRecords(0, records);

  const StoredEpoch snapshot = MakeRecord(25, 1800000);
  ASSERT_TRUE(log_.Compact(snapshot).ok());
  ASSERT_TRUE(log_.Compact(MakeRecord(24, 300000)).ok());  // From a monitor that is behind.
  records.erase(records.begin(), records.begin() + 25);
  ExpectRecords(25, records);
  records.insert(records.begin(), snapshot);
  ExpectRecords(24, records);
}

TEST_F(EtcdLogTest, CompactsOnlyAHistoryThatHasTheEpochOfTheSnapshot) {
  AppendRecord(MakeRecord(1, 10));
  ASSERT_TRUE(log_.Compact(MakeRecord(5, 10)).ok());
  ExpectRecords(0, {MakeRecord(1, 10)});
}

TEST_F(EtcdLogTest, ExchangesSequences) {
  EXPECT_TRUE(log_.ExchangeSequences(0, "")->empty());
  ASSERT_TRUE(log_.ExchangeSequences(0, "a").ok());
  EXPECT_EQ(*log_.ExchangeSequences(2, "b"), (std::vector<std::string>{"a", "b"}));
  EXPECT_EQ(*log_.ExchangeSequences(0, ""), (std::vector<std::string>{"a", "b"}));
}

TEST_F(EtcdLogTest, KeepsSequencesThatTheWriterHasNotSeen) {
  EtcdLog delayed_writer(cluster_, "test", {});
  ASSERT_TRUE(delayed_writer.ExchangeSequences(0, "").ok());
  ASSERT_TRUE(log_.ExchangeSequences(0, "newer").ok());
  EXPECT_EQ(*delayed_writer.ExchangeSequences(0, "older"), std::vector<std::string>{"newer"});
  EXPECT_EQ(*delayed_writer.ExchangeSequences(0, "newest"), std::vector<std::string>{"newest"});
}

TEST_F(EtcdLogTest, CommitsWhileAnyOneMemberIsFrozen) {
  std::vector<StoredEpoch> records;
  for (const Process& member : members_) {
    member.SendSignal(SIGSTOP);
    const TimePoint start_time = ReadSystemClock().now;
    AppendRecord(records.emplace_back(MakeRecord(records.size() + 1, 1000)));
    fmt::print("commit took {} ms\n", ToMicroseconds(ReadSystemClock().now - start_time) / 1000);
    member.SendSignal(SIGCONT);
    ExpectRecords(0, records);
  }
}

}  // namespace
}  // namespace kaskade
