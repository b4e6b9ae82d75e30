#pragma once

// A completion needs its key unchanged during a synced write, and so loses every race against a loop of conditional
// writes. It then stores an intent record, for which those writes wait. The record only delays requests: it may be
// missed, lost or deleted at any time. `object_key` is the native key of the object.

#include <string>

#include "gateway/storage.h"

namespace kaskade::gateway {

// These two ignore failures. The sweeper deletes a record that stays.
Task<> WriteCompletionIntent(Storage& storage, std::string object_key);
Task<> DeleteCompletionIntent(Storage& storage, std::string object_key);

// Waits until `object_key` has no intent record, or deletes the record after 2 s.
Task<> YieldToCompletion(Storage& storage, std::string object_key);

}  // namespace kaskade::gateway
