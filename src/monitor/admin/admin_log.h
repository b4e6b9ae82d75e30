#pragma once

// The log lines that tell who ran which admin command (docs/operations.md). Each names the admin's ID, which is random
// for each process.

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "wire/network.h"

namespace kaskade {

// For the first request of a connection from `address`.
void LogAdminCaller(PeerId admin, const std::string& address, const AdminRequest& request);
// For a request that is queued for an epoch, and for its end.
void LogAdminRequest(PeerId admin, nlohmann::json request);
void LogAdminOutcome(PeerId admin, const Result<nlohmann::json>& outcome);

}  // namespace kaskade
