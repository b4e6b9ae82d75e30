#include "node/data/message_prefetch.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/prefetch.h"

namespace kaskade {
namespace {

constexpr size_t kMaxEntryCount = 12;  // Of one message.

// A group that a message will change.
struct ChangedGroup {
  const Group* group = nullptr;
  LogIndex commit_index = 0;  // What the message may commit.
  RequestId request;          // Of a write.
};

template <typename Vector>
void PushIfRoom(Vector& values, const typename Vector::value_type& value) {
  if (values.size() < values.capacity()) values.push_back(value);
}

// Visits the entries that the message may trim or commit.
template <typename Visit>
void VisitOldestEntries(const ChangedGroup& changed, Visit visit) {
  const GroupLog& log = changed.group->replica().log;
  const LogIndex end = std::min({changed.commit_index, log.last().index, log.base().index + kMaxEntryCount});
  for (LogIndex index = log.base().index + 1; index <= end; ++index) visit(log.GetEntry(index));
}

}  // namespace

// Each loop reads only memory that an earlier loop has requested.
void PrefetchMessageState(const GroupTable& groups, const Store& store, std::span<const ReceivedMessage> messages) {
  boost::container::static_vector<const Group*, kMaxMessageBatchSize> read_groups;
  boost::container::static_vector<ChangedGroup, kMaxMessageBatchSize> changed_groups;
  boost::container::static_vector<KeyAccess, kMaxKeyAccessCount> accesses;
  const auto add_change = [&](GroupId group_id, LogIndex commit_index, RequestId request = {}) {
    if (const Group* group = groups.PrefetchGroup(group_id)) PushIfRoom(changed_groups, {group, commit_index, request});
  };
  for (const ReceivedMessage& received : messages) {
    if (const auto* read = std::get_if<ReadRequest>(&received.message)) {
      if (const Group* group = groups.PrefetchGroup(read->header.group)) PushIfRoom(read_groups, group);
      if (!read->key.empty()) PushIfRoom(accesses, {read->header.group, read->key, KeyAccess::Kind::kRead});
    } else if (const auto* write = std::get_if<WriteRequest>(&received.message)) {
      add_change(write->header.group, 0, write->request);
      PushIfRoom(accesses, {write->header.group, write->key, KeyAccess::Kind::kAppend});
    } else if (const auto* append = std::get_if<Append>(&received.message)) {
      add_change(append->header.group, append->commit_index);
      PushIfRoom(accesses, {append->header.group, {}, KeyAccess::Kind::kAppend});
    } else if (const auto* reply = std::get_if<AppendReply>(&received.message)) {
      add_change(reply->header.group, reply->durable_index);
    }
  }
  for (const Group* group : read_groups) group->PrefetchForRead();
  for (const ChangedGroup& changed : changed_groups) changed.group->PrefetchForChange();
  for (const ChangedGroup& changed : changed_groups) {
    VisitOldestEntries(changed, [](const LogEntry& entry) { PrefetchObject(entry); });
  }
  for (const ChangedGroup& changed : changed_groups) {
    if (changed.request != RequestId{}) changed.group->replica().log.results().PrefetchIndex(changed.request);
  }
  for (const ChangedGroup& changed : changed_groups) {
    const Replica& replica = changed.group->replica();
    VisitOldestEntries(changed, [&](const LogEntry& entry) {
      if (entry.payload) PrefetchPayloadStart(*entry.payload, 0);
      if (entry.index() <= replica.log.commit_index()) return;
      PrefetchBytes(entry.record.key.data(), entry.record.key.size());
      PushIfRoom(accesses, {replica.group, entry.record.key, KeyAccess::Kind::kApply, entry.index()});
    });
  }
  store.PrefetchMemory({accesses.data(), accesses.size()});
}

}  // namespace kaskade
