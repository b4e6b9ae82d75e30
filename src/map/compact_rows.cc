#include "map/compact_rows.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"

namespace kaskade {
namespace {

// The first byte of a row. Each flag says that a field follows, which otherwise has the value in its comment.
constexpr uint8_t kPrimaryIndexMask = 3;     // An index into the 3 voters. With this value a general GroupRow follows.
constexpr uint8_t kHasGroupGap = 1 << 2;     // The ID after the previous row's.
constexpr uint8_t kHasVersion = 1 << 3;      // The previous row's.
constexpr uint8_t kHasTerm = 1 << 4;         // The version.
constexpr uint8_t kHasGenerations = 1 << 5;  // 1 for each voter.
constexpr uint8_t kHasTargets = 1 << 6;      // The voters' nodes.
constexpr uint8_t kHasHistory = 1 << 7;      // No past members, lineage or stand-in.

// Epochs share their high bits, and their low bits are zero.
void WriteDifference(Encoder& encoder, uint64_t value, uint64_t base) {
  const auto shift = static_cast<uint8_t>(std::countr_zero(value ^ base));
  encoder.Write(shift);
  encoder.Write((value ^ base) >> shift);
}

uint64_t ReadDifference(Decoder& decoder, uint64_t base) {
  uint8_t shift = 0;
  uint64_t bits = 0;
  decoder.Read(shift);
  decoder.Read(bits);
  return base ^ (bits << (shift % 64));
}

uint8_t ComputeFlags(const GroupRow& row, RowVersion previous_version) {
  const auto primary_index = static_cast<uint8_t>(std::ranges::find(row.voters, row.primary) - row.voters.begin());
  if (row.voters.size() != kReplicaCount || primary_index == kReplicaCount) return kPrimaryIndexMask;
  const bool has_generations = std::ranges::any_of(row.voters, [](Member voter) { return voter.generation != 1; });
  const bool has_targets = !std::ranges::equal(row.voters, row.targets, {}, &Member::node);
  const bool has_history =
      !row.past_members.empty() || row.lineage != 0 || row.lineage_source != Member() || row.stand_in != kNoNode;
  return primary_index | (row.version != previous_version ? kHasVersion : 0) |
         (row.term.value() != row.version.value() ? kHasTerm : 0) | (has_generations ? kHasGenerations : 0) |
         (has_targets ? kHasTargets : 0) | (has_history ? kHasHistory : 0);
}

// `row` holds the previous row.
void ReadRow(Decoder& decoder, uint8_t flags, GroupRow& row) {
  if ((flags & kPrimaryIndexMask) == kPrimaryIndexMask) return decoder.Read(row);
  if ((flags & kHasVersion) != 0) row.version = RowVersion(ReadDifference(decoder, row.version.value()));
  row.term = Term((flags & kHasTerm) != 0 ? ReadDifference(decoder, row.version.value()) : row.version.value());
  row.voters.resize(kReplicaCount);
  row.targets.resize(kReplicaCount);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    Member& voter = row.voters[index];
    decoder.Read(voter.node);
    voter.generation = 1;
    if ((flags & kHasGenerations) != 0) decoder.Read(voter.generation);
    row.targets[index] = voter.node;
  }
  row.primary = row.voters[flags & kPrimaryIndexMask];
  if ((flags & kHasTargets) != 0) decoder.Read(row.targets);
  row.past_members.clear();
  row.lineage = 0;
  row.lineage_source = {};
  row.stand_in = kNoNode;
  if ((flags & kHasHistory) == 0) return;
  decoder.Read(row.past_members);
  decoder.Read(row.lineage);
  decoder.Read(row.lineage_source);
  decoder.Read(row.stand_in);
}

}  // namespace

void RowBlockWriter::AddRow(GroupId group, const GroupRow& row) {
  const RowVersion previous_version = std::exchange(version_, row.version);
  const GroupId gap = group - std::exchange(next_group_, group + 1);  // Modulo 2^32.
  const uint8_t flags = ComputeFlags(row, previous_version) | (gap != 0 ? kHasGroupGap : 0);
  Encoder encoder(block_);
  encoder.Write(flags);
  if (gap != 0) encoder.Write(gap);
  if ((flags & kPrimaryIndexMask) == kPrimaryIndexMask) return encoder.Write(row);
  if ((flags & kHasVersion) != 0) WriteDifference(encoder, row.version.value(), previous_version.value());
  if ((flags & kHasTerm) != 0) WriteDifference(encoder, row.term.value(), row.version.value());
  for (const Member voter : row.voters) {
    encoder.Write(voter.node);
    if ((flags & kHasGenerations) != 0) encoder.Write(voter.generation);
  }
  if ((flags & kHasTargets) != 0) encoder.Write(row.targets);
  if ((flags & kHasHistory) == 0) return;
  encoder.Write(row.past_members);
  encoder.Write(row.lineage);
  encoder.Write(row.lineage_source);
  encoder.Write(row.stand_in);
}

// Flattened, since every node parses every row.
[[gnu::flatten]] bool ReadRowBlock(std::string_view block, const RowVisitor& visit) {
  Decoder decoder(block);
  GroupRow row;
  for (GroupId group = 0; !decoder.remaining().empty(); ++group) {
    uint8_t flags = 0;
    GroupId gap = 0;
    decoder.Read(flags);
    if ((flags & kHasGroupGap) != 0) decoder.Read(gap);
    group += gap;
    ReadRow(decoder, flags, row);
    if (!decoder.ok()) return false;
    visit(group, row);
  }
  return true;
}

std::vector<GroupRow> DecodeRows(std::string_view block) {
  constexpr size_t kUsualRowCount = 32;
  std::vector<GroupRow> rows;
  rows.reserve(kUsualRowCount);
  const bool is_well_formed = ReadRowBlock(block, [&](GroupId /*group*/, const GroupRow& row) { rows.push_back(row); });
  KASKADE_CHECK(is_well_formed);
  return rows;
}

}  // namespace kaskade
