#pragma once

#include <string>
#include <vector>

#include "simulation/campaign.h"

namespace kaskade::simulation {

// Turns on each planted bug in `names`, and returns whether a seed catches each. Empty `names` stand for all bugs that
// regressions.txt does not leave to a unit test. A bug with a scenario there runs that scenario's schedules first.
bool CatchPlantedBugs(CampaignOptions options, const std::vector<std::string>& names);

// Prints the line for regressions.txt with the scenario, of those in `options.seeds`, whose schedules catch the planted
// bug `name` most often. Returns false if none catches it.
bool PinPlantedBug(const CampaignOptions& options, const std::string& name);

}  // namespace kaskade::simulation
