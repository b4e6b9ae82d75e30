#pragma once

// A real deployment may use the same directory names as a local cluster. So the test bed writes into a directory, or
// deletes it, only with proof that it holds no other program's data.

#include <span>

#include "testbed/cluster_layout.h"

namespace kaskade {

// Creates the directory of `component` unless it exists, and marks it as one that RemoveComponentDirectories may
// delete.
Status CreateComponentDirectory(const ClusterLayout& layout, Component component);

// Fails unless the directory of each of `components` is marked, records a process of the test bed, or holds no file.
Status CheckComponentDirectories(const ClusterLayout& layout, std::span<const Component> components);

// Deletes the directories of all components. Fails, and deletes nothing, if one exists and is not marked.
Status RemoveComponentDirectories(const ClusterLayout& layout);

}  // namespace kaskade
