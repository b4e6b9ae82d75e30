#include "node/process/witness_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <optional>
#include <thread>
#include <utility>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/log.h"
#include "base/random.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr size_t kFrameHeaderSize = 2 * sizeof(uint32_t);  // The size of the body, and its checksum.
constexpr uint64_t kMinFileSize = uint64_t{64} << 10;
// Each file holds this many times the log's size, so that a witness outlasts its compactions on a full disk.
constexpr uint64_t kPreallocationFactor = 3;
constexpr Duration kDiskFullRetryInterval = 100ms;

struct FrameBody {
  uint64_t file_id = 0;
  uint64_t generation = 0;
  std::vector<std::string> entries;
};

struct ParsedLog {
  FrameBody contents;  // With the entries of all frames. `generation` is 0 if there is no valid frame.
  uint64_t size = 0;
  uint32_t checksum = 0;
};

uint32_t LoadInteger(std::string_view bytes) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
}

std::string EncodeFrameHeader(uint32_t body_size, uint32_t checksum) {
  std::string header(kFrameHeaderSize, '\0');
  auto* const bytes = reinterpret_cast<unsigned char*>(header.data());
  boost::endian::store_little_u32(bytes, body_size);
  boost::endian::store_little_u32(bytes + sizeof(uint32_t), checksum);
  return header;
}

// Each checksum continues the previous one, so the log ends at a torn frame and at the remains of an earlier log.
ParsedLog ParseLog(std::string_view bytes, uint32_t owner_checksum) {
  ParsedLog log{.checksum = owner_checksum};
  while (bytes.size() - log.size >= kFrameHeaderSize) {
    const std::string_view frame = bytes.substr(log.size);
    const std::string_view encoded_body = frame.substr(kFrameHeaderSize, LoadInteger(frame));
    const uint32_t checksum = ComputeCrc32c(encoded_body, log.checksum);
    if (checksum != LoadInteger(frame.substr(sizeof(uint32_t)))) break;
    std::optional<FrameBody> body = Decode<FrameBody>(encoded_body);
    if (!body) break;
    log.contents.file_id = body->file_id;
    log.contents.generation = body->generation;
    std::ranges::move(body->entries, std::back_inserter(log.contents.entries));
    log.size += kFrameHeaderSize + encoded_body.size();
    log.checksum = checksum;
  }
  return log;
}

Result<ParsedLog> ReadLog(const std::filesystem::path& path, uint32_t owner_checksum) {
  const auto file = File::Open(path);
  if (file.code() == StatusCode::kNotFound) return ParsedLog();
  if (!file.ok()) return file.status();
  const Result<Bytes> bytes = (*file)->ReadBytes(0, (*file)->GetSize());
  if (!bytes.ok()) return bytes.status();
  return ParseLog(bytes->view(), owner_checksum);
}

}  // namespace

Result<std::unique_ptr<WitnessFile>> WitnessFile::Open(WitnessFileOptions options) {
  const std::string directory = options.directory.string();
  KASKADE_RETURN_IF_ERROR(options.file_system->CreateDirectory(directory));
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeErrnoError("cannot lock data directory {}", directory);
    return MakeError(StatusCode::kUnavailable, "data directory {} is in use by another process", directory);
  }
  auto file = std::make_unique<WitnessFile>(std::move(options), std::move(lock));
  KASKADE_RETURN_IF_ERROR(file->RecoverLog());
  return file;
}

WitnessFile::WitnessFile(WitnessFileOptions options, FileDescriptor lock)
    : options_(std::move(options)),
      lock_(std::move(lock)),
      owner_checksum_(ComputeCrc32c(fmt::format("{}/{}", options_.cluster_id, options_.node_id))) {}

WitnessFile::~WitnessFile() {
  is_closing_ = true;
  writer_.Stop();
}

std::filesystem::path WitnessFile::GetFilePath(size_t index) const {
  return options_.directory / fmt::format("witness-{}", index);
}

