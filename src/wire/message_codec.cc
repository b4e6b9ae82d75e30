#include "wire/message_codec.h"

#include <boost/mp11/algorithm.hpp>

namespace kaskade {
namespace {

constexpr size_t kMaxSequenceMemory = size_t{32} << 20;

// The messages of small reads and writes are coded by one function each, without a call for each field.
template <typename Body>
concept FrequentMessage = boost::mp11::mp_contains<
    boost::mp11::mp_list<ReadRequest, ReadReply, WriteRequest, WriteReply, Append, AppendReply>, Body>::value;

template <typename Body>
void EncodeBody(const Body& body, Encoder& encoder) {
  encoder.Write(body);
}

template <FrequentMessage Body>
[[gnu::flatten]] void EncodeBody(const Body& body, Encoder& encoder) {
  encoder.Write(body);
}

template <typename Body>
void DecodeBody(Decoder& decoder, Body& body) {
  decoder.Read(body);
}

template <FrequentMessage Body>
[[gnu::flatten]] void DecodeBody(Decoder& decoder, Body& body) {
  decoder.Read(body);
}

}  // namespace

void EncodeMessage(const Message& message, Encoder& encoder) {
  encoder.Write(message.index());
  std::visit([&](const auto& body) { EncodeBody(body, encoder); }, message);
}

bool DecodeMessageInto(Message& message, std::string_view input, const Bytes* owner, const Bytes* attachment) {
  constexpr size_t kTypeCount = std::variant_size_v<Message>;
  Decoder decoder(input, owner, attachment);
  decoder.LimitSequenceMemory(kMaxSequenceMemory);
  size_t type = kTypeCount;
  decoder.Read(type);
  if (!decoder.ok() || type >= kTypeCount) return false;
  boost::mp11::mp_with_index<kTypeCount>(type,
                                         [&](auto index) { DecodeBody(decoder, message.emplace<index.value>()); });
  return decoder.ok() && decoder.remaining().empty() && !decoder.HasUnusedAttachment();
}

std::optional<Message> DecodeMessage(std::string_view input, const Bytes* owner, const Bytes* attachment) {
  std::optional<Message> message(std::in_place);
  if (!DecodeMessageInto(*message, input, owner, attachment)) message.reset();
  return message;
}

size_t MeasureMessage(const Message& message) {
  std::string output;
  Encoder encoder(output);
  EncodeMessage(message, encoder);
  return output.size();
}

}  // namespace kaskade
