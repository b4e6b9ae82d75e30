#include "store/index/group_index.h"

#include <list>

#include "base/instrumentation.h"
#include "base/status.h"
#include "store/fork.h"

namespace kaskade {
namespace {

constexpr size_t kSuffixOffset = sizeof(GroupInstance) + 1;

// Returns the lowest string above all that start with `prefix`. Requires: not all its bytes are 0xFF.
std::string GetPrefixLimit(std::string prefix) {
  while (prefix.back() == '\xFF') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

struct InstanceCursor {
  bool IsAtEnd() const { return !entries.is_valid() || !entries.key().starts_with(prefix); }
  std::string_view GetSuffix() const { return entries.key().substr(kSuffixOffset); }

  MergingCursor entries;
  std::string prefix;
  bool is_source = false;
};

}  // namespace

IndexRange IndexRange::FromIndex(IndexKeySpace space, LogIndex first_index) {
  IndexRange range{space};
  AppendBigEndian(first_index, range.first);
  return range;
}

bool GroupIndex::InheritsKey(std::string_view key) const {
  return !sources_.empty() && !IsSharedKey(key) && IsKeyInRange(key, range_);
}

// All lookups use one version, since a checkpoint may move the record between them.
RecordPointer GroupIndex::ReadRecord(std::string_view key, DiskWait wait) const {
  thread_local std::string buffer;
  const std::shared_ptr<const IndexVersion> version = index_.GetVersion();
  const size_t source_count = InheritsKey(key) ? sources_.size() : 0;
  for (size_t rank = 0; rank <= source_count; ++rank) {
    const GroupInstance instance = rank == 0 ? instance_ : sources_[rank - 1];
    const Result<IndexValue> result =
        index_.Get(*version, MakeIndexKey(instance, IndexKeySpace::kByKey, key), wait, buffer);
    if (!result.ok()) return nullptr;
    const IndexValue& value = *result;
    if (!value) continue;
    const IndexedRecord indexed = IndexedRecord::Parse(*value);
    return CachedRecord::Create(indexed.record, indexed.missing, indexed.location);
  }
  return CachedRecord::CreateAbsent(key);
}

// A locator of any of the instances is current, since a deletion marker hides that of a moved record.
std::pair<PayloadLocator, std::string> GroupIndex::FindLocator(std::string_view key) const {
  std::string index_key = MakeIndexKey(instance_, IndexKeySpace::kByKey, key);
  PayloadLocator locator = index_.FindLocator(index_key);
  for (size_t rank = 0; locator.IsEmpty() && rank < sources_.size() && InheritsKey(key); ++rank) {
    index_key = MakeIndexKey(sources_[rank], IndexKeySpace::kByKey, key);
    locator = index_.FindLocator(index_key);
  }
  return {locator, std::move(index_key)};
}

void GroupIndex::PlanLookup(std::string_view key, ReadPlan& plan) const {
  index_.PlanLookup(MakeIndexKey(instance_, IndexKeySpace::kByKey, key), plan);
  for (const GroupInstance source : sources_) index_.PlanLookup(MakeIndexKey(source, IndexKeySpace::kByKey, key), plan);
}

bool GroupIndex::ScanEntries(const IndexRange& range, const EntryVisitor& visit, DiskWait wait) const {
  if (!sources_.empty()) return index_.CheckScanStatus(MergeInstances(range, visit, wait));
  return index_.ScanWithMarkers(
      MakeIndexKey(instance_, range.space, range.first),
      GetPrefixLimit(MakeIndexKey(instance_, range.space, range.prefix)),
      [&](std::string_view key, IndexValue value) { return visit(key.substr(kSuffixOffset), value); }, wait);
}

bool GroupIndex::ScanValues(const IndexRange& range, const ValueVisitor& visit, DiskWait wait) const {
  return ScanEntries(
      range, [&](std::string_view /*suffix*/, IndexValue value) { return !value || visit(*value); }, wait);
}

Status GroupIndex::MergeInstances(const IndexRange& range, const EntryVisitor& visit, DiskWait wait) const {
  const std::shared_ptr<const IndexVersion> version = index_.GetVersion();
  std::list<InstanceCursor> cursors;
  for (size_t rank = 0; rank <= sources_.size(); ++rank) {
    const GroupInstance instance = rank == 0 ? instance_ : sources_[rank - 1];
    const std::string first_key = MakeIndexKey(instance, range.space, range.first);
    if (index_.IsHidden(first_key)) continue;
    cursors.push_back(
        {{version->runs, wait, ResultValues::kOmitted}, MakeIndexKey(instance, range.space, range.prefix), rank != 0});
    KASKADE_RETURN_IF_ERROR(cursors.back().entries.Seek(first_key));
  }
  const auto holds_own_record = [&](const InstanceCursor& cursor) {
    const IndexValue value = cursor.entries.value();
    if (!value || !cursor.is_source || KASKADE_PLANTED_BUG("scan_ignores_range")) return value.has_value();
    return InheritsKey(range.space == IndexKeySpace::kByKey ? cursor.GetSuffix()
                                                            : RecordView::ParseTrusted(*value).key);
  };
  for (std::string suffix;;) {
    cursors.remove_if([](const InstanceCursor& cursor) { return cursor.IsAtEnd(); });
    if (cursors.empty()) return {};
    suffix = std::ranges::min_element(cursors, {}, &InstanceCursor::GetSuffix)->GetSuffix();
    const auto holder = std::ranges::find_if(cursors, [&](const InstanceCursor& cursor) {
      return cursor.GetSuffix() == suffix && holds_own_record(cursor);
    });
    if (!visit(suffix, holder != cursors.end() ? holder->entries.value() : std::nullopt)) return {};
    for (InstanceCursor& cursor : cursors) {
      if (cursor.GetSuffix() == suffix) KASKADE_RETURN_IF_ERROR(cursor.entries.Advance());
    }
  }
}

}  // namespace kaskade
