#include "disk_store/file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <climits>

#include "base/check.h"
#include "base/status.h"

namespace kaskade {
namespace {

Status MakeFileError(std::string_view action, const std::filesystem::path& path, int error = errno) {
  StatusCode code = StatusCode::kIoError;
  if (error == ENOSPC || error == EDQUOT) code = StatusCode::kNoSpace;
  if (error == ENOENT) code = StatusCode::kNotFound;
  return MakeError(code, "cannot {} {}: {}", action, path.string(), std::generic_category().message(error));
}

Status MakeUnreadableError(const std::filesystem::path& path, uint64_t offset) {
  return MakeError(StatusCode::kCorrupted, "{} has no readable data at {}", path.string(), offset);
}

Result<std::shared_ptr<File>> OpenWithFlags(const std::filesystem::path& path, int flags) {
  FileDescriptor descriptor(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!descriptor.is_open()) return MakeFileError("open", path);
  // An access time update on each read costs time and dirties the inode. Only the file's owner may disable it.
  ::fcntl(descriptor.get(), F_SETFL, O_NOATIME);
  return std::make_shared<File>(path, std::move(descriptor));
}

}  // namespace

Result<std::shared_ptr<File>> File::Open(const std::filesystem::path& path) { return OpenWithFlags(path, O_RDWR); }

Result<std::shared_ptr<File>> File::OpenRequired(const std::filesystem::path& path) {
  auto file = Open(path);
  if (file.code() == StatusCode::kNotFound) return Status(StatusCode::kCorrupted, file.status().message());
  return file;
}

Status File::Read(uint64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const ssize_t size = ::pread(descriptor(), output.data(), output.size(), static_cast<off_t>(offset));
    if (size < 0 && errno == EINTR) continue;
    if (size < 0 && errno != EIO) return MakeFileError("read", path_);
    if (size <= 0) return MakeUnreadableError(path_, offset);
    output = output.subspan(size);
    offset += size;
  }
  return {};
}

Result<Bytes> File::ReadBytes(uint64_t offset, size_t size) const {
  char* memory = nullptr;
  Bytes bytes = Bytes::Allocate(size, &memory);
  KASKADE_RETURN_IF_ERROR(Read(offset, {memory, size}));
  return bytes;
}

bool File::ReadIfCached(uint64_t offset, std::span<char> output) const {
  const iovec vector{output.data(), output.size()};
  return ::preadv2(descriptor(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT) == std::ssize(output);
}

Status File::LoadIntoCache(uint64_t offset, size_t size) const {
  // Unlike readahead(2), this waits for the disk and reports its errors. It copies nothing.
  static const int sink = ::open("/dev/null", O_WRONLY | O_CLOEXEC);
  for (auto position = static_cast<off_t>(offset); size > 0;) {
    const ssize_t loaded_size = ::sendfile(sink, descriptor(), &position, size);
    if (loaded_size < 0 && errno == EINTR) continue;
    if (loaded_size < 0 && errno != EIO) return MakeFileError("read", path_);
    if (loaded_size <= 0) return MakeUnreadableError(path_, position);
    size -= loaded_size;
  }
  return {};
}

void File::StartWriteback(uint64_t offset, uint64_t size) const {
  ::sync_file_range(descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size), SYNC_FILE_RANGE_WRITE);
}

