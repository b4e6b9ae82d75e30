#pragma once

// What the models of this directory add to search.h: mutants by name, and a goal state.

#include "../search.h"

using Byte = uint8_t;

inline std::string mutant_name;
#define IS_MUTANT(name)                                \
  ([] {                                                \
    static const bool is_active = mutant_name == name; \
    return is_active;                                  \
  }())

inline Action MakeAction(const char* format, int first = 0, int second = 0) {
  return {format, static_cast<Byte>(first), static_cast<Byte>(second)};
}

// The mutant `forbid_goal` makes the goal state a violation, which shows that the configuration reaches it.
template <typename Model>
int SearchSplitModel(const Model& model, Arguments& arguments) {
  struct CheckedModel : Model {
    const char* FindViolation(const typename Model::State& state) const {
      return IS_MUTANT("forbid_goal") && this->IsGoal(state) ? "goal" : Model::FindViolation(state);
    }
  };
  mutant_name = arguments.TakeString("mutant");
  arguments.RejectUnknown();
  return SearchStates(CheckedModel{model}, 100'000'000);
}
