#pragma once

// For tests and benchmarks.

#include "base/codec.h"
#include "store/files/file_system.h"
#include "store/index/checkpoint_format.h"
#include "store/index/index_manifest.h"

namespace kaskade {

// Returns the checkpoint in the backup of a store that may be open. It is empty if there is none, or if it is being
// replaced.
inline Checkpoint ReadSavedCheckpoint(const Layout& layout) {
  const auto paths = ListDirectory(layout.index());
  std::filesystem::path newest_path;
  for (const std::filesystem::path& path : paths.ok() ? *paths : std::vector<std::filesystem::path>()) {
    if (path.extension() == ".backup") newest_path = std::max(newest_path, path);
  }
  const Result<std::string> encoded = ReadSealedManifest(newest_path, FlippedBit::kReject);
  if (!encoded.ok()) return {};
  return Decode<Checkpoint>(Decode<ManifestBackup>(*encoded).value().checkpoint).value_or(Checkpoint());
}

}  // namespace kaskade
