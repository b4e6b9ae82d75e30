#pragma once

// What a history allows for the parts of uploads. A completion reads each part at its own time, so parts are checked as
// separate registers, outside the sequential model.

#include "simulation/s3/history.h"

namespace kaskade::simulation::s3 {

// Returns true if a response had shown the end of `upload` before `operation` started.
bool HasUploadEnded(const History& history, uint32_t upload, const Operation& operation);

// Returns true if, by the end of `operation`, `upload` may have expired or been aborted with an unknown
// outcome.
bool MayUploadEndUnobserved(const History& history, uint32_t upload, const Operation& operation, Duration lifetime);

// Throws Failure if an ended upload was used, or if a completion or a listing saw parts that it cannot have seen.
void CheckUploads(const History& history);

}  // namespace kaskade::simulation::s3
