#include "store/files/file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <climits>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/status.h"
#include "store/files/injected_file_error.h"
#include "store/files/modeled_device.h"
#include "store/files/substitute_paths.h"
#include "store/salvage/read_error_guard.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

// Opened at the start of the process. A later open can fail for lack of descriptors, and reads would then seem damaged.
// That precedes main, so it must not take the number of a closed standard stream.
const int kNullDevice =
    ::fcntl(FileDescriptor(::open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1);

constexpr int kMaxAttemptCount = 3;  // They do not wait, since the node's thread reads too.
// The kernel evicts only whole folios, and none is larger.
constexpr uint64_t kMaxFolioSize = uint64_t{2} << 20;
constexpr Duration kDescriptorRetryInterval = 100ms;
// XFS reserves the worst case of a transaction: to create a file, 188 KiB on 320 MiB and 408 KiB on 2 TiB.
constexpr uint64_t kXfsTransactionBytes = uint64_t{1} << 20;
constexpr uint64_t kMaxXfsInodeBytes = 2048;

bool HasFileSystemType(const fs::path& path, int64_t type) {
  struct statfs attributes{};
  return ::statfs(path.c_str(), &attributes) == 0 && attributes.f_type == type;
}

bool IsDescriptorError(int error) { return error == EMFILE || error == ENFILE; }
bool IsAbsenceError(int error) { return error == ENOENT || IsDamagedInodeError(error); }

Status MakeFileError(StatusCode code, std::string_view action, const fs::path& path, int error) {
  return MakeError(code, "cannot {} {}: {}", action, path.string(), std::generic_category().message(error));
}

Status MakeFileError(std::string_view action, const fs::path& path, int error = errno) {
  const bool is_full = error == ENOSPC || error == EDQUOT;
  return MakeFileError(is_full ? StatusCode::kNoSpace : StatusCode::kIoError, action, path, error);
}

Status MakeLookupError(std::string_view action, const fs::path& path, int error) {
  if (IsAbsenceError(error)) return MakeFileError(StatusCode::kNotFound, action, path, error);
  if (error == EIO) return MakeFileError(StatusCode::kUnavailable, action, path, error);
  return MakeFileError(action, path, error);
}

// Runs `system_call` with `actual_path`, again after EIO. Returns its errno, or 0.
template <typename SystemCall>
int CallWithPath(const fs::path& actual_path, const SystemCall& system_call) {
  for (int attempt = 1;; ++attempt) {
    if (RunSystemCall(FileAccess::kLookup, actual_path, [&] { return system_call(actual_path.c_str()); }) >= 0)
      return 0;
    if (errno != EIO || attempt == kMaxAttemptCount) return errno;
  }
}

// The same for an existing file. After fsck has repaired a directory, files may be in it instead of in its substitute.
template <typename SystemCall>
int CallWithExistingPath(const fs::path& path, const SystemCall& system_call) {
  const fs::path actual_path = ResolvePath(path);
  const int error = CallWithPath(actual_path, system_call);
  if (IsDamagedInodeError(error) && FindSubstitute(path)) return CallWithPath(ResolvePath(path), system_call);
  return error == ENOENT && actual_path.native() != path.native() ? CallWithPath(path, system_call) : error;
}

auto MakeOpenCall(FileDescriptor& descriptor, int flags) {
  return [&descriptor, flags](const char* path) {
    descriptor = FileDescriptor(::open(path, flags | O_CLOEXEC, 0600));
    return descriptor.get();
  };
}

std::shared_ptr<File> MakeFile(const fs::path& path, FileDescriptor descriptor) {
  // An access time update on each read costs time and dirties the inode. Only the file's owner may disable it.
  ::fcntl(descriptor.get(), F_SETFL, O_NOATIME);
  return std::make_shared<File>(path, std::move(descriptor));
}

// Repeats `read_part`, a system call that takes an offset and a size, until it has transferred the range.
template <typename SystemCall>
Status TryReadRange(const File& file, uint64_t offset, size_t size, const SystemCall& read_part) {
  for (int failure_count = 0; size > 0;) {
    const ssize_t result =
        RunSystemCall(FileAccess::kRead, file.path(), [&] { return read_part(static_cast<off_t>(offset), size); });
    if (result == 0) return MakeError(StatusCode::kCorrupted, "{} ends before offset {}", file.path().string(), offset);
    if (result > 0) {
      offset += result;
      size -= result;
    } else if (++failure_count == kMaxAttemptCount) {
      return MakeFileError(StatusCode::kUnavailable, "read", file.path(), errno);
    }
  }
  return {};
}

template <typename SystemCall>
Status ReadRange(const File& file, uint64_t offset, size_t size, const SystemCall& read_part) {
  if (ModeledDevice* device = ModeledDevice::GetInstance()) device->Read(file.descriptor(), offset, size);
  const auto read = [&] { return TryReadRange(file, offset, size, read_part); };
  Status status = read();
  if (status.code() != StatusCode::kUnavailable) return status;
  return ReadErrorGuard::RetryRead(file, status, read);
}

// Returns an errno, or 0.
int VisitNames(const fs::path& actual_directory, const std::function<void(const std::string&)>& visit) {
  return CallWithPath(actual_directory, [&](const char* path) {
    std::error_code error;
    uint64_t entry_index = 0;
    for (fs::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
      if (ModeledDevice* device = ModeledDevice::GetInstance())
        device->ReadDirectoryEntry(actual_directory, entry_index++);
      visit(entry->path().filename().native());
    }
    errno = error.value();
    return error ? -1 : 0;
  });
}

Status RemoveTree(const fs::path& actual_path) {
  int error = CallWithPath(actual_path, ::remove);
  if (error == ENOTEMPTY) {
    Status status;
    error = VisitNames(actual_path, [&](const std::string& name) {
      if (status.ok()) status = RemoveTree(actual_path / name);
    });
    KASKADE_RETURN_IF_ERROR(status);
    if (error == 0) error = CallWithPath(actual_path, ::remove);
  }
  if (error == 0 || error == ENOENT) return {};
  Status status = MakeFileError("remove", actual_path, error);
  if (!IsDamagedInodeError(error) && error != EIO && error != ENOTEMPTY) return status;
  spdlog::warn("store: {}; it stays, and may need fsck", status.message());
  return {};
}

}  // namespace

