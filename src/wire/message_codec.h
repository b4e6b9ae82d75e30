#pragma once

#include <optional>
#include <string_view>

#include "base/codec.h"
#include "wire/message.h"

namespace kaskade {

// Writes the type number and the fields of `message`.
void EncodeMessage(const Message& message, Encoder& encoder);

// Returns nothing if `input` is not exactly one message. See Decoder for `owner` and `attachment`.
std::optional<Message> DecodeMessage(std::string_view input, const Bytes* owner = nullptr,
                                     const Bytes* attachment = nullptr);
// The same without a move of the result. After a failure, `message` has an unspecified value.
bool DecodeMessageInto(Message& message, std::string_view input, const Bytes* owner, const Bytes* attachment);

// Returns the size that EncodeMessage writes. It costs as much as encoding.
size_t MeasureMessage(const Message& message);

}  // namespace kaskade