Status WitnessFile::RecoverLog() {
  bool is_readable = true;
  for (size_t index = 0; index < files_.size(); ++index) {
    Result<ParsedLog> log = ReadLog(GetFilePath(index), owner_checksum_);
    if (!log.ok()) {
      if (!IsDamage(log.status())) return log.status();
      spdlog::warn("{}; the witness file gets a new ID", log.status().message());
      KASKADE_RETURN_IF_ERROR(options_.file_system->Remove(GetFilePath(index)));
      is_readable = false;
    } else if (log->contents.generation > end_.generation) {
      end_ = {log->contents.generation, log->size, log->checksum};
      file_id_ = log->contents.file_id;
      recovered_entries_ = std::move(log->contents.entries);
    }
  }
  if (!is_readable || end_.generation == 0) {
    file_id_ = std::max<uint64_t>(GenerateRandomInteger(), 1);
    recovered_entries_.clear();
    Replace({});
    return {};
  }
  // A killed process may have left its last frame in the page cache only.
  const auto file = File::Open(GetFilePath(end_.generation % files_.size()));
  return file.ok() ? options_.file_system->Sync(**file) : file.status();
}

Sequence WitnessFile::Append(std::string entry) {
  const std::lock_guard lock(mutex_);
  batch_.entries.push_back(std::move(entry));
  return ScheduleWrite();
}

Sequence WitnessFile::Replace(std::vector<std::string> entries) {
  const std::lock_guard lock(mutex_);
  batch_.replaces_log = true;
  batch_.entries = std::move(entries);
  return ScheduleWrite();
}

Sequence WitnessFile::ScheduleWrite() {
  if (batch_.sequence == 0) writer_.Submit([this] { WritePendingBatch(); });
  return batch_.sequence = ++last_sequence_;
}

void WitnessFile::WritePendingBatch() {
  Batch batch;
  {
    const std::lock_guard lock(mutex_);
    std::swap(batch, batch_);
  }
  if (is_closing_) return;
  // The delay precedes the write, so that an injected power loss drops what it would find unsynced.
  if (options_.delay_sync) options_.delay_sync();
  Status status = WriteBatch(batch);
  if (status.code() == StatusCode::kNoSpace) spdlog::warn("{}; the witness waits for free space", status.message());
  while (status.code() == StatusCode::kNoSpace) {
    std::this_thread::sleep_for(kDiskFullRetryInterval);
    if (is_closing_) return;
    status = WriteBatch(batch);
  }
  if (status.ok()) {
    durable_sequence_ = batch.sequence;
  } else {
    is_closing_ = true;
  }
  options_.handle_sync(status);
}

Status WitnessFile::WriteBatch(const Batch& batch) {
  const LogEnd start = batch.replaces_log ? LogEnd{end_.generation + 1, 0, owner_checksum_} : end_;
  const std::string body = Encode(FrameBody{file_id_, start.generation, batch.entries});
  const LogEnd end = {start.generation, start.offset + kFrameHeaderSize + body.size(),
                      ComputeCrc32c(body, start.checksum)};
  const Status allocation = AllocateFiles(std::max(kMinFileSize, std::bit_ceil(kPreallocationFactor * end.offset)));
  const std::shared_ptr<File>& file = files_[end.generation % files_.size()];
  // The frame may fit although the files cannot grow.
  if (!allocation.ok() && (allocation.code() != StatusCode::kNoSpace || file == nullptr)) return allocation;
  const std::string header = EncodeFrameHeader(static_cast<uint32_t>(body.size()), end.checksum);
  const std::array<std::string_view, 2> parts = {header, body};
  KASKADE_RETURN_IF_ERROR(options_.file_system->Write(*file, start.offset, parts));
  KASKADE_RETURN_IF_ERROR(options_.file_system->Sync(*file));
  end_ = end;
  return {};
}

Status WitnessFile::AllocateFiles(uint64_t size) {
  if (size <= allocated_size_) return {};
  FileSystem& file_system = *options_.file_system;
  for (size_t index = 0; index < files_.size(); ++index) {
    if (files_[index] != nullptr) continue;
    const auto file = file_system.CreateFile(GetFilePath(index));
    if (!file.ok()) return file.status();
    KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(options_.directory));
    files_[index] = *file;
  }
  for (const std::shared_ptr<File>& file : files_) KASKADE_RETURN_IF_ERROR(file_system.Allocate(*file, size));
  allocated_size_ = size;
  return {};
}

}  // namespace kaskade
