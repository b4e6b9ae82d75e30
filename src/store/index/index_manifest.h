#pragma once

// The files that name a version of the index (docs/formats.md).

#include <string>
#include <vector>

#include "store/index/index_version.h"

namespace kaskade {

struct ManifestRun {
  uint64_t id = 0;
  std::string first_key;
  std::vector<IndexFileInfo> files;
};

struct Manifest {
  uint64_t id = 0;  // Above the ID of each run and file.
  std::vector<ManifestRun> runs;
  std::vector<DroppedInstance> dropped_instances;
};

// A second copy of the two parts of the index without which no other part is usable.
struct ManifestBackup {
  Manifest manifest;
  std::string checkpoint;  // The value of the checkpoint's key.
};

Manifest MakeManifest(const IndexVersion& version);

// Returns the content of a file that holds `encoded` and its checksum.
std::string SealManifest(std::string encoded);

enum class FlippedBit : bool { kReject, kCorrect };
// The inverse. Yields kCorrupted if the file is damaged, unreadable or absent.
Result<std::string> ReadSealedManifest(const std::filesystem::path& path, FlippedBit flipped_bit);

}  // namespace kaskade
