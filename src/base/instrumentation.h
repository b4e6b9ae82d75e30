#pragma once

// Hooks for the simulator. Outside builds with KASKADE_SIMULATION they compile to nothing.
//
// KASKADE_COVER("name") counts a rare path; a simulator campaign fails if a name is never reached.
// KASKADE_PLANTED_BUG("name") is true while the simulator checks that it catches that bug, or if the environment
// variable KASKADE_PLANT names it.

#ifdef KASKADE_SIMULATION

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <map>
#include <string>
#include <string_view>

#define KASKADE_COVER(name) (++*::kaskade::kCoverageCounter<name>)
#define KASKADE_PLANTED_BUG(name) (*::kaskade::kPlantedBugSwitch<name>)

namespace kaskade {

// Both tables hold every name in the program before main starts. Not thread-safe.
inline std::map<std::string, uint64_t>& GetCoverageCounters() {
  static std::map<std::string, uint64_t> counters;
  return counters;
}

inline std::map<std::string, bool>& GetPlantedBugSwitches() {
  static std::map<std::string, bool> switches;
  return switches;
}

inline bool IsPlantedByEnvironment(std::string_view name) {
  const char* planted_name = std::getenv("KASKADE_PLANT");  // NOLINT(concurrency-mt-unsafe): runs before main.
  return planted_name != nullptr && name == planted_name;
}

template <size_t Size>
struct StringLiteral {
  constexpr StringLiteral(const char (&literal)[Size]) { std::copy_n(literal, Size, text); }
  char text[Size] = {};
};

template <StringLiteral Name>
inline uint64_t* const kCoverageCounter = &GetCoverageCounters()[Name.text];

template <StringLiteral Name>
inline bool* const kPlantedBugSwitch = &(GetPlantedBugSwitches()[Name.text] = IsPlantedByEnvironment(Name.text));

}  // namespace kaskade

#else

#define KASKADE_COVER(name) void()
#define KASKADE_PLANTED_BUG(name) false

#endif
