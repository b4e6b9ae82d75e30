#include "gateway/lifecycle/delayed_cursors.h"

#include <gmock/gmock.h>

#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Duration kDay = 24h;
const DelayedCursorOptions kOptions{.interval = 1h, .page_size = 3, .range_count = 2};

class DelayedCursorsTest : public testing::Test {
 protected:
  void AddRule(std::string prefix, Duration age) {
    const auto action = [this](ObjectInfo info) { return Visit(std::move(info)); };
    rules_.rules.push_back({.age = age, .prefixes = {std::move(prefix)}, .action = action});
  }

  std::unique_ptr<DelayedCursors> MakeCursors() {
    return std::make_unique<DelayedCursors>(storage_, client_, kOptions, [this] { return LoadRules(); });
  }

  void Put(const std::string& key) { client_.Run(storage_.Put(key, Bytes(), {})); }

  // Returns the keys that the actions have visited meanwhile.
  std::vector<std::string> RunFor(Duration duration) {
    for (const TimePoint end = client_.ReadClock().now + duration; client_.ReadClock().now < end;) {
      for (const std::unique_ptr<DelayedCursors>& cursors : gateways_) client_.Run(cursors->RunPassIfDue());
      client_.AdvanceTime(kOptions.interval);
    }
    return std::exchange(visited_keys_, {});
  }

  size_t CountCursors() const {
    const Bytes payload = client_.objects.at(std::string(kRangeStatePrefix) + "000").data;
    return RangeState::Parse(payload.view()).value().cursors.size();
  }

  void SetUp() override { gateways_.push_back(MakeCursors()); }

  FakeClient client_;
  Storage storage_{client_, client_};
  DelayedRules rules_;
  std::string failing_key_;
  std::string slow_prefix_ = "slow/";  // Each of its actions takes a whole turn.
  std::vector<std::unique_ptr<DelayedCursors>> gateways_;

 private:
  Task<DelayedRules> LoadRules() { co_return rules_; }

  Task<> Visit(ObjectInfo info) {
    if (info.key.starts_with(slow_prefix_))
      co_await storage_.SleepUntil(client_.ReadClock().now + kOptions.interval / 4);
    if (!failing_key_.empty() && info.key.starts_with(failing_key_)) throw S3Error(kServiceUnavailable, "injected");
    visited_keys_.push_back(info.key);
  }

  std::vector<std::string> visited_keys_;
};

TEST_F(DelayedCursorsTest, VisitsEachUnchangedVersionOnceAtItsAgeWithoutReadingIt) {
  gateways_.push_back(MakeCursors());
  AddRule("a/", 2 * kDay);
  for (const char* key : {"a/1", "b/1", "b/2", "b/3", "b/4", "a/2", "a/3"}) Put(key);
  EXPECT_THAT(RunFor(kDay), IsEmpty());
  Put("a/2");
  EXPECT_THAT(RunFor(kDay - 2h), IsEmpty());
  EXPECT_THAT(RunFor(kDay), UnorderedElementsAre("a/1", "a/3"));
  EXPECT_THAT(RunFor(5 * kDay), ElementsAre("a/2"));
  for (const auto& [key, count] : client_.read_counts) EXPECT_TRUE(key.starts_with(kRangeStatePrefix)) << key;
}

TEST_F(DelayedCursorsTest, NewRuleVisitsOldObjectsWithoutRepeatingTheOtherRulesOfItsAge) {
  AddRule("a/", kDay);
  for (const char* key : {"a/1", "b/1"}) Put(key);
  EXPECT_THAT(RunFor(2 * kDay), ElementsAre("a/1"));
  AddRule("b/", kDay);
  EXPECT_THAT(RunFor(3h), ElementsAre("b/1"));
  EXPECT_EQ(CountCursors(), 1);
}