void File::StartReadahead(uint64_t offset, uint64_t size) const {
  ::posix_fadvise(descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
}

void File::EvictFromCache(uint64_t offset, uint64_t size) const {
  ::posix_fadvise(descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
}

bool File::SetDirect(bool direct) const {
  const int flags = ::fcntl(descriptor(), F_GETFL) & ~O_DIRECT;
  return ::fcntl(descriptor(), F_SETFL, flags | (direct ? O_DIRECT : 0)) == 0 && direct;
}

uint64_t File::GetSize() const {
  struct stat attributes{};
  KASKADE_CHECK(::fstat(descriptor(), &attributes) == 0);
  return attributes.st_size;
}

Result<std::shared_ptr<File>> FileSystem::CreateFile(const std::filesystem::path& path) {
  return OpenWithFlags(path, O_RDWR | O_CREAT);
}

Status FileSystem::Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) {
  boost::container::small_vector<iovec, 16> vectors;
  vectors.reserve(parts.size());
  for (const std::string_view part : parts) {
    if (!part.empty()) vectors.push_back({const_cast<char*>(part.data()), part.size()});
  }
  for (std::span<iovec> rest(vectors.data(), vectors.size()); !rest.empty();) {
    const int count = static_cast<int>(std::min<size_t>(rest.size(), IOV_MAX));
    const ssize_t result = ::pwritev(file.descriptor(), rest.data(), count, static_cast<off_t>(offset));
    if (result < 0 && errno == EINTR) continue;
    if (result < 0) return MakeFileError("write", file.path());
    size_t written = result;
    offset += written;
    for (; !rest.empty() && written >= rest.front().iov_len; rest = rest.subspan(1)) written -= rest.front().iov_len;
    if (written > 0)
      rest.front() = {static_cast<char*>(rest.front().iov_base) + written, rest.front().iov_len - written};
  }
  return {};
}

Status FileSystem::Resize(const File& file, uint64_t size) {
  return ::ftruncate(file.descriptor(), static_cast<off_t>(size)) == 0 ? Status()
                                                                       : MakeFileError("resize", file.path());
}

Status FileSystem::Allocate(const File& file, uint64_t size) {
  const int error = ::posix_fallocate(file.descriptor(), 0, static_cast<off_t>(size));
  return error == 0 ? Status() : MakeFileError("allocate", file.path(), error);
}

Status FileSystem::Sync(const File& file) {
  // Never kNoSpace: after a failed sync the kernel may have dropped the dirty pages, so a retry proves nothing.
  return ::fdatasync(file.descriptor()) == 0 ? Status() : MakeErrnoError("cannot sync {}", file.path().string());
}

Status FileSystem::SyncDirectory(const std::filesystem::path& path) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) return MakeFileError("open", path);
  return ::fsync(descriptor.get()) == 0 ? Status() : MakeErrnoError("cannot sync {}", path.string());
}

Status FileSystem::Rename(const std::filesystem::path& from, const std::filesystem::path& to) {
  return ::rename(from.c_str(), to.c_str()) == 0 ? Status() : MakeFileError("rename", from);
}

Status FileSystem::Remove(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  return !error || error.value() == ENOENT ? Status() : MakeFileError("remove", path, error.value());
}

DiskSpace FileSystem::GetSpace(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  return error ? DiskSpace() : DiskSpace{space.capacity, space.available};
}

Status FileSystem::CreateDirectory(const std::filesystem::path& path) {
  if (::mkdir(path.c_str(), 0700) == 0) return SyncDirectory(path.parent_path());
  return errno == EEXIST ? Status() : MakeFileError("create", path);
}

Status FileSystem::RemoveEntries(const std::filesystem::path& directory,
                                 const std::function<bool(const std::filesystem::path&)>& should_remove) {
  const auto paths = ListDirectory(directory);
  if (!paths.ok()) return paths.status();
  for (const std::filesystem::path& path : *paths) {
    if (should_remove(path)) KASKADE_RETURN_IF_ERROR(Remove(path));
  }
  return {};
}

Result<std::vector<std::filesystem::path>> ListDirectory(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error && error.value() != ENOENT) return MakeFileError("list", directory, error.value());
  std::ranges::sort(paths);
  return paths;
}

bool IsInMemory(const std::filesystem::path& path) {
  struct statfs attributes{};
  return ::statfs(path.c_str(), &attributes) == 0 && attributes.f_type == TMPFS_MAGIC;
}

}  // namespace kaskade
