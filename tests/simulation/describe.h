#pragma once

// Text for traces and failures. A struct is its fields in declaration order.

#include <string>

#include "wire/network.h"
#include "witness/quorum.h"

namespace kaskade::simulation {

std::string Describe(PeerId peer);
std::string Describe(LogPosition position);
std::string Describe(const ObjectRecord& record);
std::string Describe(const LogEntry& entry);
std::string Describe(const GroupRow& row);
std::string Describe(const WitnessSet& witnesses);
std::string Describe(const NodeRecord& record);
std::string Describe(const Message& message);

struct Scenario;
std::string Describe(const Scenario& scenario);

}  // namespace kaskade::simulation
