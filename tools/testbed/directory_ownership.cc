#include "testbed/directory_ownership.h"

#include <algorithm>

#include "base/file.h"
#include "base/status.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkerFileName = "created-by-testbed";

bool IsMarked(const fs::path& directory) { return fs::exists(directory / kMarkerFileName); }

// Empty subdirectories, such as mount points that were prepared for the data, do not count.
bool ContainsFiles(const fs::path& path) {
  if (!fs::is_directory(path)) return fs::exists(fs::symlink_status(path));
  return std::ranges::any_of(fs::directory_iterator(path, fs::directory_options::skip_permission_denied),
                             [](const fs::directory_entry& entry) { return ContainsFiles(entry.path()); });
}

}  // namespace

Status CreateComponentDirectory(const ClusterLayout& layout, Component component) {
  const fs::path directory = layout.GetDirectory(component);
  return fs::create_directory(directory) ? WriteFile(directory / kMarkerFileName, "") : Status();
}

Status CheckComponentDirectories(const ClusterLayout& layout, std::span<const Component> components) {
  for (const Component component : components) {
    const fs::path directory = layout.GetDirectory(component);
    if (IsMarked(directory) || Process::HasRecord(directory) || !ContainsFiles(directory)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "{} holds files that the test bed did not create; use another directory", directory.string());
  }
  return {};
}

Status RemoveComponentDirectories(const ClusterLayout& layout) {
  const std::vector<Component> components = layout.ListComponents();
  for (const Component component : components) {
    const fs::path directory = layout.GetDirectory(component);
    if (IsMarked(directory) || !fs::exists(fs::symlink_status(directory))) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "the test bed does not delete {}, which lacks the file {}; use another directory",
                     directory.string(), kMarkerFileName);
  }
  for (const Component component : components) fs::remove_all(layout.GetDirectory(component));
  return {};
}

}  // namespace kaskade
