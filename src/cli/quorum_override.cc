#include "cli/quorum_override.h"

#include "base/log.h"
#include "base/status.h"
#include "wire/admin_json.h"

namespace kaskade {

Result<std::optional<QuorumOverride>> PlanQuorumOverride(const AdminSession& session) {
  const Result<nlohmann::json> reply = session.CallMonitor({{"command", "rebuild-map"}, {"dry_run", true}});
  KASKADE_RETURN_IF_ERROR(reply.status());
  if (reply->contains("loss")) {
    return MakeError(StatusCode::kUnavailable,
                     "the leading monitor runs release 34df209; use the program of that release");
  }
  if (!reply->contains("missing_witnesses")) return std::optional<QuorumOverride>();
  return std::optional(QuorumOverride{
      reply->at("missing_witnesses"),
      fmt::format(
          "The map cannot change: {}.\n"
          "Continuing ASSUMES that neither etcd nor a disk of a running node has been restored or emptied, and that "
          "the "
          "absent nodes stay stopped until this command returns. If etcd is intact, the map loses nothing. "
          "Otherwise it may abandon epochs: groups may serve older values, and displaced writes go into quarantine.",
          EscapeText(reply->at("cause").get<std::string>()))});
}

Result<nlohmann::json> CommitQuorumOverride(const AdminSession& session, const QuorumOverride& plan) {
  return session.CallMonitor({{"command", "rebuild-map"}, {"missing_witnesses", plan.missing_witnesses}});
}

}  // namespace kaskade
