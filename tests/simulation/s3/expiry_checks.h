#pragma once

#include "simulation/s3/history.h"

namespace kaskade::simulation::s3 {

// Throws Failure unless, by `now`, a rule for `object` may have been in effect while its version from `write_time` had
// that rule's age in true time.
void CheckExpiry(const History& history, uint32_t object, TimePoint write_time, TimePoint now, Duration day_length);

// Returns the shortest time after which a rule of `history`, or else `upload_lifetime`, may abort an upload.
Duration FindMinUploadLifetime(const History& history, Duration upload_lifetime, Duration day_length);

}  // namespace kaskade::simulation::s3
