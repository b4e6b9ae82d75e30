#include "store/index/record_cursor.h"

namespace kaskade {

constexpr size_t kPageRecordCount = 96;

RecordCursor::RecordCursor(StoreState& state, ScanQuery::Kind kind,
                           const std::function<bool(const GroupStorage&)>& includes_group)
    : state_(state), query_{.kind = kind, .limit = kPageRecordCount} {
  for (const auto& [id, group] : state.groups) {
    if (includes_group(*group)) groups_.push_back(id);
  }
}

RecordPage RecordCursor::ReadPage() {
  RecordPage page{groups_.back()};
  std::vector<std::string> keys;
  GroupStorage* group = state_.FindGroup(page.group);
  if (group != nullptr) {
    page.blob_instance = group->blob_instance;
    group->records.Scan(query_, [&](const RecordView& record) {
      keys.emplace_back(record.key);
      return true;
    });
  }
  for (const std::string& key : keys) {
    const CachedRecord* record = state_.FindRecord(page.group, key);
    if (record != nullptr) page.objects.push_back({record->Parse().ToRecord(), record->missing, record->location});
  }
  if (keys.size() < kPageRecordCount || page.objects.empty()) {
    groups_.pop_back();
    if (group == nullptr) {
      for (const GroupStorage* leaf : state_.ListLeaves(page.group)) groups_.push_back(leaf->header.id);
    }
    query_ = {.kind = query_.kind, .limit = kPageRecordCount};
  } else if (query_.kind == ScanQuery::Kind::kByKey) {
    query_.start_after = keys.back();
  } else {
    query_.after_index = page.objects.back().record.position.index;
  }
  return page;
}

void RecordCursor::LoadPage(Prefetcher& prefetcher, std::function<void(RecordPage)> done) {
  prefetcher.LoadScan(groups_.back(), query_,
                      [this, done = std::move(done)] { state_.context.Post([this, done] { done(ReadPage()); }); });
}

}  // namespace kaskade
