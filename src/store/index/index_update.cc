#include "store/index/index_update.h"

#include <algorithm>

#include "store/index/index_keys.h"

namespace kaskade {

bool IsRecordKeyOf(std::string_view key, std::span<const GroupInstance> instances) {
  return !instances.empty() && !IsResultKey(key) && std::ranges::binary_search(instances, ParseIndexKeyInstance(key));
}

IndexUpdate::IndexUpdate(RunWriter& writer, const IndexVersion& base, std::span<const GroupInstance> replaced_instances)
    : writer_(writer), replaced_instances_(replaced_instances), cursor_(base.runs, DiskWait::kAllowed) {
  if (!replaced_instances.empty()) status_ = cursor_.Seek(MakeIndexKey(replaced_instances[0], IndexKeySpace::kByIndex));
}

void IndexUpdate::Add(std::string_view key, IndexValue value) {
  while (HasBaseEntry() && cursor_.key() < key) SkipBaseEntry();
  if (!status_.ok()) return;
  const bool is_in_base = cursor_.is_valid() && cursor_.key() == key;
  if (!is_in_base || cursor_.value() != value || !IsRecordKeyOf(key, replaced_instances_)) writer_.Add(key, value);
  if (is_in_base) status_ = cursor_.Advance();
}

Status IndexUpdate::Finish() {
  while (HasBaseEntry()) SkipBaseEntry();
  return status_.ok() ? writer_.Finish() : status_;
}

void IndexUpdate::SkipBaseEntry() {
  if (cursor_.value() && IsRecordKeyOf(cursor_.key(), replaced_instances_)) writer_.Add(cursor_.key(), std::nullopt);
  status_ = cursor_.Advance();
}

}  // namespace kaskade
