// Just-in-time linearization: the search keeps every configuration that the history so far allows, and applies a write
// as late as it can, which is when the step itself or one that depends on it ends.

#include "simulation/s3/linearizer.h"

#include <algorithm>
#include <bitset>
#include <cstring>
#include <map>
#include <optional>
#include <tuple>

#include "simulation/event_queue.h"

namespace kaskade::simulation::s3 {
namespace {

constexpr size_t kMaxPendingCount = 128;
constexpr size_t kMaxConfigurationCount = 2'000'000;

// One bit for each slot of a pending step.
using SlotSet = std::bitset<kMaxPendingCount>;

struct Configuration {
  State state{};
  SlotSet required_writes;  // Applied writes whose interval has an end.
  // Applied writes whose interval has no end, and reads that no state has satisfied yet. Each only restricts the
  // future.
  SlotSet restrictions;
};

// A set of configurations, without those that differ from an earlier one only by further restrictions.
class ConfigurationSet {
 public:
  bool Insert(const Configuration& added) {
    std::vector<SlotSet>& variants = variants_[added];
    if (std::ranges::any_of(variants, [&](const SlotSet& other) { return (other & ~added.restrictions).none(); })) {
      return false;
    }
    EraseSubsumed(added);
    variants.push_back(added.restrictions);
    return true;
  }

  void EraseSubsumed(const Configuration& by) {
    const auto found = variants_.find(by);
    if (found == variants_.end()) return;
    std::erase_if(found->second, [&](const SlotSet& other) { return (by.restrictions & ~other).none(); });
  }

  std::vector<Configuration> ListConfigurations() const {
    std::vector<Configuration> configurations;
    for (const auto& [key, variants] : variants_) {
      for (const SlotSet& variant : variants) configurations.push_back({key.state, key.required_writes, variant});
    }
    return configurations;
  }

 private:
  struct IgnoreRestrictions {
    bool operator()(const Configuration& left, const Configuration& right) const {
      return std::memcmp(&left, &right, offsetof(Configuration, restrictions)) < 0;
    }
  };

  std::map<Configuration, std::vector<SlotSet>, IgnoreRestrictions> variants_;
};

bool IsRead(const Step& step) { return step.written_cells == 0; }

class Linearizer {
 public:
  void StartStep(const Step& step) {
    const size_t slot = std::ranges::find(pending_, nullptr) - pending_.begin();
    if (slot == kMaxPendingCount) throw Failure("search too large: over {} pending steps", kMaxPendingCount);
    if (slot == pending_.size()) pending_.emplace_back();
    pending_[slot] = &step;
    if (!IsRead(step)) return;
    for (Configuration& configuration : frontier_) configuration.restrictions[slot] = !step.apply(configuration.state);
  }

  // Returns false if `step` cannot have happened.
  bool EndStep(const Step& step) {
    const size_t slot = std::ranges::find(pending_, &step) - pending_.begin();
    const std::vector<size_t> writes = ListRelatedWrites(slot);
    ConfigurationSet visited;
    ConfigurationSet ended;
    std::vector<Configuration> queue = std::move(frontier_);
    for (size_t index = 0; index < queue.size(); ++index) {
      if (index > kMaxConfigurationCount) throw Failure("search too large: over {} configurations", index);
      Configuration current = queue[index];
      if (IsRead(step) ? !current.restrictions[slot] : current.required_writes[slot]) {
        current.required_writes.reset(slot);
        ended.Insert(current);
        continue;
      }
      for (const size_t write : writes) {
        if (const auto next = ApplyWrite(current, write); next && visited.Insert(*next)) queue.push_back(*next);
      }
    }
    pending_[slot] = nullptr;
    // A configuration that another one can still reach need not be kept.
    for (const Configuration& configuration : ended.ListConfigurations()) {
      for (const size_t write : writes) {
        if (const auto next = write == slot ? std::nullopt : ApplyWrite(configuration, write))
          ended.EraseSubsumed(*next);
      }
    }
    frontier_ = ended.ListConfigurations();
    return !frontier_.empty();
  }

 private:
  // Returns the pending writes that conflict with the step in `slot`, directly or through other pending steps.
  std::vector<size_t> ListRelatedWrites(size_t slot) const {
    std::vector<size_t> related = {slot};
    for (size_t index = 0; index < related.size(); ++index) {
      const Step& step = *pending_[related[index]];
      for (size_t other_slot = 0; other_slot < pending_.size(); ++other_slot) {
        const Step* other = pending_[other_slot];
        if (other == nullptr || std::ranges::count(related, other_slot) != 0) continue;
        const uint64_t conflicts = (step.written_cells & (other->read_cells | other->written_cells)) |
                                   (step.read_cells & other->written_cells);
        if (conflicts != 0) related.push_back(other_slot);
      }
    }
    std::erase_if(related, [this](size_t related_slot) { return IsRead(*pending_[related_slot]); });
    return related;
  }

  std::optional<Configuration> ApplyWrite(const Configuration& current, size_t slot) const {
    if (current.required_writes[slot] || current.restrictions[slot]) return std::nullopt;
    const Step& step = *pending_[slot];
    const bool is_optional = step.interval.end == Interval::kUnbounded;
    Configuration next = current;
    if (!step.apply(next.state) || (is_optional && next.state == current.state)) return std::nullopt;
    (is_optional ? next.restrictions : next.required_writes).set(slot);
    for (size_t read = 0; read < pending_.size(); ++read) {
      if (next.restrictions[read] && IsRead(*pending_[read]) && pending_[read]->apply(next.state)) {
        next.restrictions.reset(read);
      }
    }
    return next;
  }

  std::vector<const Step*> pending_;  // By slot; null if the slot is free.
  std::vector<Configuration> frontier_ = {Configuration()};
};

}  // namespace

const Step* FindViolation(const std::vector<Step>& steps) {
  std::vector<std::pair<uint32_t, const Step*>> events;
  for (const Step& step : steps) {
    events.emplace_back(step.interval.start, &step);
    if (step.interval.end != Interval::kUnbounded) events.emplace_back(step.interval.end, &step);
  }
  std::ranges::sort(events);
  Linearizer linearizer;
  for (const auto& [position, step] : events) {
    if (position == step->interval.start) {
      linearizer.StartStep(*step);
    } else if (!linearizer.EndStep(*step)) {
      return step;
    }
  }
  return nullptr;
}

}  // namespace kaskade::simulation::s3
