#include "store/salvage/read_error_guard.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

#include "base/status.h"
#include "store/files/injected_file_error.h"

namespace kaskade {
namespace {

constexpr Duration kRetryTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
constexpr size_t kProbeSize = 4096;
constexpr int kMaxExistingBlockCount = 64;  // The reads of one call of CanReadExistingBlock.

thread_local ReadErrorGuard* active_guard = nullptr;

// Whether the device returns a block of any file in `directory`. It uses direct I/O, since an eviction could drop
// pages that the start has yet to rewrite (RewriteJournal). Zeros do not count: a hole needs no read of the device.
bool CanReadExistingBlock(const std::filesystem::path& directory) {
  const auto paths = ListDirectory(directory);
  if (!paths.ok()) return false;
  int read_count = 0;
  for (const std::filesystem::path& path : *paths) {
    const auto file = File::Open(path);
    if (!file.ok() || !((*file)->SetDirect(true) || IsInMemory(path))) continue;
    for (uint64_t offset = 0; offset < (*file)->GetSize(); offset = std::max<uint64_t>(2 * offset, kProbeSize)) {
      if (++read_count > kMaxExistingBlockCount) return false;
      alignas(kProbeSize) std::array<char, kProbeSize> block{};
      const ssize_t size = RunSystemCall(FileAccess::kRead, path, [&] {
        return ::pread((*file)->descriptor(), block.data(), block.size(), static_cast<off_t>(offset));
      });
      if (size > 0 && std::ranges::any_of(block, [](char byte) { return byte != 0; })) return true;
    }
  }
  return false;
}

// Returns a synced and unlinked file of kProbeSize bytes in `directory`.
Result<std::shared_ptr<File>> CreateProbeFile(FileSystem& file_system, const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "read-probe";
  auto file = file_system.CreateFile(path);
  if (!file.ok()) return file;
  Status status = file_system.WriteBytes(**file, 0, std::string(kProbeSize, 'p'));
  if (status.ok()) status = file_system.Sync(**file);
  KASKADE_RETURN_IF_ERROR(file_system.Remove(path));
  KASKADE_RETURN_IF_ERROR(status);
  return file;
}

}  // namespace

ReadErrorGuard::ReadErrorGuard(StoreContext& context) : context_(context) { active_guard = this; }

ReadErrorGuard::~ReadErrorGuard() { active_guard = nullptr; }

Status ReadErrorGuard::RetryRead(const File& file, const Status& error, const std::function<Status()>& read) {
  if (active_guard == nullptr) return error;
  const Layout& layout = active_guard->context_.layout;
  const std::filesystem::path directory = file.path().parent_path();
  if (directory != layout.segments() && directory != layout.index() && directory != layout.sync_mark().parent_path()) {
    return error;
  }
  ReadErrorGuard* guard = std::exchange(active_guard, nullptr);  // The read of a probe must not start another probe.
  const Status status = guard->status_.ok() ? guard->RetryBetweenProbes(directory, read) : error;
  active_guard = guard;
  if (status.code() == StatusCode::kUnavailable) guard->unreadable_paths_.insert(file.path());
  return guard->status_.ok() ? status : Status(StatusCode::kIoError, guard->status_.message());
}

void ReadErrorGuard::RecordFailedOpen(const std::filesystem::path& path) {
  if (active_guard == nullptr || path.parent_path() != active_guard->context_.layout.index()) return;
  active_guard->unreadable_paths_.insert(path);
}

Status ReadErrorGuard::RetryBetweenProbes(const std::filesystem::path& directory, const std::function<Status()>& read) {
  if (!retry_deadline_) retry_deadline_ = std::chrono::steady_clock::now() + kRetryTimeout;
  for (; std::chrono::steady_clock::now() < *retry_deadline_; std::this_thread::sleep_for(kRetryInterval)) {
    if (Status status = read(); status.code() != StatusCode::kUnavailable) return status;
  }
  Status probe_status = ProbeDirectory(directory);
  Status status = read();
  if (status.code() != StatusCode::kUnavailable) return status;
  if (probe_status.ok()) probe_status = ProbeDirectory(directory);
  if (!probe_status.ok()) {
    status_ = MakeError(probe_status.code() == StatusCode::kNoSpace ? StatusCode::kNoSpace : StatusCode::kIoError,
                        "{}; the data may be intact, since a test with a new file fails too: {}", status.message(),
                        probe_status.message());
  }
  return status;
}

Status ReadErrorGuard::ProbeDirectory(const std::filesystem::path& directory) {
  std::shared_ptr<File>& file = probe_files_[directory];
  if (file == nullptr) {
    const auto created = CreateProbeFile(context_.file_system, directory);
    if (created.code() == StatusCode::kNoSpace && CanReadExistingBlock(directory)) return {};
    if (!created.ok()) return created.status();
    file = *created;
  }
  file->EvictFromCache(0, 0);
  return file->ReadBytes(0, kProbeSize).status();
}

}  // namespace kaskade
