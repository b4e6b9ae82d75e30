// Parses arbitrary bytes as a batch's operations and as a checkpoint. Accepted operations must survive re-encoding.

#include <cstddef>
#include <cstdint>

#include "base/check.h"
#include "base/codec.h"
#include "store/index/checkpoint_format.h"
#include "store/journal/journal_format.h"

namespace kaskade {
namespace {

// The checksums are left out: they would reject nearly every input before the parser sees it.
void ParseInput(std::string_view input) {
  Decode<Checkpoint>(input);
  if (input.size() < 2) return;
  const BatchHeader header{.operation_count = static_cast<uint8_t>(input[0]),
                           .payload_bytes = static_cast<uint8_t>(input[1])};
  const Location start = MakeLocation(1, 0);
  const auto operations = ParseOperations(header, start, input.substr(2));
  if (!operations) return;

  BatchBuilder builder(start, 1);
  for (const JournalOperation& parsed : *operations) {
    if (parsed.kind == OperationKind::kAppend || parsed.kind == OperationKind::kSetRecord) {
      KASKADE_CHECK(Decode<ObjectRecord>(parsed.data) == RecordView::ParseTrusted(parsed.data).ToRecord());
    }
    JournalOperation copy = parsed;
    builder.Add(copy, Bytes::FromString(std::string(parsed.payload_size, 'x')));
    KASKADE_CHECK(copy.location == parsed.location);
  }
  std::vector<std::string_view> parts;
  builder.AppendParts(parts);
  KASKADE_CHECK(ParseOperations(header, start, parts.back()).has_value());
}

}  // namespace
}  // namespace kaskade

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  kaskade::ParseInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
