#include "store/files/layout.h"

#include <fmt/format.h>

#include "base/text.h"
#include "store/files/file_system.h"

namespace kaskade {
namespace {

template <typename T>
std::optional<T> ParseHexadecimal(std::string_view text) {
  return text.size() == 2 * sizeof(T) ? ParseUnsigned<T>(text, 16) : std::nullopt;
}

}  // namespace

std::filesystem::path Layout::GetInodeReservePath(size_t number) const {
  return directory / fmt::format("reserve-{}", number);
}

std::filesystem::path Layout::GetSegmentPath(SegmentId segment) const {
  return segments() / fmt::format("{:08x}", segment);
}

std::filesystem::path Layout::GetDamagedSegmentPath(SegmentId segment) const {
  return damaged() / GetSegmentPath(segment).filename();
}

std::filesystem::path Layout::GetBlobDirectory(GroupInstance instance) const {
  return blobs() / fmt::format("{:016x}", instance);
}

std::filesystem::path Layout::GetBlobPath(GroupInstance instance, RequestId blob) const {
  return GetBlobDirectory(instance) / fmt::format("{:016x}{:016x}", blob.client, blob.sequence);
}

std::filesystem::path Layout::GetPackPath(PackId pack) const { return packs() / fmt::format("{:08x}", pack); }

Result<std::vector<SegmentId>> Layout::ListSegments() const {
  const auto paths = ListDirectory(segments());
  if (!paths.ok()) return paths.status();
  std::vector<SegmentId> ids;
  for (const auto& path : *paths) {
    if (const auto id = ParseHexadecimal<SegmentId>(path.filename().string())) ids.push_back(*id);
  }
  return ids;
}

std::filesystem::path Layout::GetSuspendedBlobPath(GroupId group, RequestId blob) const {
  return suspended() / GetBlobPath(group, blob).lexically_relative(blobs());
}

std::optional<GroupInstance> ParseBlobDirectory(const std::filesystem::path& path) {
  return ParseHexadecimal<GroupInstance>(path.filename().string());
}

std::optional<PackId> ParsePackPath(const std::filesystem::path& path) {
  return ParseHexadecimal<PackId>(path.filename().string());
}

std::optional<RequestId> ParseBlobPath(const std::filesystem::path& path) {
  const std::string name = path.filename().string();
  if (name.size() != 32) return std::nullopt;
  const auto client = ParseHexadecimal<uint64_t>(name.substr(0, 16));
  const auto sequence = ParseHexadecimal<uint64_t>(name.substr(16));
  if (!client || !sequence) return std::nullopt;
  return RequestId{*client, *sequence};
}

}  // namespace kaskade
