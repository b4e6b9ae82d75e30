#include "wire/message.h"

#include <utility>

namespace kaskade {

Message::Message() = default;
Message::Message(const Message& other) = default;
Message::Message(Message&& other) noexcept = default;
Message& Message::operator=(const Message& other) = default;
Message& Message::operator=(Message&& other) noexcept = default;
Message::~Message() = default;

Message::Message(size_t type, void* body)
    : MessageVariant(boost::mp11::mp_with_index<std::variant_size_v<MessageVariant>>(type, [body](auto index) {
        using Body = std::variant_alternative_t<index.value, MessageVariant>;
        return MessageVariant(std::in_place_index<index.value>, std::move(*static_cast<Body*>(body)));
      })) {}

}  // namespace kaskade
