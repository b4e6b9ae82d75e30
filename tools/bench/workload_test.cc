#include "bench/workload.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/file.h"

namespace kaskade {
namespace {

using nlohmann::json;

Result<Workload> ParsePatched(const char* patch) {
  json workload = json::parse(R"({"load": {"duration_s": 100, "ops_per_s": 10, "mix": {"get": 1}}})");
  workload.merge_patch(json::parse(patch));
  return ParseWorkload(workload.dump());
}

TEST(WorkloadTest, ExpandsRepeatsAndKeepsFileOrderAtEqualTimes) {
  const Result<Workload> workload = ParsePatched(R"({"faults": [
      {"at_s": 0.1, "action": "kill", "target": "node:1", "repeat": {"every_s": 0.1, "count": 3}},
      {"at_s": 0.3, "action": "wipe", "target": "node:1"},
      {"at_s": 0.15, "action": "isolate", "target": "monitor:leader", "direction": "out"}]})");
  ASSERT_TRUE(workload.ok());
  std::vector<std::string_view> actions;
  for (const ScheduledFault& scheduled : workload->faults) actions.push_back(GetActionName(scheduled.fault.action));
  EXPECT_THAT(actions, testing::ElementsAre("kill", "isolate", "kill", "kill", "wipe"));
  EXPECT_FALSE(workload->faults[1].fault.incoming);
  EXPECT_TRUE(workload->faults[1].fault.outgoing);
}

TEST(WorkloadTest, PhasesReplaceTheRate) {
  const auto workload = ParsePatched(R"({"load": {"phases": [{"at_s": 5, "duration_s": 2, "ops_per_s": 70}]}})");
  ASSERT_TRUE(workload.ok());
  EXPECT_EQ(workload->load.GetRate(4.9), 10);
  EXPECT_EQ(workload->load.GetRate(5), 70);
  EXPECT_EQ(workload->load.GetRate(7), 10);
}

TEST(WorkloadTest, ErrorNamesTheField) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"fault": []})", "unknown field fault;"},
      {R"({"cluster": {"node": 3}})", "unknown field cluster.node;"},
      {R"({"cluster": {"nodes": 3.5}})", "cluster.nodes is 3.5"},
      {R"({"cluster": {"sync_delay_ms": -1}})", "cluster.sync_delay_ms is -1"},
      {R"({"load": {"mix": {"put": 1}}})", "unknown field load.mix.put"},
      {R"({"load": {"mix": {"get": 0}}})", "load.mix needs a positive weight"},
      {R"({"load": {"duration_s": null}})", "missing field load.duration_s"},
      {R"({"load": {"ops_per_s": "10"}})", "load.ops_per_s is \"10\""},
      {R"({"load": {"concurrency": 4}})", "exactly one of ops_per_s and concurrency"},
      {R"({"load": {"range_bytes": 0}})", "load.range_bytes is 0"},
      {R"({"load": {"part_bytes": 4096}})", "load.part_bytes is 4096"},
      {R"({"load": {"sizes": []}})", "sizes needs"},
      {R"({"load": {"sizes": [{"bytes": 1e12}]}})", "load.sizes[0].bytes"},
      {R"({"faults": [{"at_s": 1, "action": "crash", "target": "all"}]})", "faults[0]: unknown action"},
      {R"({"faults": [{"at_s": 1, "action": "kill", "target": "node:-1"}]})", "unknown target"},
      {R"({"faults": [{"at_s": 1, "action": "wipe", "target": "monitor:1"}]})", "applies to nodes"},
      {R"({"faults": [{"at_s": 1, "action": "kill", "target": "all", "direction": "in"}]})", "takes no direction"},
      {R"({"faults": [{"at_s": 1, "action": "kill", "target": "all", "sync_delay_ms": 1}]})", "unknown field"},
      {R"({"faults": [{"at_s": 1, "action": "slow-network", "target": "gateway"}]})", "not to gateway"},
      {R"({"faults": [{"at_s": 1, "action": "limit-link", "target": "all", "mbit_per_s": -1}]})", "mbit_per_s is -1"},
      {R"({"faults": [{"at_s": 1, "action": "wipe", "target": "gateway"}]})", "applies to nodes"},
      {R"({"faults": [{"at_s": 101, "action": "kill", "target": "all"}]})", "after load.duration_s"},
  };
  for (const auto& [patch, message] : cases) {
    EXPECT_THAT(ParsePatched(patch).status().message(), testing::HasSubstr(message)) << patch;
  }
  EXPECT_THAT(ParseWorkload(R"({"name": "a", "name": "b"})").status().message(), testing::HasSubstr("duplicate field"));
  EXPECT_THAT(ParseWorkload("{\n\"name\": ,").status().message(), testing::HasSubstr("line 2"));
}

TEST(WorkloadTest, AcceptsByteOrderMarkCrlfAndExponents) {
  const Result<Workload> workload =
      ParseWorkload("\xEF\xBB\xBF{\"load\": {\"duration_s\": 1,\r\n\"concurrency\": 1e3, \"mix\": {\"head\": 2}}}\r\n");
  ASSERT_TRUE(workload.ok());
  EXPECT_EQ(workload->load.concurrency, 1000);
}

TEST(WorkloadTest, ParsesEveryShippedFile) {
  size_t count = 0;
  for (const auto& file : std::filesystem::directory_iterator(KASKADE_WORKLOAD_DIRECTORY)) {
    EXPECT_EQ(ParseWorkload(*ReadFile(file.path(), SIZE_MAX)).status().message(), "") << file.path();
    ++count;
  }
  EXPECT_GT(count, 0);
}

}  // namespace
}  // namespace kaskade
