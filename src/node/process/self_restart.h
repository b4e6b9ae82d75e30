#pragma once

#include <string>

#include "store/disk/disk_store.h"

namespace kaskade {

// Executes the program again, with the same process ID and arguments. To other nodes that is a crash and a restart.
// Returns if the program cannot be executed.
void RestartProcess();

// For DiskStoreOptions::on_failure. Only a start can salvage an index that is damaged beyond its parity, so this then
// calls RestartProcess. Returns after any other failure.
void RestartAfterIndexDamage(StoreFailure failure, const std::string& message);

}  // namespace kaskade