TEST_F(DelayedCursorsTest, RuleThatCannotBeLoadedKeepsItsCursor) {
  AddRule("a/", kDay);
  Put("a/1");
  EXPECT_THAT(RunFor(2 * kDay), ElementsAre("a/1"));
  const DelayedRules all_rules = std::exchange(rules_, {.is_complete = false});
  Put("a/2");
  EXPECT_THAT(RunFor(2 * kDay), IsEmpty());
  rules_ = all_rules;
  EXPECT_THAT(RunFor(2h), ElementsAre("a/2"));
}

TEST_F(DelayedCursorsTest, FailedActionIsRepeatedAndDelaysNoOther) {
  AddRule("a/", 2h);
  for (const char* key : {"a/1", "a/2", "a/3", "a/4", "a/5"}) Put(key);
  failing_key_ = "a/2";
  EXPECT_THAT(RunFor(6h), testing::IsSupersetOf({"a/1", "a/3", "a/4", "a/5"}));
  failing_key_.clear();
  EXPECT_THAT(RunFor(2h), testing::AllOf(testing::Contains("a/2"), testing::Not(testing::Contains("a/1"))));
  EXPECT_THAT(RunFor(2h), IsEmpty());
}

TEST_F(DelayedCursorsTest, RuleThatCannotBeLoadedDelaysNoOther) {
  for (const char* prefix : {"a/", "b/"}) AddRule(prefix, 2h);
  EXPECT_THAT(RunFor(2h), IsEmpty());
  for (const char* key : {"a/1", "b/1"}) Put(key);
  const DelayedRules all_rules = std::exchange(rules_, {{rules_.rules[0]}, /*is_complete=*/false});
  EXPECT_THAT(RunFor(6h), ElementsAre("a/1"));
  rules_ = all_rules;
  EXPECT_THAT(RunFor(3h), ElementsAre("b/1"));
  EXPECT_EQ(CountCursors(), 1);
}

TEST_F(DelayedCursorsTest, RulesWhoseActionsFailSlowlyDelayNoOtherAndNoNewRule) {
  constexpr int kFailingRuleCount = 20;
  for (int rule = 0; rule < kFailingRuleCount; ++rule) {
    AddRule(fmt::format("slow/{}/", rule), 2h);
    Put(fmt::format("slow/{}/1", rule));
  }
  AddRule("a/", 2h);
  for (const char* key : {"a/1", "b/1"}) Put(key);
  failing_key_ = slow_prefix_;
  EXPECT_THAT(RunFor(kDay), testing::AnyOf(ElementsAre("a/1"), ElementsAre("a/1", "a/1")));
  AddRule("b/", 2h);
  EXPECT_THAT(RunFor(4h), ElementsAre("b/1"));
  failing_key_.clear();
  EXPECT_THAT(RunFor(kDay), testing::SizeIs(kFailingRuleCount));
  EXPECT_EQ(CountCursors(), 1);
}

TEST_F(DelayedCursorsTest, SlowRuleDelaysNoOther) {
  for (const char* prefix : {"a/", "slow/"}) AddRule(prefix, 2h);
  constexpr int kSlowKeyCount = 300;
  for (int index = 0; index < kSlowKeyCount; ++index) Put(fmt::format("slow/{}", index));
  Put("a/1");
  const std::vector<std::string> first_keys = RunFor(8h);
  EXPECT_THAT(first_keys, testing::Contains("a/1"));
  EXPECT_THAT(RunFor(4 * kDay), testing::SizeIs(kSlowKeyCount + 1 - first_keys.size()));
  EXPECT_EQ(CountCursors(), 1);
}

TEST_F(DelayedCursorsTest, WallClockThatJumpsAheadOrWasBehindExpiresNothing) {
  AddRule("a/", 2 * kDay);
  client_.start_unix_us -= ToMicroseconds(1000 * kDay);
  Put("a/1");
  client_.start_unix_us += ToMicroseconds(2000 * kDay);
  EXPECT_THAT(RunFor(2 * kDay - 2h), IsEmpty());
  EXPECT_THAT(RunFor(kDay), ElementsAre("a/1"));
}

