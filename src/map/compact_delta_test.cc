#include "map/compact_delta.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/codec.h"
#include "map/row_page_cache.h"

namespace kaskade {
namespace {

constexpr Epoch kEpoch = (Epoch{1} << 61) + (Epoch{12345} << 22);

class CompactDeltaTest : public testing::Test {
 protected:
  CompactDeltaTest() {
    map_.settings.SetVersion(ClusterVersion::kUpgradedClients);
    for (int count = 0; count < 100; ++count) map_.groups.AddRoot(DrawCleanRow());
  }

  bool DrawFlag() { return random_() % 4 == 0; }

  GroupRow DrawCleanRow() {
    const auto node = static_cast<NodeId>(random_() % 2400);
    return {.version = RowVersion(kEpoch),
            .term = Term(kEpoch),
            .primary = {node, 1},
            .voters = {{node, 1}, {node + 1, 1}, {node + 2, 1}},
            .targets = {node, node + 1, node + 2}};
  }

  GroupRow DrawRow() {
    GroupRow row = DrawCleanRow();
    if (DrawFlag()) row.version = RowVersion(random_() >> 2);
    if (DrawFlag()) row.term = Term(kEpoch - (random_() % 1000));
    if (DrawFlag()) row.voters[1].generation = static_cast<uint32_t>(random_());
    if (DrawFlag()) row.primary = row.voters[1];
    if (DrawFlag()) row.voters.pop_back();
    if (DrawFlag()) std::swap(row.targets[0], row.targets[2]);
    if (DrawFlag()) row.past_members = {{7, 2}};
    if (DrawFlag()) row.lineage = kEpoch;
    if (DrawFlag()) row.lineage_source = {9, 1};
    if (DrawFlag()) row.stand_in = 11;
    return row;
  }

  GroupId DrawLeaf() { return map_.groups.GetIds()[random_() % map_.groups.GetCount()]; }

  std::optional<LeafTable> DecodePages(std::vector<Bytes> blocks) const {
    return LeafTable::DecodePages(map_.settings.GetRootGroupCount(), std::move(blocks), [](auto&&...) {});
  }

  std::mt19937_64 random_{1};
  ClusterMap map_{.epoch = kEpoch};
};

TEST_F(CompactDeltaTest, KeepsAnyRowsInAnyOrder) {
  MapDelta delta{.base_epoch = 1, .epoch = 2, .rows = {{UINT32_MAX, {}}}};
  for (int count = 0; count < 2000; ++count) delta.rows.push_back({static_cast<GroupId>(random_() % 4), DrawRow()});
  EXPECT_EQ(Encode(ExpandDelta(MakeCompactDelta(delta)).value()), Encode(delta));
}

TEST_F(CompactDeltaTest, CleanRowTakesAboutSevenBytes) {
  EXPECT_LT(Encode(MakeCompactSnapshot(map_)).size(), 8 * map_.groups.GetCount());
}

TEST_F(CompactDeltaTest, EncodedTableFollowsChangesAndSplits) {
  LeafTable table = DecodePages(map_.groups.EncodePages()).value();
  for (int step = 0; step < 300; ++step) {
    if (step == 150) table.SetPageCache(std::make_shared<RowPageCache>());
    const GroupId group = DrawLeaf();
    std::vector<RowChange> changes = {{group, DrawRow()}};
    if (DrawFlag())
      changes = {{table.GetTree().GetChild(group, 1), DrawRow()}, {table.GetTree().GetChild(group, 0), DrawRow()}};
    map_.settings.SetRootGroupCount(100);
    map_.groups.SetRows(changes);
    table.SetRows(changes);
    if (DrawFlag()) table.CompactPages();
    ASSERT_TRUE(DrawFlag() || table == map_.groups);
    ASSERT_EQ(table.EncodePages(), MakeCompactDelta(map_.MakeSnapshot()).row_blocks);
    ASSERT_EQ(DecodePages(table.EncodePages()), map_.groups);
  }
}

TEST_F(CompactDeltaTest, RejectsPagesThatAreNoPartition) {
  const GroupId child = map_.groups.GetTree().GetChild(99, 0);
  map_.SplitGroup(99);
  const MapDelta snapshot = map_.MakeSnapshot();
  const auto accepts = [&](const auto& edit_rows) {
    MapDelta edited = snapshot;
    edit_rows(edited.rows);
    return DecodePages(MakeCompactDelta(edited).row_blocks).has_value();
  };
  EXPECT_TRUE(accepts([](auto& /*rows*/) {}));
  EXPECT_FALSE(accepts([](auto& rows) { rows.pop_back(); }));
  EXPECT_FALSE(accepts([](auto& rows) { rows.erase(rows.begin() + 5); }));
  EXPECT_FALSE(accepts([](auto& rows) { rows.push_back(rows.back()); }));
  EXPECT_FALSE(accepts([&](auto& rows) { rows.push_back({100 + (2 * child), rows[0].row}); }));
  EXPECT_FALSE(accepts([](auto& rows) { rows.back().group = UINT32_MAX; }));
  EXPECT_FALSE(accepts([](auto& rows) { std::swap(rows[0], rows[1]); }));
  EXPECT_FALSE(accepts([](auto& rows) { rows[0].row.voters.resize(1); }));
}

TEST_F(CompactDeltaTest, DamagedPageFailsOrYieldsUsableTable) {
  for (int count = 0; count < 50; ++count) map_.groups[DrawLeaf()] = DrawRow();
  for (int attempt = 0; attempt < 3000; ++attempt) {
    std::vector<Bytes> blocks = map_.groups.EncodePages();
    Bytes& block = blocks[random_() % blocks.size()];
    std::string damaged(block.view());
    damaged[random_() % damaged.size()] = static_cast<char>(random_());
    if (DrawFlag()) damaged.resize(random_() % damaged.size());
    block = Bytes::Copy(damaged);
    const std::optional<LeafTable> table = DecodePages(blocks);
    EXPECT_TRUE(!table || (*table)[table->GetLeafOfHash(random_())].voters.size() >= 2);
  }
}

TEST_F(CompactDeltaTest, ThreadsShareRowsAgainAfterEqualChanges) {
  const auto cache = std::make_shared<RowPageCache>();
  std::vector<LeafTable> tables(4, DecodePages(map_.groups.EncodePages()).value());
  const RowChange change{40, DrawRow()};
  {
    std::vector<std::jthread> threads;
    threads.reserve(tables.size());
    for (LeafTable& table : tables) {
      threads.emplace_back([&] {
        table.SetPageCache(cache);
        table.SetRows({&change, 1});
        table.CompactPages();
        EXPECT_EQ(table.at(40), change.row);
      });
    }
  }
  for (const GroupId group : {0, 40}) EXPECT_EQ(tables[0].Find(group), tables[3].Find(group));
  tables[0][41].stand_in = 5;
  EXPECT_EQ(tables[3].at(41), map_.groups.at(41));
}

}  // namespace
}  // namespace kaskade
