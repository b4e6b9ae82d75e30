#include "store/index/index_manifest.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "store/scrub/bit_correction.h"

namespace kaskade {
namespace {

struct SealedManifest {
  uint32_t crc32c = 0;
  std::string encoded;
};

}  // namespace

Manifest MakeManifest(const IndexVersion& version) {
  Manifest manifest{.id = version.id, .dropped_instances = version.dropped_instances};
  for (const SortedRun& run : version.runs) {
    ManifestRun& saved = manifest.runs.emplace_back(ManifestRun{run.id, run.first_key});
    for (const auto& file : run.files) saved.files.push_back(file->info());
  }
  return manifest;
}

std::string SealManifest(std::string encoded) {
  const uint32_t crc32c = ComputeCrc32c(encoded);
  return Encode(SealedManifest{crc32c, std::move(encoded)});
}

Result<std::string> ReadSealedManifest(const std::filesystem::path& path, FlippedBit flipped_bit) {
  const auto file = File::OpenRequired(path);
  if (!file.ok()) return file.status();
  std::string bytes((*file)->GetSize(), '\0');
  SealedManifest sealed;
  const auto is_valid = [&] {
    sealed = Decode<SealedManifest>(bytes).value_or(SealedManifest());
    return !sealed.encoded.empty() && sealed.crc32c == ComputeCrc32c(sealed.encoded);
  };
  const Status status = (*file)->ReadVerified(0, bytes, is_valid);
  if (status.ok() || (flipped_bit == FlippedBit::kCorrect && SearchFlippedBit(bytes, is_valid))) {
    return std::move(sealed.encoded);
  }
  return IsDamage(status) ? Status(StatusCode::kCorrupted, status.message()) : status;
}

}  // namespace kaskade
