#include "bench/listed_etags.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/checksum.h"
#include "base/text.h"
#include "bench/payload.h"
#include "gateway/objects/digest.h"

namespace kaskade {
namespace {

constexpr size_t kChunkSize = size_t{64} << 10;

std::string ComputeMd5(ValueId value, const ByteRange& range) {
  gateway::Hasher hasher(gateway::Algorithm::kMd5);
  std::string chunk;
  for (uint64_t offset = 0; offset < range.length; offset += chunk.size()) {
    chunk.resize(std::min<uint64_t>(kChunkSize, range.length - offset));
    FillPayload(value, range.offset + offset, chunk);
    hasher.Update(chunk);
  }
  return hasher.Finish();
}

// Computed, since a put of unknown outcome has no response.
ValueId ComputeFingerprint(const Load& load, const Sample& put) {
  const ValueId value = put.operation.value;
  const uint64_t size = load.sizes[GetSizeClass(value)];
  if (put.purpose != Sample::Purpose::kMultipartCreate) {
    return MakeFingerprint(EncodeHex(ComputeMd5(value, {0, size})), size);
  }
  std::string digests;
  uint64_t part_count = 0;
  for (uint64_t offset = 0; offset < size || part_count == 0; offset += load.part_bytes, ++part_count) {
    digests += ComputeMd5(value, {offset, std::min(load.part_bytes, size - offset)});
  }
  const std::string digest = gateway::ComputeDigest(gateway::Algorithm::kMd5, digests);
  return MakeFingerprint(fmt::format("{}-{}", EncodeHex(digest), part_count), size);
}

bool HasFingerprint(const Operation& operation) {
  return operation.type == Operation::Type::kList && operation.outcome == Operation::Outcome::kOk;
}

}  // namespace

ValueId MakeFingerprint(std::string_view etag, uint64_t size) { return HashKey(etag, size) | 1; }

void ResolveFingerprints(const Load& load, std::span<const Sample> samples, std::span<Operation> history) {
  boost::unordered_flat_set<uint32_t> listed_keys;
  for (const Operation& operation : history) {
    if (HasFingerprint(operation)) listed_keys.insert(operation.key);
  }
  boost::unordered_flat_map<std::pair<uint32_t, ValueId>, ValueId> values;  // By key and fingerprint.
  for (const Sample& sample : samples) {
    const Operation& put = sample.operation;
    if (put.type != Operation::Type::kPut || !listed_keys.contains(put.key)) continue;
    const auto [entry, is_new] = values.try_emplace({put.key, ComputeFingerprint(load, sample)}, put.value);
    if (!is_new) entry->second = kNoValue;
  }
  for (Operation& operation : history) {
    if (!HasFingerprint(operation)) continue;
    const auto found = values.find({operation.key, operation.value});
    operation.value = found == values.end() ? kDamagedValue : found->second;
  }
}

}  // namespace kaskade
