#pragma once

#include "simulation/s3/history.h"

namespace kaskade::simulation::s3 {

// Throws Failure unless `history` is linearizable against a sequential model of buckets, objects and the ends of
// uploads. Each request is one atomic step, except that a copy to another key reads before it writes, and that a
// listing reads each name at its own time. An upload may end by itself after `upload_lifetime` of true time.
void CheckLinearizability(const History& history, Duration upload_lifetime);

}  // namespace kaskade::simulation::s3
