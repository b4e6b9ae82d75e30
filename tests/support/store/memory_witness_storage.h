#pragma once

#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "store/witness_storage.h"

namespace kaskade {

// The durable content of a witness file.
struct WitnessImage {
  uint64_t file_id = 0;
  std::vector<std::string> entries;
};

// A WitnessStorage whose syncs the test completes.
class MemoryWitnessStorage final : public WitnessStorage {
 public:
  // With `syncs_at_once`, each mutation is durable on return.
  explicit MemoryWitnessStorage(WitnessImage image = {.file_id = 1}, bool syncs_at_once = true)
      : image_(std::move(image)), syncs_at_once_(syncs_at_once) {}

  uint64_t GetFileId() const override { return image_.file_id; }
  std::vector<std::string> TakeEntries() override { return image_.entries; }
  Sequence Append(std::string entry) override { return AddMutation({false, {std::move(entry)}}); }
  Sequence Replace(std::vector<std::string> entries) override { return AddMutation({true, std::move(entries)}); }
  Sequence GetDurableSequence() const override { return durable_sequence_; }

  Sequence GetLastSequence() const { return durable_sequence_ + unsynced_mutations_.size(); }
  const WitnessImage& GetDurableImage() const { return image_; }

  // Requires: `sequence` <= GetLastSequence().
  void CompleteSync(Sequence sequence) {
    for (; durable_sequence_ < sequence; ++durable_sequence_, unsynced_mutations_.pop_front()) {
      Mutation& mutation = unsynced_mutations_.front();
      if (mutation.replaces_log) image_.entries.clear();
      for (std::string& entry : mutation.entries) image_.entries.push_back(std::move(entry));
    }
  }

 private:
  struct Mutation {
    bool replaces_log = false;
    std::vector<std::string> entries;
  };

  Sequence AddMutation(Mutation mutation) {
    unsynced_mutations_.push_back(std::move(mutation));
    if (syncs_at_once_) CompleteSync(GetLastSequence());
    return GetLastSequence();
  }

  WitnessImage image_;
  const bool syncs_at_once_;
  std::deque<Mutation> unsynced_mutations_;
  Sequence durable_sequence_ = 0;
};

}  // namespace kaskade
