#include "monitor/process/map_backup.h"

#include <utility>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/file.h"
#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr Duration kWriteInterval = 1s;
constexpr size_t kMaxFileSize = size_t{1} << 30;

struct BackupFile {
  std::string cluster_id;
  uint32_t crc32c = 0;
  std::string record;
};

// Release 34df209 may have written this instead. The checksum covers the nodes too, which are otherwise ignored.
struct ExtendedBackupFile {
  BackupFile file;
  std::vector<NodeId> forgotten_nodes;
};

uint32_t ComputeChecksum(const std::string& record, const std::vector<NodeId>& forgotten_nodes) {
  return forgotten_nodes.empty() ? ComputeCrc32c(record) : ComputeCrc32c(record + Encode(forgotten_nodes));
}

}  // namespace

MapBackup::MapBackup(std::filesystem::path path, std::string cluster_id, Monitor& monitor)
    : path_(std::move(path)), cluster_id_(std::move(cluster_id)), monitor_(monitor) {}

Status MapBackup::LoadFile() {
  // After any other error the file may exist, and reading it reports the cause.
  if (std::error_code error; !std::filesystem::exists(path_, error) && !error)
    return WriteSnapshot(MakeStateRecord({}));
  const Result<std::string> contents = ReadFile(path_, kMaxFileSize);
  KASKADE_RETURN_IF_ERROR(contents.status());
  std::optional<BackupFile> file = Decode<BackupFile>(*contents);
  std::vector<NodeId> forgotten_nodes;
  if (std::optional<ExtendedBackupFile> extended = file ? std::nullopt : Decode<ExtendedBackupFile>(*contents)) {
    file = std::move(extended->file);
    forgotten_nodes = std::move(extended->forgotten_nodes);
  }
  if (!file || ComputeChecksum(file->record, forgotten_nodes) != file->crc32c) {
    return MakeError(StatusCode::kCorrupted, "{} is not a map backup, or is damaged", path_.string());
  }
  if (file->cluster_id != cluster_id_) {
    return MakeError(StatusCode::kInvalidArgument, "{} belongs to cluster {}", path_.string(),
                     EscapeText(file->cluster_id));
  }
  const Result<EpochRecord> snapshot = DecodeEpochRecord(file->record);
  KASKADE_RETURN_IF_ERROR(snapshot.status().AddContext(path_.string()));
  saved_epoch_ = snapshot->delta.epoch;
  monitor_.SetBackup(*snapshot);
  return {};
}

bool MapBackup::IsWriteNeeded() const { return monitor_.GetMap().epoch > saved_epoch_ && monitor_.IsMapVerified(); }

TimePoint MapBackup::Poll(TimePoint now) {
  if (!IsWriteNeeded()) return kNever;
  // The encoding takes about a millisecond, so it waits until the epoch is published.
  if (next_write_time_ == TimePoint()) next_write_time_ = now + kWriteInterval;
  if (now < next_write_time_) return next_write_time_;
  next_write_time_ = {};
  if (is_writing_.exchange(true)) return now + kWriteInterval;
  thread_.Submit([this, snapshot = monitor_.GetState().EncodeSnapshot()] {
    if (const Status status = WriteSnapshot(snapshot); !status.ok()) spdlog::error("map backup: {}", status.message());
    is_writing_ = false;
  });
  return now + kWriteInterval;
}

Status MapBackup::WriteFinalState() {
  thread_.Stop();
  return IsWriteNeeded() ? WriteSnapshot(monitor_.GetState().EncodeSnapshot()) : Status();
}

Status MapBackup::WriteSnapshot(const StateRecord& snapshot) {
  const std::string& record = snapshot.value;
  KASKADE_RETURN_IF_ERROR(ReplaceFile(path_, Encode(BackupFile{cluster_id_, ComputeCrc32c(record), record}), 0600));
  saved_epoch_ = snapshot.epoch;
  return {};
}

}  // namespace kaskade
