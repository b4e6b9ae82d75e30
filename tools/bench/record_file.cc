#include "bench/record_file.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/file.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr std::string_view kRecordMagic = "kaskade bench record 4\n";

}  // namespace

Status SaveRecord(const std::filesystem::path& path, const RunRecord& record) {
  std::string contents(kRecordMagic);
  Encoder(contents).Write(record);
  contents += fmt::format("{:08x}", ComputeCrc32c(contents));
  return WriteFile(path, contents);
}

Result<RunRecord> LoadRecord(const std::filesystem::path& path) {
  constexpr size_t kChecksumSize = 8;
  const Result<std::string> contents = ReadFile(path, SIZE_MAX);
  if (!contents.ok()) return contents.status();
  const std::string_view body = std::string_view(*contents).substr(0, contents->size() - kChecksumSize);
  std::optional<RunRecord> record;
  if (body.starts_with(kRecordMagic) && contents->ends_with(fmt::format("{:08x}", ComputeCrc32c(body)))) {
    record = Decode<RunRecord>(body.substr(kRecordMagic.size()));
  }
  if (record) return std::move(*record);
  return MakeError(StatusCode::kCorrupted, "{} is not a complete file from `bench --record`", path.string());
}

}  // namespace kaskade
