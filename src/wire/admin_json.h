#pragma once

#include <nlohmann/json.hpp>

#include "wire/admin_messages.h"

namespace kaskade {

// Marks the reply of a monitor that lacks etcd or some nodes, and does not hear another monitor, which may lead too.
// Its value lists the indexes of the monitors that it does not hear, or is `true`, which names none.
inline constexpr const char* kProvisionalField = "is_provisional";
// In a request: the user and the command line of the sending process, as it states them.
inline constexpr const char* kCallerField = "caller";
// In a `declare-lost` request: the microseconds from the first inspection of its plan until it was sent.
inline constexpr const char* kPlanAgeField = "plan_age_us";

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterHealth, leader_index, epoch, node_count, up_node_count, group_count,
                                   serving_group_count, clean_group_count, missing_count, handoff_count, is_balanced,
                                   is_map_store_ok, oldest_status_age_us)

// Never throws: invalid UTF-8 becomes U+FFFD. All other text that is not ASCII is escaped.
inline std::string FormatJson(const nlohmann::json& value, int indent = -1) {
  return value.dump(indent, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace);
}

}  // namespace kaskade
