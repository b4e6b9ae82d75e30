#include "wire/message_codec.h"

#include <boost/mp11/algorithm.hpp>

namespace kaskade {

void EncodeMessage(const Message& message, Encoder& encoder) {
  encoder.Write(message.index());
  std::visit([&](const auto& body) { encoder.Write(body); }, message);
}

std::optional<Message> DecodeMessage(std::string_view input, const Bytes* owner, const Bytes* attachment) {
  constexpr size_t kTypeCount = std::variant_size_v<Message>;
  std::optional<Message> message;
  Decoder decoder(input, owner, attachment);
  size_t type = kTypeCount;
  decoder.Read(type);
  if (type >= kTypeCount) return message;
  boost::mp11::mp_with_index<kTypeCount>(type, [&](auto index) {
    decoder.Read(std::get<index.value>(message.emplace(std::in_place_index<index.value>)));
  });
  if (!decoder.ok() || !decoder.remaining().empty() || decoder.HasUnusedAttachment()) message.reset();
  return message;
}

size_t MeasureMessage(const Message& message) {
  std::string output;
  Encoder encoder(output);
  EncodeMessage(message, encoder);
  return output.size();
}

}  // namespace kaskade
