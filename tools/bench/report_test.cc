#include "bench/report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "bench/histogram.h"
#include "bench/payload.h"
#include "bench/report_html.h"
#include "bench/report_text.h"
#include "map/cluster_map.h"

namespace kaskade {
namespace {

using Json = nlohmann::ordered_json;
using enum FaultAction;
using Type = Operation::Type;
using testing::HasSubstr;

constexpr uint64_t kMs = 1'000'000;

// Group 0 is on nodes 0, 1 and 2, group 1 on nodes 0, 3 and 4, and group 2 on nodes 5, 6 and 7.
class ReportTest : public testing::Test {
 protected:
  void AddFault(uint64_t time_ms, FaultAction action, NodeId node) {
    FaultRecord fault{time_ms * kMs, time_ms * kMs, {action, {FaultTarget::Kind::kNode, node}}, {node}};
    for (const AffectedGroup& group : {AffectedGroup{0, {0, 1, 2}, true}, {1, {0, 3, 4}, true}}) {
      if (Contains(group.members, node)) fault.groups.push_back(group);
    }
    record_.cluster.faults.push_back(fault);
  }

  Sample& AddRequest(Type type, GroupId group, uint64_t start_ms, uint64_t end_ms, Term term = 1) {
    return record_.samples.emplace_back(Sample{.operation = {.start_ns = start_ms * kMs,
                                                             .end_ns = end_ms * kMs,
                                                             .value = MakeValueId(0, 1, 0),
                                                             .key = static_cast<uint32_t>(record_.samples.size()),
                                                             .type = type},
                                               .term = type == Type::kPut ? term : 0,
                                               .group = group});
  }

  Json Build() const { return BuildReport(workload_, record_, {}); }

