#include "cli/output_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <utility>

#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "base/text.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxLinkCount = 40;  // As in path_resolution(7).

std::atomic<const char*> path_to_remove = nullptr;

void RemoveTemporaryFileAndExit(int signal) {
  if (const char* path = path_to_remove) ::unlink(path);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void BlockSignals() {
  sigset_t signals;
  sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

fs::path GetDirectory(const fs::path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

bool IsInProcFileSystem(const fs::path& path) {
  struct statfs file_system{};
  return ::statfs(GetDirectory(path).c_str(), &file_system) == 0 && file_system.f_type == PROC_SUPER_MAGIC;
}

// Also follows a link whose target does not exist. A link in /proc stands for an open file, and is not followed.
fs::path FollowLinks(fs::path path) {
  for (int count = 0; count < kMaxLinkCount && !IsInProcFileSystem(path); ++count) {
    std::error_code error;
    const fs::path target = fs::read_symlink(path, error);
    if (error) break;
    path = path.parent_path() / target;
  }
  return path;
}

// A duplicate shares the offset with the other writers of an inherited descriptor.
int OpenDirectly(const fs::path& path) {
  std::error_code error;
  const std::optional<uint16_t> descriptor = ParseUnsigned<uint16_t>(path.filename().string());
  if (!descriptor || !fs::equivalent(GetDirectory(path), "/proc/self/fd", error)) {
    return ::open(path.c_str(), O_WRONLY | O_CLOEXEC | (fs::is_regular_file(path, error) ? O_APPEND : 0));
  }
  // The descriptors that this process has opened itself have FD_CLOEXEC.
  if (::fcntl(*descriptor, F_GETFD) == 0) return ::dup(*descriptor);
  errno = EBADF;
  return -1;
}

// Pipes, terminals and the directories of some file systems have nothing to sync.
bool SyncDescriptor(const FileDescriptor& descriptor) { return ::fsync(descriptor.get()) == 0 || errno == EINVAL; }

bool SetExtendedAttribute(int descriptor, const std::string& name, std::string_view value) {
  std::string current(value.size() + 1, '\0');
  const ssize_t size = ::fgetxattr(descriptor, name.c_str(), current.data(), current.size());
  // A security module may refuse to set even the label that it has assigned.
  return (size >= 0 && std::string_view(current.data(), size) == value) ||
         ::fsetxattr(descriptor, name.c_str(), value.data(), value.size(), 0) == 0;
}

bool CopyExtendedAttributes(const fs::path& source, int destination) {
  ::fremovexattr(destination, "system.posix_acl_access");  // Inherited from the directory.
  std::string buffer(XATTR_LIST_MAX, '\0');
  const ssize_t list_size = ::listxattr(source.c_str(), buffer.data(), buffer.size());
  if (list_size < 0) return errno == ENOTSUP;
  std::string value(XATTR_SIZE_MAX, '\0');
  for (std::string_view names(buffer.data(), list_size); !names.empty();) {
    const std::string name(TakeToken(names, '\0'));
    if (name == "security.capability") continue;  // Any write removes it.
    const ssize_t size = ::getxattr(source.c_str(), name.c_str(), value.data(), value.size());
    if (size < 0 || !SetExtendedAttribute(destination, name, std::string_view(value.data(), size))) return false;
  }
  return true;
}

// Sets only what differs, since file systems without owners or permissions refuse the calls.
bool CopyAttributes(const fs::path& source, const struct stat& status, int destination) {
  struct stat current{};
  if (::fstat(destination, &current) != 0) return false;
  const bool has_owner = current.st_uid == status.st_uid && current.st_gid == status.st_gid;
  if (!has_owner && ::fchown(destination, status.st_uid, status.st_gid) != 0) return false;
  if (!CopyExtendedAttributes(source, destination)) return false;
  const mode_t mode = status.st_mode & ACCESSPERMS;
  return (current.st_mode & ACCESSPERMS) == mode || ::fchmod(destination, mode) == 0;
}

}  // namespace

Result<std::unique_ptr<OutputFile>> OutputFile::Open(const std::string& path) {
  std::unique_ptr<OutputFile> file(new OutputFile);
  file->path_ = path == "-" ? fs::path(path) : FollowLinks(path);
  struct stat existing{};
  const bool exists = ::stat(path.c_str(), &existing) == 0;
  const bool is_absent = !exists && errno == ENOENT;
  if (path == "-") {
    file->descriptor_ = FileDescriptor(::dup(STDOUT_FILENO));
  } else if (IsInProcFileSystem(file->path_) || (!is_absent && !S_ISREG(existing.st_mode))) {
    file->descriptor_ = FileDescriptor(OpenDirectly(exists ? file->path_ : fs::path(path)));
  } else if (is_absent || ::access(path.c_str(), W_OK) == 0) {
    file->CreateTemporaryFile(/*is_private=*/exists);
  }
  if (!file->descriptor_.is_open()) return MakeErrnoError("cannot write to {}", EscapeText(path));
  if (Status status = file->PrepareReplacement(); !status.ok()) return status;
  return file;
}

void OutputFile::CreateTemporaryFile(bool is_private) {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGPIPE}) {
    if (std::signal(signal, RemoveTemporaryFileAndExit) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
  std::signal(SIGXFSZ, SIG_IGN);
  temporary_path_ = path_.parent_path() / (".kaskade-get-" + GenerateRandomHex(8));
  path_to_remove = temporary_path_.c_str();
  descriptor_ =
      FileDescriptor(::open(temporary_path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, is_private ? 0600 : 0666));
}

OutputFile::~OutputFile() {
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
  path_to_remove = nullptr;
}

Status OutputFile::Write(std::string_view data) {
  while (!data.empty()) {
    const ssize_t size = ::write(descriptor_.get(), data.data(), data.size());
    if (size < 0 && errno == EAGAIN) {  // An inherited descriptor may be non-blocking.
      pollfd request{.fd = descriptor_.get(), .events = POLLOUT};
      ::poll(&request, 1, -1);
      continue;
    }
    if (size < 0) return MakeErrnoError("cannot write to {}", EscapeText(path_.string()));
    data.remove_prefix(size);
  }
  return {};
}

bool OutputFile::Rewind() {
  return !temporary_path_.empty() && ::ftruncate(descriptor_.get(), 0) == 0 &&
         ::lseek(descriptor_.get(), 0, SEEK_SET) == 0;
}

// Only a rename replaces contents atomically, so a file that a rename would change in other ways is refused.
Status OutputFile::PrepareReplacement() {
  struct stat existing{};
  if (temporary_path_.empty() || ::stat(path_.c_str(), &existing) != 0) return {};
  const auto refuse = [&](std::string_view cause) {
    return MakeError(StatusCode::kIoError,
                     "cannot replace {} atomically: {}; remove it first, or overwrite it with `get KEY - > FILE`",
                     EscapeText(path_.string()), cause);
  };
  if (existing.st_nlink > 1) return refuse(fmt::format("it has {} hard links", existing.st_nlink));
  if (CopyAttributes(path_, existing, descriptor_.get())) return {};
  // Another process may have removed the file meanwhile.
  if (errno == ENOENT) return {};
  return refuse(MakeErrnoError("a new file cannot get its owner {}:{}, permissions or extended attributes",
                               existing.st_uid, existing.st_gid)
                    .message());
}

Status OutputFile::Commit() {
  // `path_` may have changed during the download.
  if (Status status = PrepareReplacement(); !status.ok()) return status;
  if (!SyncDescriptor(descriptor_)) return MakeErrnoError("cannot write to {}", EscapeText(path_.string()));
  return temporary_path_.empty() ? Status() : RenameTemporaryFile();
}

Status OutputFile::RenameTemporaryFile() {
  BlockSignals();
  if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return MakeErrnoError("cannot create {}", EscapeText(path_.string()));
  }
  ReleaseTemporaryFile();
  // A directory may be writable and not readable.
  const FileDescriptor directory(::open(GetDirectory(path_).c_str(), O_RDONLY | O_CLOEXEC));
  if (directory.is_open() ? SyncDescriptor(directory) : ::syncfs(descriptor_.get()) == 0) return {};
  return {StatusCode::kOutcomeUnknown,
          MakeErrnoError("{} is replaced, but its directory cannot be synced", EscapeText(path_.string())).message()};
}

std::string OutputFile::ReleaseTemporaryFile() {
  path_to_remove = nullptr;
  return std::exchange(temporary_path_, {});
}

}  // namespace kaskade
