#pragma once

// A completion needs its key unchanged during a synced write, and so loses every race against a loop of conditional
// writes. It then stores an intent record, for which those writes wait. The record only delays requests: it may be
// missed, lost or deleted at any time. `object_key` is the native key of the object.

#include <array>
#include <string>
#include <string_view>

#include "gateway/storage.h"

namespace kaskade::gateway {

// These two ignore failures. The sweeper deletes a record that stays.
Task<> WriteCompletionIntent(Storage& storage, std::string object_key);
Task<> DeleteCompletionIntent(Storage& storage, std::string object_key);

// Waits until `object_key` has no intent record, or deletes the record after 2 s, or more on a slow network.
Task<> YieldToCompletion(Storage& storage, std::string object_key);

// A put without a condition supersedes a completion or changes the ETag that it requires, unless it repeats the key's
// content. This detects such puts, so that only they need to read the intent record. Not thread-safe.
class RecentPuts {
 public:
  // Returns whether a recent call had the same arguments. Only a hint.
  bool RecordPut(std::string_view object_key, std::string_view md5);

 private:
  std::array<size_t, 1024> hashes_{};
};

}  // namespace kaskade::gateway