Result<std::shared_ptr<File>> File::Open(const std::filesystem::path& path) {
  FileDescriptor descriptor;
  const int error = CallWithExistingPath(path, MakeOpenCall(descriptor, O_RDWR));
  if (error == EIO) ReadErrorGuard::RecordFailedOpen(path);
  if (error != 0) return MakeLookupError("open", path, error);
  if (ModeledDevice::GetInstance() != nullptr) std::ignore = GetFileSize(path);  // Waits for the inode.
  return MakeFile(path, std::move(descriptor));
}

Result<std::shared_ptr<File>> File::OpenRequired(const std::filesystem::path& path) {
  auto file = Open(path);
  if (file.code() == StatusCode::kNotFound) return Status(StatusCode::kCorrupted, file.status().message());
  return file;
}

Status File::Read(uint64_t offset, std::span<char> output) const {
  return ReadRange(*this, offset, output.size(), [&](off_t position, size_t size) {
    return ::pread(descriptor(), output.last(size).data(), size, position);
  });
}

Status File::ReadVerified(uint64_t offset, std::span<char> output, const std::function<bool()>& is_valid) const {
  for (int attempt = 0; attempt < 2; ++attempt) {
    KASKADE_RETURN_IF_ERROR(Read(offset, output));
    if (is_valid()) return {};
    const uint64_t start = offset / kMaxFolioSize * kMaxFolioSize;
    EvictFromCache(start, offset + output.size() + kMaxFolioSize - start);
  }
  return MakeError(StatusCode::kCorrupted, "the {} bytes at offset {} of {} have a wrong checksum", output.size(),
                   offset, path_.string());
}

Result<Bytes> File::ReadBytes(uint64_t offset, size_t size) const {
  char* memory = nullptr;
  Bytes bytes = Bytes::Allocate(size, &memory);
  KASKADE_RETURN_IF_ERROR(Read(offset, {memory, size}));
  return bytes;
}

bool File::ReadIfCached(uint64_t offset, std::span<char> output) const {
  ModeledDevice* const device = ModeledDevice::GetInstance();
  if (device != nullptr && !device->IsCached(descriptor(), offset, output.size())) {
    device->StartReadahead(descriptor(), offset, output.size());  // As Linux does since 5.9.
    return false;
  }
  const iovec vector{output.data(), output.size()};
  const int flags = device != nullptr ? 0 : RWF_NOWAIT;
  const auto read = [&] { return ::preadv2(descriptor(), &vector, 1, static_cast<off_t>(offset), flags); };
  return RunSystemCall(FileAccess::kRead, path_, read) == std::ssize(output);
}

Status File::LoadIntoCache(uint64_t offset, size_t size) const {
  // Unlike readahead(2), this waits for the disk and reports its errors. It copies nothing.
  return ReadRange(*this, offset, size,
                   [&](off_t position, size_t rest) { return ::sendfile(kNullDevice, descriptor(), &position, rest); });
}

