#include "store/salvage/commit_proof_file.h"

#include "base/codec.h"
#include "base/status.h"
#include "store/group_mark.h"
#include "store/index/sealed_block.h"

namespace kaskade {
namespace {

struct CommittedPosition {
  GroupId group = 0;
  LogPosition position;
};

struct FileContent {
  uint64_t journal_salt = 0;  // Identifies the store.
  std::vector<CommittedPosition> positions;
};

std::filesystem::path GetPath(const Layout& layout) { return layout.directory / "commit-proofs"; }

Status ReplaceFile(StoreContext& context, const std::filesystem::path& new_path, const std::string& content) {
  FileSystem& file_system = context.file_system;
  const auto file = file_system.CreateFile(new_path);
  KASKADE_RETURN_IF_ERROR(file.status());
  KASKADE_RETURN_IF_ERROR(file_system.WriteBytes(**file, 0, content));
  KASKADE_RETURN_IF_ERROR(file_system.Resize(**file, content.size()));
  KASKADE_RETURN_IF_ERROR(file_system.Sync(**file));
  KASKADE_RETURN_IF_ERROR(file_system.Rename(new_path, GetPath(context.layout)));
  return file_system.SyncDirectory(context.layout.directory);
}

}  // namespace

void LoadCommitProofs(StoreState& state) {
  const auto file = File::Open(GetPath(state.context.layout));
  if (!file.ok() || (*file)->GetSize() <= sizeof(uint32_t)) return;
  const Result<std::string> block = ReadSealedBlock(**file, 0, (*file)->GetSize());
  if (!block.ok()) return;
  FileContent content;
  Decoder decoder(*block);
  decoder.Read(content);
  if (!decoder.ok() || content.journal_salt != state.context.journal_salt) return;
  for (const auto& [group, position] : content.positions) state.commit_proofs.AddPosition(group, position);
}

void AddCommitProofs(StoreState& state, const std::vector<StoredGroup>& groups) {
  for (const StoredGroup& stored : groups) {
    if (!IsPlacementGroup(stored.group)) continue;
    state.commit_proofs.AddSnapshot(stored.group, stored.snapshot);
    const CachedRecord* record = state.FindRecord(kTermEndsKind.area, kTermEndsKind.MakeKey(stored.group));
    if (record == nullptr) continue;
    const auto term_ends = Decode<std::vector<LogPosition>>(record->Parse().metadata);
    for (const LogPosition end : term_ends.value_or(std::vector<LogPosition>()))
      state.commit_proofs.AddPosition(stored.group, end);
  }
}

std::string EncodeCommitProofs(const StoreState& state) {
  CommitProofs proofs = state.commit_proofs;
  for (const auto& [id, group] : state.groups) proofs.AddSnapshot(id, group->header.snapshot);
  FileContent content{state.context.journal_salt};
  bool is_stored = false;
  std::optional<GroupId> previous_group;
  for (const auto& [group, position] : proofs.ListPositions()) {
    if (std::exchange(previous_group, group) != group) is_stored = !state.ListLeaves(group).empty();
    if (is_stored) content.positions.push_back({group, position});
  }
  const std::string encoded = Encode(content);
  return SealBlock(encoded, encoded.size() + sizeof(uint32_t));
}

Status WriteCommitProofs(StoreContext& context, const std::string& content) {
  const std::filesystem::path new_path = GetPath(context.layout) += ".new";
  const Status status = ReplaceFile(context, new_path, content);
  // The removal of the segments must not wait for space, since it frees some.
  return status.code() == StatusCode::kNoSpace ? context.file_system.Remove(new_path) : status;
}

}  // namespace kaskade
