#include "bench/listing_recorder.h"

#include <algorithm>
#include <utility>

namespace kaskade {

void ListingRecorder::RecordPage(const Operation& listing, std::span<const ListedKey> keys, bool is_truncated) {
  const uint32_t last_key = is_truncated ? keys.back().key : UINT32_MAX;
  // A higher key, such as a probe's, counts as omitted only once a page has shown it.
  const uint32_t allocated_end = population_.GetAllocatedEnd();
  const std::lock_guard lock(mutex_);
  pages_.push_back({listing.start_ns, listing.end_ns});
  for (uint32_t block = listing.key / kBlockSize; block <= std::min(last_key, allocated_end) / kBlockSize; ++block) {
    blocks_.try_emplace(block);
  }
  for (const ListedKey& listed : keys) {
    if (listed.key >= allocated_end) blocks_.try_emplace(listed.key / kBlockSize);
  }
  auto listed = keys.begin();
  const auto end_block = blocks_.upper_bound(last_key / kBlockSize);
  for (auto block = blocks_.lower_bound(listing.key / kBlockSize); block != end_block; ++block) {
    for (uint32_t offset = 0; offset < kBlockSize; ++offset) {
      const uint32_t key = (block->first * kBlockSize) + offset;
      if (key < listing.key || key > last_key) continue;
      Run& run = block->second[offset];
      if (listed != keys.end() && listed->key == key) {
        AddToRun(key, (listed++)->value, run);
      } else if (key < allocated_end || run.first_ended_page != kNoPage) {
        AddToRun(key, kNoValue, run);
      }
    }
  }
}

void ListingRecorder::RecordDeleteStart(uint32_t key) {
  const std::lock_guard lock(mutex_);
  const auto block = blocks_.find(key / kBlockSize);
  if (block != blocks_.end()) FinishRun(key, block->second[key % kBlockSize]);
}

std::vector<Operation> ListingRecorder::TakeOperations() {
  const std::lock_guard lock(mutex_);
  for (auto& [block, runs] : blocks_) {
    for (uint32_t offset = 0; offset < kBlockSize; ++offset) FinishRun((block * kBlockSize) + offset, runs[offset]);
  }
  blocks_.clear();
  pages_.clear();
  return std::exchange(operations_, {});
}

void ListingRecorder::AddToRun(uint32_t key, ValueId value, Run& run) {
  const auto page = static_cast<uint32_t>(pages_.size() - 1);
  if (run.first_ended_page == kNoPage || run.value != value) {
    FinishRun(key, run);
    run = {value, page, page};
    return;
  }
  if (pages_[page].end_ns < pages_[run.first_ended_page].end_ns) run.first_ended_page = page;
  if (pages_[page].start_ns > pages_[run.last_started_page].start_ns) run.last_started_page = page;
}

void ListingRecorder::FinishRun(uint32_t key, Run& run) {
  const auto add_operation = [&](uint32_t page) {
    operations_.push_back({.start_ns = pages_[page].start_ns,
                           .end_ns = pages_[page].end_ns,
                           .value = run.value,
                           .key = key,
                           .type = Operation::Type::kList,
                           .outcome = run.value == kNoValue ? Operation::Outcome::kNotFound : Operation::Outcome::kOk});
  };
  if (run.first_ended_page != kNoPage) add_operation(run.first_ended_page);
  if (run.last_started_page != run.first_ended_page) add_operation(run.last_started_page);
  run = {};
}

}  // namespace kaskade