TEST_F(DelayedCursorsTest, MonotonicClockThatJumpsAheadExpiresNothing) {
  AddRule("a/", 2 * kDay);
  Put("a/1");
  EXPECT_THAT(RunFor(2h), IsEmpty());
  client_.AdvanceTime(1000 * kDay);
  client_.start_unix_us -= ToMicroseconds(1000 * kDay);
  EXPECT_THAT(RunFor(kDay), IsEmpty());
  EXPECT_THAT(RunFor(kDay + 2h), ElementsAre("a/1"));
}

TEST_F(DelayedCursorsTest, TimeFarInTheFutureDoesNotStopTheCursor) {
  AddRule("a/", kDay);
  for (const char* key : {"a/1", "a/2"}) Put(key);
  client_.objects.at("a/1").info.modified_unix_us += ToMicroseconds(1000 * kDay);
  EXPECT_THAT(RunFor(2 * kDay), UnorderedElementsAre("a/1", "a/2"));
}

TEST_F(DelayedCursorsTest, AgesSurviveARestartAndWorkGoesOnWithFullDisks) {
  AddRule("a/", 2 * kDay);
  Put("a/1");
  EXPECT_THAT(RunFor(kDay + 20h), IsEmpty());
  Put("a/2");
  client_.is_full = true;
  gateways_[0] = MakeCursors();
  EXPECT_THAT(RunFor(kDay), ElementsAre("a/1"));
  EXPECT_THAT(RunFor(2 * kDay), ElementsAre("a/2"));
}

TEST(RangeStateTest, ThinningBoundsTheDelayAndTheSize) {
  constexpr size_t kGroupCount = 80'000 / 256;
  std::vector<FeedGroup> groups;
  for (GroupId group = 0; group < kGroupCount; ++group) groups.push_back({group, MakeEqualRange(group, 80'000)});
  RangeState state;
  state.SetGroups(groups);
  // 7 writes a second in each group, for a year.
  for (Duration time{}; time < 365 * kDay; time += time < 363 * kDay ? Duration(1h) : Duration(1min)) {
    state.clock_us = ToMicroseconds(time);
    const std::vector<std::optional<LogPosition>> positions(kGroupCount,
                                                            LogPosition{1ULL << 61, 7 * uint64_t(time / 1s)});
    state.AddCheckpoint(positions, kDay);
  }
  for (const auto& [age, max_delay] :
       std::map<Duration, Duration>{{1h, 15min}, {kDay, 6h}, {60 * kDay, kDay}, {320 * kDay, 5 * kDay}}) {
    const uint64_t time_us = state.checkpoint_times_us[state.FindCheckpoint(ToMicroseconds(age)).value()];
    EXPECT_GE(state.clock_us - time_us, ToMicroseconds(age));
    EXPECT_LE(state.clock_us - time_us, ToMicroseconds(age + max_delay));
  }
  EXPECT_LT(state.Serialize().size(), 500'000);
  EXPECT_EQ(RangeState::Parse(state.Serialize()), state);
}

TEST(RangeStateTest, ChildrenTakeOverTheStateOfTheirParent) {
  RangeState state;
  state.SetGroups({{{0, MakeEqualRange(0, 4)}}});
  state.SetRules({{{1, 1}}}, /*are_all_rules=*/true);
  state.AddCheckpoint({{LogPosition{1, 9}}}, kDay);
  state.groups[0].cursor_indexes[0] = 5;
  state.SetGroups({{{4, MakeEqualRange(0, 8)}, {5, MakeEqualRange(1, 8)}}});
  EXPECT_THAT(state.groups, ElementsAre(RangeState::Group{MakeEqualRange(0, 8), 0, {{1, 9}}, {5}},
                                        RangeState::Group{MakeEqualRange(1, 8), 0, {{1, 9}}, {5}}));

  // A gateway whose map lacks the split must not restart the ages.
  state.groups[0].positions[0] = {2, 11};
  state.groups[1].cursor_indexes[0] = 7;
  state.SetGroups({{{0, MakeEqualRange(0, 4)}}});
  EXPECT_THAT(state.groups, ElementsAre(RangeState::Group{MakeEqualRange(0, 4), 0, {{1, 9}}, {5}}));
}

}  // namespace
}  // namespace kaskade::gateway
