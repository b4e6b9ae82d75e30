#include "store/disk/read_error_guard.h"

#include <thread>
#include <utility>

#include "base/status.h"

namespace kaskade {
namespace {

constexpr Duration kRetryTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
constexpr size_t kProbeSize = 4096;

thread_local ReadErrorGuard* active_guard = nullptr;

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
  FileSystem& file_system = context_.file_system;
  const std::filesystem::path path = directory / "read-probe";
  const auto file = file_system.CreateFile(path);
  if (!file.ok()) return file.status();
  std::string bytes(kProbeSize, 'p');
  Status status = file_system.WriteBytes(**file, 0, bytes);
  if (status.ok()) status = file_system.Sync(**file);
  (*file)->EvictFromCache(0, 0);
  if (status.ok()) status = (*file)->Read(0, bytes);
  KASKADE_RETURN_IF_ERROR(file_system.Remove(path));
  return status;
}

}  // namespace kaskade