void File::StartWriteback(uint64_t offset, uint64_t size) const {
  if (ModeledDevice* device = ModeledDevice::GetInstance()) device->StartWriteback(descriptor(), offset, size);
  ::sync_file_range(descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size), SYNC_FILE_RANGE_WRITE);
}

void File::StartReadahead(uint64_t offset, uint64_t size) const {
  if (ModeledDevice* device = ModeledDevice::GetInstance()) device->StartReadahead(descriptor(), offset, size);
  ::posix_fadvise(descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
}

void File::DisableReadahead() const { ::posix_fadvise(descriptor(), 0, 0, POSIX_FADV_RANDOM); }

void File::EvictFromCache(uint64_t offset, uint64_t size) const {
  if (ModeledDevice* device = ModeledDevice::GetInstance()) device->Evict(descriptor(), offset, size);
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

uint64_t File::GetAllocatedBytes() const {
  struct stat attributes{};
  return ::fstat(descriptor(), &attributes) == 0 ? static_cast<uint64_t>(attributes.st_blocks) * S_BLKSIZE : 0;
}

std::vector<AllocatedRange> File::ListAllocatedRanges() const {
  std::vector<AllocatedRange> ranges;
  for (off_t end = 0;;) {
    const off_t start = ::lseek(descriptor(), end, SEEK_DATA);
    end = start < 0 ? start : ::lseek(descriptor(), start, SEEK_HOLE);
    if (end <= start) return ranges;
    ranges.push_back({static_cast<uint64_t>(start), static_cast<uint64_t>(end - start)});
  }
}

int FileSystem::CreateEntry(const std::filesystem::path& path, bool is_replaced, const std::function<int()>& create) {
  int error = create();
  if ((IsDamagedInodeError(error) || error == EIO) && AddSubstitute(path, is_replaced)) error = create();
  if (error != ENOENT || !path.has_parent_path()) return error;
  const Status status = CreateDirectory(path.parent_path());
  if (status.ok()) return create();
  return status.code() == StatusCode::kNoSpace ? ENOSPC : EIO;
}

Result<std::shared_ptr<File>> FileSystem::CreateFile(const std::filesystem::path& path) {
  FileDescriptor descriptor;
  const int error = CreateEntry(path, /*is_replaced=*/false, [&] {
    return CallWithPath(ResolvePath(path), MakeOpenCall(descriptor, O_RDWR | O_CREAT));
  });
  if (IsDescriptorError(error)) return MakeFileError(StatusCode::kNoSpace, "open", path, error);
  if (error != 0) return MakeFileError("open", path, error);
  return MakeFile(path, std::move(descriptor));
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
    if (ModeledDevice* device = ModeledDevice::GetInstance()) device->Write(file.descriptor(), offset, written);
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
  // XFS needs free space for the whole range, also for the part that is allocated.
  const uint64_t old_size = file.GetSize();
  const uint64_t offset = file.GetAllocatedBytes() >= old_size ? old_size : 0;
  if (size <= offset) return {};
  const int error = ::posix_fallocate(file.descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size - offset));
  return error == 0 ? Status() : MakeFileError("allocate", file.path(), error);
}

Status FileSystem::Deallocate(const File& file, uint64_t offset, uint64_t size) {
  int result = 0;
  do {
    result = ::fallocate(file.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                         static_cast<off_t>(size));
  } while (result != 0 && errno == EINTR);
  return result == 0 || errno == EOPNOTSUPP ? Status() : MakeFileError("deallocate", file.path());
}

Status FileSystem::Sync(const File& file) {
  if (ModeledDevice* device = ModeledDevice::GetInstance()) device->Sync(file.descriptor());
  // Never kNoSpace: after a failed sync the kernel may have dropped the dirty pages, so a retry proves nothing.
  if (::fdatasync(file.descriptor()) == 0) return {};
  Status status = MakeErrnoError("cannot sync {}", file.path().string());
  file.EvictFromCache(0, 0);
  return status;
}

Status FileSystem::SyncDirectory(const std::filesystem::path& path) {
  FileDescriptor descriptor;
  int error = 0;
  // No caller can undo the change that it syncs.
  while (IsDescriptorError(error = CallWithPath(ResolvePath(path), MakeOpenCall(descriptor, O_RDONLY | O_DIRECTORY))))
    std::this_thread::sleep_for(kDescriptorRetryInterval);
  if (error != 0) return MakeLookupError("open", path, error);
  if (ModeledDevice* device = ModeledDevice::GetInstance()) device->SyncDirectory();
  return ::fsync(descriptor.get()) == 0 ? Status() : MakeErrnoError("cannot sync {}", path.string());
}

Status FileSystem::Rename(const std::filesystem::path& from, const std::filesystem::path& to) {
  const int error = CreateEntry(to, /*is_replaced=*/true, [&] {
    return CallWithPath(ResolvePath(to), [&](const char* path) { return ::rename(ResolvePath(from).c_str(), path); });
  });
  return error == 0 ? Status() : MakeLookupError("rename", from, error);
}

Status FileSystem::Remove(const std::filesystem::path& path) {
  std::ignore = GetFileSize(path);  // Finds any substitute.
  const fs::path actual_path = ResolvePath(path);
  // The original goes first, so that no crash leaves it without its substitute.
  if (actual_path.native() != path.native()) KASKADE_RETURN_IF_ERROR(RemoveTree(path));
  return RemoveTree(actual_path);
}

DiskSpace FileSystem::GetSpace(const std::filesystem::path& path) {
  struct statvfs space{};
  if (::statvfs(path.c_str(), &space) != 0) return {};
  DiskSpace disk{space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize, space.f_files, space.f_favail};
  if (!HasFileSystemType(path, XFS_SUPER_MAGIC)) return disk;
  disk.transaction_bytes = kXfsTransactionBytes;
  // XFS makes inodes from free blocks, and counts them as available. So only its blocks are short.
  if (disk.available_inodes >= disk.available_bytes / kMaxXfsInodeBytes) disk.total_inodes = 0;
  return disk;
}

Status FileSystem::CreateDirectory(const std::filesystem::path& path) {
  const int error = CreateEntry(path, /*is_replaced=*/false, [&] {
    return CallWithPath(ResolvePath(path), [](const char* actual_path) { return ::mkdir(actual_path, 0700); });
  });
  if (error == 0) return SyncDirectory(path.has_parent_path() ? path.parent_path() : ".");
  return error == EEXIST ? Status() : MakeFileError("create", path, error);
}

Status FileSystem::CreateLink(const std::filesystem::path& target, const std::filesystem::path& link) {
  const int error = CreateEntry(link, /*is_replaced=*/false, [&] {
    return CallWithPath(ResolvePath(link), [&](const char* path) { return ::link(ResolvePath(target).c_str(), path); });
  });
  if (error == 0 || error == EEXIST) return SyncDirectory(link.parent_path());
  return error == EPERM || error == EXDEV ? Status() : MakeFileError("create", link, error);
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

Status LoadSubstitutes(const std::filesystem::path& data_directory) {
  ResetSubstitutes(data_directory);
  const auto paths = ListDirectory(data_directory);
  if (!paths.ok()) return paths.status();
  // An entry may be a file or another user's directory. The store lists its own again, and then reports any error.
  for (const fs::path& path : *paths) std::ignore = VisitDirectory(path, [](const fs::path& /*entry*/) {});
  return {};
}

Result<uint64_t> GetFileSize(const std::filesystem::path& path) {
  struct stat attributes{};
  const int error =
      CallWithExistingPath(path, [&](const char* actual_path) { return ::stat(actual_path, &attributes); });
  if (error != 0) return MakeLookupError("look up", path, error);
  if (ModeledDevice* device = ModeledDevice::GetInstance()) device->ReadInode(attributes.st_ino);
  return static_cast<uint64_t>(attributes.st_size);
}

Status VisitDirectory(const std::filesystem::path& directory,
                      const std::function<void(const std::filesystem::path&)>& visit) {
  const int error = VisitNames(ResolvePath(directory), [&](const std::string& name) {
    const fs::path path = RecordDirectoryEntry(directory, name);
    if (ResolvePath(path).filename() == name) visit(path);
  });
  return error == 0 || IsAbsenceError(error) ? Status() : MakeLookupError("list", directory, error);
}

Result<std::vector<std::filesystem::path>> ListDirectory(const std::filesystem::path& directory) {
  std::vector<fs::path> paths;
  KASKADE_RETURN_IF_ERROR(VisitDirectory(directory, [&](const fs::path& path) { paths.push_back(path); }));
  std::ranges::sort(paths);
  paths.erase(std::ranges::unique(paths).begin(), paths.end());
  std::erase_if(paths, [](const fs::path& path) { return GetFileSize(path).code() == StatusCode::kNotFound; });
  return paths;
}

bool IsInMemory(const std::filesystem::path& path) {
  return ModeledDevice::GetInstance() == nullptr && HasFileSystemType(path, TMPFS_MAGIC);
}

}  // namespace kaskade
