#pragma once

// A stream of the cluster's changes that continues from a saved cursor (docs/changes.md).

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "kaskade/client.h"

namespace kaskade {

struct Change {
  enum class Kind : uint8_t {
    kPut,
    kDelete,  // Its key may be one that the stream has never shown.
    // The stream has missed deletes in the hash range, and repeats all its objects. A key that it does not show again
    // before kRescanEnd was deleted.
    kRescan,
    // The cluster has lost writes in the hash range, or cannot prove the contrary. The stream repeats all objects that
    // are left, maybe in older versions. A key that it does not show again may have been lost, not deleted.
    kLoss,
    kRescanEnd,  // Of a kRescan or a kLoss. Its range may be a part of theirs, if their group has split since.
  };

  Kind kind = Kind::kPut;
  ObjectInfo object;  // For kPut. Of a kDelete it has the key and the version.
  // For the other kinds: the keys whose GetKeyHash, shifted right by 32 bits, is in this closed range.
  uint32_t first_hash = 0;
  uint32_t last_hash = 0;
};

struct ChangePage {
  // The changes of one key are in order. A version that was soon replaced may be omitted.
  std::vector<Change> changes;
  // The stream has now shown every write that had completed before the first Read since the previous such page.
  bool is_current = false;
};

struct ChangeOptions {
  std::string prefix;
  std::string cursor;           // From GetCursor of a stream with the same prefix. Without one, all objects come first.
  bool skips_existing = false;  // Without a cursor, it omits the writes from before its first Read instead. A group
                                // none of whose voters answers that Read gives kRescan.
  uint32_t page_size = 1000;    // A page ends soon after this many changes.
};

// Make one call at a time, and none after the destruction of its client.
class ChangeStream {
 public:
  // Fails if `options.cursor` is malformed, or is of another cluster or prefix, or of a client with other access to the
  // keys of S3. Requires: `client` came from Client::Open.
  static Result<std::unique_ptr<ChangeStream>> Open(Client& client, const ChangeOptions& options);

  virtual ~ChangeStream() = default;

  // Yields a page once it has changes or is current. Fails with kUnavailable, and names a group, if the stream has come
  // no closer to being current for the client's timeout. It can be called again after any failure.
  virtual void Read(Callback<Result<ChangePage>> done) = 0;
  // Returns the position after the pages so far, in about 30 bytes for each group. Store it after their effects.
  virtual std::string GetCursor() const = 0;
};

}  // namespace kaskade
