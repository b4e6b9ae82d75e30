#include "cli/output_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

std::atomic<const char*> path_to_remove = nullptr;

void RemoveTemporaryFileAndExit(int signal) {
  if (const char* path = path_to_remove) ::unlink(path);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

mode_t GetDefaultFileMode() {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return 0666 & ~mask;
}

}  // namespace

Result<std::unique_ptr<OutputFile>> OutputFile::Open(const std::string& path) {
  std::unique_ptr<OutputFile> file(new OutputFile);
  file->path_ = path;
  struct stat existing{};
  const bool exists = ::stat(path.c_str(), &existing) == 0;
  if (path == "-") {
    file->descriptor_ = FileDescriptor(::dup(STDOUT_FILENO));
  } else if (exists && !S_ISREG(existing.st_mode)) {
    file->descriptor_ = FileDescriptor(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  } else if (!exists || ::access(path.c_str(), W_OK) == 0) {
    std::error_code error;
    if (exists) file->path_ = std::filesystem::canonical(path, error);  // Keeps a symbolic link.
    if (error) return MakeError(StatusCode::kIoError, "cannot resolve {}: {}", EscapeText(path), error.message());
    std::string name = file->path_.parent_path() / ".kaskade-get-XXXXXX";
    file->descriptor_ = FileDescriptor(::mkostemp(name.data(), O_CLOEXEC));
    if (file->descriptor_.is_open()) {
      file->temporary_path_ = name;
      path_to_remove = file->temporary_path_.c_str();
      for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
        if (std::signal(signal, RemoveTemporaryFileAndExit) == SIG_IGN) std::signal(signal, SIG_IGN);
      }
      ::fchmod(file->descriptor_.get(), exists ? existing.st_mode & 0777 : GetDefaultFileMode());
    }
  }
  if (!file->descriptor_.is_open()) return MakeErrnoError("cannot write to {}", EscapeText(path));
  return file;
}

OutputFile::~OutputFile() {
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
  path_to_remove = nullptr;
}

Status OutputFile::Write(std::string_view data) {
  while (!data.empty()) {
    const ssize_t size = ::write(descriptor_.get(), data.data(), data.size());
    if (size < 0) return MakeErrnoError("cannot write to {}", EscapeText(path_.string()));
    data.remove_prefix(size);
  }
  return {};
}

bool OutputFile::Rewind() {
  return !temporary_path_.empty() && ::ftruncate(descriptor_.get(), 0) == 0 &&
         ::lseek(descriptor_.get(), 0, SEEK_SET) == 0;
}

Status OutputFile::Commit() {
  if (temporary_path_.empty()) return {};
  if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return MakeErrnoError("cannot create {}", EscapeText(path_.string()));
  }
  path_to_remove = nullptr;
  temporary_path_.clear();
  return {};
}

}  // namespace kaskade
