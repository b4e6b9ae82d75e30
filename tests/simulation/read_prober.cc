#include "simulation/read_prober.h"

#include "client/operations/pair_read.h"
#include "map/retained_key.h"
#include "simulation/describe.h"

namespace kaskade::simulation {
namespace {

constexpr PeerId kProber = {Role::kClient, 9};
constexpr size_t kMaxAnswersPerKey = 24;

bool HaveSameContent(const ReadReply& left, const ReadReply& right) {
  const auto tie = [](const ReadReply& reply) {
    return std::tie(reply.member, reply.header.row_version, reply.pending_voters, reply.from_primary,
                    reply.record.position, reply.record.kind, reply.committed, reply.acknowledged, reply.pending_index,
                    reply.durable_index, reply.pending_index, reply.durable_index);
  };
  return tie(left) == tie(right);
}

}  // namespace

ReadProber::ReadProber(Cluster& cluster, Invariants& invariants, std::vector<std::string> keys)
    : cluster_(cluster), invariants_(invariants) {
  for (std::string& key : keys) keys_.push_back({.key = std::move(key)});
  cluster.fabric.AddObserver(std::bind_front(&ReadProber::HandleMessage, this));
}

void ReadProber::HandleMessage(PeerId sender, PeerId receiver, const Message& message) {
  if (receiver == kProber) {
    if (const auto* reply = std::get_if<ReadReply>(&message)) HandleReply(*reply);
    return;
  }
  // Probes follow the messages that change answers. Confirmations are left out, since probes cause them.
  const auto* append = std::get_if<Append>(&message);
  if (append != nullptr && !append->entries.empty() && append->entries.back().record.ChangesKey() &&
      !IsRetainedKey(append->entries.back().record.key)) {
    // That is a side record, if the entry has one that clients read.
    append->entries.back().VisitChanges([this](const ObjectRecord& record) {
      const auto state = std::ranges::find(keys_, record.key, &KeyState::key);
      if (state != keys_.end()) written_key_index_ = state - keys_.begin();
    });
  }
  const bool changes_answers = (append != nullptr && !append->entries.empty()) ||
                               std::holds_alternative<Report>(message) || std::holds_alternative<Offer>(message) ||
                               std::holds_alternative<MapUpdate>(message) ||
                               std::holds_alternative<WriteReply>(message);
  Environment& environment = cluster_.environment;
  if (!changes_answers || sender.role == Role::kClient || !environment.AreFaultsActive() ||
      !environment.random.DrawFlag(environment.scenario.read_probe_probability)) {
    return;
  }
  const Duration window = 2 * environment.scenario.network_delay + environment.scenario.sync_delay;
  environment.Schedule(environment.random.DrawDuration(10us, window), [this, &environment] {
    const size_t key_index =
        environment.random.DrawFlag(0.7) ? written_key_index_ : environment.random.DrawIndex(keys_.size());
    for (NodeProcess& node : cluster_.nodes) AskNode(node, key_index);
  });
}

void ReadProber::AskNode(NodeProcess& node, size_t key_index) {
  const KeyState& state = keys_[key_index];
  const GroupId group = cluster_.GetMap().GetGroupOfKey(state.key);
  if (!node.IsRunning() || cluster_.FindCopy(node.GetImage(), group) == nullptr) return;
  // A client's map may be older than the node's, and a faulty client may choose any group.
  Random& random = cluster_.environment.random;
  const LeafTable& rows = cluster_.GetMap().groups;
  GroupId asked_group = cluster_.FindStoredId(node.GetImage(), group);
  if (!rows.GetTree().IsRoot(asked_group) && random.DrawFlag(0.2))
    asked_group = random.DrawFlag(0.8) ? rows.GetTree().GetParent(asked_group) : random.DrawElement(rows.GetIds());
  const RowVersion asked_version = rows.IsRetired(asked_group) && random.DrawFlag(0.5)
                                       ? cluster_.history.GetLastRowVersion(asked_group)
                                       : RowVersion();
  Bound bound = state.returned;
  const ObjectRecord* committed = invariants_.GetLog(group).FindRecord(state.key);
  if (committed != nullptr && committed->position.index > bound.index) {
    bound = {committed->position.index, committed->kind == EntryKind::kDelete};
  }
  const ReadPath path = cluster_.environment.random.DrawOneOf(
      {ReadPath::kPair, ReadPath::kPair, ReadPath::kPair, ReadPath::kPair, ReadPath::kConfirm, ReadPath::kPrimary});
  if (path == ReadPath::kConfirm && !rows.GetTree().IsAncestorOrSelf(asked_group, group)) return;
  questions_.push_back({key_index, asked_group, path, bound});
  node.DeliverMessage(kProber, ReadRequest{.header = {questions_.size() - 1, asked_group, asked_version},
                                           .path = path,
                                           .key = state.key,
                                           .allow_pending = cluster_.environment.random.DrawFlag(0.5)});
}

void ReadProber::HandleReply(const ReadReply& reply) {
  if (reply.header.code != ReplyCode::kOk) return;
  const Question& question = questions_.at(reply.header.tag);
  KeyState& state = keys_[question.key_index];
  const GroupId group = cluster_.GetMap().GetGroupOfKey(state.key);
  if (cluster_.lost_groups.contains(group)) return;
  if (!cluster_.GetMap().groups.GetTree().IsAncestorOrSelf(question.group, group))
    throw Failure("foreign read: G{} answers for {}", question.group, state.key);
  Answer answer{reply, question.group, question.bound};
  if (question.path == ReadPath::kPrimary) return CheckResult(state, reply, answer, answer);

  const std::optional<GroupRow> row = cluster_.history.FindRow(question.group, reply.header.row_version);
  if (!row) throw Failure("{} names a row that does not exist", Describe(reply));
  for (const Answer& other : state.answers) {
    if (other.group != answer.group) continue;
    if (const ReadReply* result = DecidePairRead(*row, other.reply, reply)) CheckResult(state, *result, other, answer);
    if (const ReadReply* result = DecidePairRead(*row, reply, other.reply)) CheckResult(state, *result, answer, other);
  }
  // Of two equal answers, the one that was asked for later is the stronger test.
  std::erase_if(state.answers, [&](const Answer& other) {
    return other.group == answer.group && HaveSameContent(other.reply, reply) &&
           other.bound.index <= answer.bound.index;
  });
  state.answers.push_back(std::move(answer));
  if (state.answers.size() > kMaxAnswersPerKey) state.answers.pop_front();
}

void ReadProber::CheckResult(KeyState& state, const ReadReply& result, const Answer& first, const Answer& second) {
  const GroupId group = cluster_.GetMap().GetGroupOfKey(state.key);
  const Bound bound = first.bound.index < second.bound.index ? first.bound : second.bound;
  const LogPosition position = result.record.position;
  const bool is_absent = result.record.kind == EntryKind::kDelete;
  const bool is_purged = is_absent && position.term == 0;
  const bool is_current =
      is_purged ? invariants_.GetLog(group).HasDeleteAfter(state.key, bound.index) : position.index >= bound.index;
  if (!is_current && !(is_absent && bound.is_absent)) {
    throw Failure("stale read: {} of G{} was at index {} before both {} and {} were asked for", state.key, group,
                  bound.index, Describe(first.reply), Describe(second.reply));
  }
  if (is_purged || position.index <= state.returned.index) return;
  state.returned = {position.index, is_absent};
  invariants_.ClaimCommitted(group, position, "a read");
}

}  // namespace kaskade::simulation
