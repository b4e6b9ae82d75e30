#include "wire/names.h"

#include <fmt/format.h>

#include <array>
#include <boost/core/demangle.hpp>
#include <boost/mp11/algorithm.hpp>

namespace kaskade {

const char* GetRoleName(Role role) {
  constexpr std::array kNames{"node", "monitor", "client", "admin", "index server"};
  return static_cast<size_t>(role) < kRoleCount ? kNames[static_cast<size_t>(role)] : "unknown role";
}

std::string DescribePeer(PeerId peer) {
  const bool has_stable_id = peer.role == Role::kNode || peer.role == Role::kMonitor || peer.role == Role::kIndex;
  return has_stable_id ? fmt::format("{} {}", GetRoleName(peer.role), peer.id) : GetRoleName(peer.role);
}

std::string GetMessageTypeName(size_t type) {
  return boost::mp11::mp_with_index<std::variant_size_v<Message>>(type, [](auto index) {
    return boost::core::demangle(typeid(std::variant_alternative_t<index.value, Message>).name());
  });
}

}  // namespace kaskade