  Workload workload_ = *ParseWorkload(R"({"load": {"duration_s": 20, "ops_per_s": 1, "mix": {"get": 1}}})");
  RunRecord record_{.load_end_ns = 20'000 * kMs, .cluster = {.node_count = 8, .group_count = 3, .tree = {3}}};
};

TEST_F(ReportTest, StallIsEachAffectedGroupsLongestWaitInTheWindow) {
  AddFault(1000, kKill, 0);
  AddFault(5000, kRestart, 0);
  AddRequest(Type::kPut, 0, 100, 900);                  // Before the fault.
  AddRequest(Type::kPut, 0, 995, 1070).lag_us = 5'000;  // The wait counts from the scheduled start.
  AddRequest(Type::kPut, 0, 1100, 1110);
  AddRequest(Type::kPut, 1, 4980, 5200);  // Only 20 ms fall into the first window.
  AddRequest(Type::kGet, 1, 2000, 2007);
  AddRequest(Type::kPut, 2, 1000, 1500);  // Unaffected.
  const Json faults = Build()["faults"];
  EXPECT_EQ(faults[0]["affected_groups"], 2);
  EXPECT_NEAR(faults[0]["write_stall_ms"]["p50"].get<double>(), 20, 0.2);
  EXPECT_EQ(faults[0]["write_stall_ms"]["max"], 80);
  EXPECT_EQ(faults[0]["read_stall_ms"]["max"], 7);
  EXPECT_EQ(faults[0]["unaffected_write_p99_ms"], 500);
  EXPECT_EQ(faults[1]["write_stall_ms"]["max"], 220);
  EXPECT_TRUE(faults[1]["read_stall_ms"].is_null());
}

TEST_F(ReportTest, SlowestGroupsNameTheirLongestWrite) {
  AddFault(1000, kKill, 0);
  AddRequest(Type::kPut, 0, 1100, 1110);
  AddRequest(Type::kGet, 0, 1100, 1900);
  AddRequest(Type::kPut, 1, 2000, 2070);
  AddRequest(Type::kPut, 1, 3000, 3020);
  AddRequest(Type::kPut, 2, 1000, 1500);  // Unaffected.
  const Json groups = Build()["faults"][0]["slowest_groups"];
  ASSERT_EQ(groups.size(), 2);
  EXPECT_EQ(groups[0]["group"], 1);
  EXPECT_EQ(groups[0]["write_stall_ms"], 70);
  EXPECT_EQ(groups[0]["at_s"], 2);
  EXPECT_EQ(groups[1]["write_stall_ms"], 10);
}

TEST_F(ReportTest, ExcusedGroupsAreCountedApart) {
  AddFault(1000, kKill, 0);
  AddFault(1000, kPause, 1);
  AddFault(9000, kResume, 1);
  AddRequest(Type::kPut, 0, 1000, 9030);
  AddRequest(Type::kPut, 1, 1000, 1050);
  const Json faults = Build()["faults"];
  EXPECT_EQ(faults[0]["excused_groups"], 1);
  EXPECT_EQ(faults[0]["write_stall_ms"]["max"], 50);
  EXPECT_EQ(faults[2]["excused_groups"], 0);
  EXPECT_EQ(faults[2]["write_stall_ms"]["max"], 30);
}

TEST_F(ReportTest, ExcusedOutageCountsForNoLaterFault) {
  AddFault(1000, kKill, 0);
  AddFault(1000, kPause, 1);
  AddFault(9000, kResume, 1);
  AddFault(9010, kNone, 3);
  AddFault(9020, kNone, 2);
  AddRequest(Type::kPut, 0, 1000, 9030);
  EXPECT_EQ(Build()["faults"][4]["write_stall_ms"]["max"], 30);
}

TEST_F(ReportTest, GroupThatAnotherFaultExcusesIsNeitherAvailableNorUnaffected) {
  AddFault(500, kNone, 3);
  AddFault(3000, kKill, 1);
  AddFault(3000, kKill, 2);
  AddFault(4000, kNone, 3);
  AddRequest(Type::kPut, 0, 2990, 9000);
  AddRequest(Type::kPut, 0, 5000, 9000);
  AddRequest(Type::kPut, 2, 5000, 5007);
  const Json faults = Build()["faults"];
  EXPECT_EQ(faults[0]["available_write_p99_ms"], 10);
  EXPECT_EQ(faults[3]["available_write_p99_ms"], 7);
  EXPECT_EQ(faults[3]["unaffected_write_p99_ms"], 7);
  EXPECT_EQ(faults[3]["excused_groups"], 0);
}

TEST_F(ReportTest, ResumeTimeEndsWithTheFirstWriteOfTheBacklog) {
  AddFault(1000, kKill, 0);
  AddFault(1000, kPause, 1);
  AddFault(9000, kResume, 1);
  AddRequest(Type::kPut, 0, 1000, 9500);
  AddRequest(Type::kPut, 0, 8000, 9030);
  AddRequest(Type::kPut, 1, 8999, 9900);  // Its group was never excused.
  const Json faults = Build()["faults"];
  EXPECT_TRUE(faults[0]["resume_ms"].is_null());
  EXPECT_EQ(faults[2]["resume_ms"]["max"], 30);
}

TEST_F(ReportTest, AvailableGroupsAreMeasuredThroughAnOutage) {
  AddFault(1000, kKill, 0);
  AddFault(1000, kKill, 1);
  AddRequest(Type::kGet, 0, 5000, 9000);
  AddRequest(Type::kGet, 1, 1000, 1050);
  AddRequest(Type::kGet, 2, 8000, 8007);
  EXPECT_EQ(Build()["faults"][0]["available_read_p99_ms"], 7);
}

TEST_F(ReportTest, FailedRequestWaitsForever) {
  AddFault(1000, kKill, 0);
  AddRequest(Type::kPut, 0, 1000, 1001, 0).operation.outcome = Operation::Outcome::kUnknown;
  const Json report = Build();
  EXPECT_EQ(report["failed_requests"], 1);
  EXPECT_EQ(report["faults"][0]["write_stall_ms"]["p99"], kInfiniteMs);
  EXPECT_EQ(report["write_ms"]["max"], kInfiniteMs);
}

TEST_F(ReportTest, MapToWriteCountsOnlyWritesOfTheNewTerm) {
  AddFault(1000, kKill, 0);
  record_.cluster.node_events = {{1012 * kMs, 0, NodeEvent::Kind::kDown}};
  record_.cluster.term_events = {{1012 * kMs, 0, 9, true, true}, {1012 * kMs, 1, 9, false, false}};
  AddRequest(Type::kPut, 0, 999, 1013, 8);
  AddRequest(Type::kPut, 0, 1005, 1037, 9);
  AddRequest(Type::kPut, 0, 1010, 1040, 9);
  const Json fault = Build()["faults"][0];
  EXPECT_EQ(fault["fault_to_map_ms"], 12);
  EXPECT_EQ(fault["peered_groups"], 2);
  EXPECT_EQ(fault["map_to_write_ms"]["max"], 25);
}

TEST_F(ReportTest, RecoveryFiguresBelongToTheRestart) {
  AddFault(1000, kKill, 0);
  AddFault(5000, kRestart, 0);
  record_.cluster.health = {{900 * kMs, true}, {1010 * kMs, true}, {1100 * kMs, false}, {7500 * kMs, true}};
  record_.cluster.counter_events = {{0, 4900 * kMs, 1, {30}}, {0, 8000 * kMs, 0, {9000}}};
  AddRequest(Type::kPut, 0, 500, 510);
  AddRequest(Type::kPut, 0, 2000, 2010).operation.key = 77;
  AddRequest(Type::kPut, 0, 3000, 3010).operation.key = 77;
  AddRequest(Type::kPut, 1, 3000, 3010);
  AddRequest(Type::kPut, 2, 3000, 3010);
  const Json faults = Build()["faults"];
  EXPECT_TRUE(faults[0]["time_to_clean_s"].is_null());
  EXPECT_EQ(faults[1]["time_to_clean_s"], 2.5);
  EXPECT_EQ(faults[1]["missed_keys"], 2);
  EXPECT_EQ(faults[1]["missed_bytes"], 2 * 4096);
  EXPECT_EQ(faults[1]["recovery_bytes"], 9000);
}

TEST_F(ReportTest, CleanStateBeforeTheDownMarkEndsNoFault) {
  AddFault(1000, kKill, 0);
  record_.cluster.node_events = {{1300 * kMs, 0, NodeEvent::Kind::kDown}};
  record_.cluster.health = {{950 * kMs, false}, {1050 * kMs, true}, {1350 * kMs, false}, {5000 * kMs, true}};
  EXPECT_EQ(Build()["faults"][0]["time_to_clean_s"], 4);
}

TEST_F(ReportTest, DownMarkWithoutFaultIsFalse) {
  AddFault(1000, kKill, 0);
  AddFault(2000, kRestart, 0);
  using enum NodeEvent::Kind;
  record_.cluster.node_events = {
      {1010 * kMs, 3, kDown}, {6000 * kMs, 0, kDown}, {6100 * kMs, 0, kBoot}, {9000 * kMs, 0, kDown}};
  EXPECT_EQ(Build()["false_down_marks"], 2);
}

TEST_F(ReportTest, DepositionWithoutFaultIsAFalseTakeover) {
  AddFault(1000, kPause, 0);
  AddFault(5000, kResume, 0);
  AddFault(9000, kNone, 0);
  // Node 0 reports late what happened during its pause.
  record_.cluster.counter_events = {{500 * kMs, 1500 * kMs, 1, {.takeovers = 7}},
                                    {900 * kMs, 7000 * kMs, 0, {.depositions = 7}},
                                    {9100 * kMs, 9900 * kMs, 0, {.depositions = 2}},
                                    {9100 * kMs, 9900 * kMs, 3, {.takeovers = 2}}};
  const Json report = Build();
  EXPECT_EQ(report["takeovers"], 9);
  EXPECT_EQ(report["false_takeovers"], 2);
  EXPECT_EQ(report["faults"][0]["takeovers"], 7);
  EXPECT_EQ(report["faults"][1]["false_takeovers"], 0);
  EXPECT_EQ(report["faults"][2]["false_takeovers"], 2);
}

TEST_F(ReportTest, ControlHasATargetOfTheSameSize) {
  AddFault(1000, kNone, 0);
  AddFault(3000, kNone, 0);
  AddFault(5000, kSlowNetwork, 0);
  AddFault(9000, kKill, 0);
  record_.cluster.faults[1].fault.target.kind = FaultTarget::Kind::kRack;
  record_.cluster.faults[3].fault.target.kind = FaultTarget::Kind::kAll;
  AddRequest(Type::kPut, 0, 1000, 1021);
  AddRequest(Type::kPut, 0, 3000, 3033);
  AddRequest(Type::kPut, 0, 5900, 5990);
  AddRequest(Type::kPut, 0, 6100, 6115);
  const Json faults = Build()["faults"];
  EXPECT_EQ(faults[2]["control_write_stall_ms"]["max"], 21);
  EXPECT_EQ(faults[2]["settled_write_p99_ms"], 15);
  EXPECT_TRUE(faults[3]["control_write_stall_ms"].is_null());
  EXPECT_THAT(FormatReport(Build()), testing::ContainsRegex("/90 +21/21/21"));
}

TEST_F(ReportTest, LaggingGeneratorVoidsTheRun) {
  Sample& sample = AddRequest(Type::kGet, 0, 100, 101);
  sample.lag_us = 9'900;
  EXPECT_EQ(Build()["void"], false);
  sample.lag_us = 10'100;
  EXPECT_EQ(Build()["void"], true);
  EXPECT_THAT(FormatReport(Build()), HasSubstr("VOID"));
}

TEST_F(ReportTest, NameStaysTextInPageAndTerminal) {
  workload_.name = "<script>&\x1b[2J";
  AddFault(1000, kKill, 0);
  AddRequest(Type::kPut, 0, 1000, 1050);
  EXPECT_THAT(RenderPage(Build()), testing::AllOf(HasSubstr("&lt;script&gt;&amp;"), HasSubstr("kill node:0"),
                                                  testing::Not(HasSubstr("<script>"))));
  EXPECT_THAT(FormatReport(Build()), testing::Not(HasSubstr("\x1b")));
}

TEST(HistogramTest, QuantilesAreWithinOnePercentAbove) {
  Histogram histogram;
  for (uint64_t index = 1; index <= 1000; ++index) histogram.Add(index * index * 7'000);
  for (const uint64_t rank : {5, 125, 500, 990}) {
    const uint64_t exact_ns = rank * rank * 7'000;
    EXPECT_THAT(histogram.GetQuantileNs(static_cast<double>(rank) / 1000),
                testing::AllOf(testing::Ge(exact_ns), testing::Le(exact_ns + exact_ns / 100)));
  }
}

}  // namespace
}  // namespace kaskade
