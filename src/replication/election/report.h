#pragma once

#include "replication/replica.h"

namespace kaskade {

// Rule P. Returns the state of `replica` for the sender of `request`, with the tail that it asks for.
Report MakeReport(const Replica& replica, const ReportRequest& request);
// Sends that report to the primary.
void SendReport(const Replica& replica, const ReportRequest& request);

}  // namespace kaskade
