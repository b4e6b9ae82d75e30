#include "store/blob/blob_user_search.h"

namespace kaskade {
namespace {

constexpr size_t kPageRecordCount = 1024;
constexpr size_t kMaxWaitingBlobCount = 4096;

}  // namespace

void BlobUserSearch::AddBlob(BlobKey blob) {
  const bool is_searched = blob.instance == instance_ && searched_blobs_.contains(blob.id);
  if (!is_searched && waiting_blobs_.size() < kMaxWaitingBlobCount) waiting_blobs_.insert(blob);
  if (!std::exchange(is_running_, true)) LoadPage();
}

void BlobUserSearch::RemoveBlob(BlobKey blob) {
  waiting_blobs_.erase(blob);
  if (blob.instance == instance_) searched_blobs_.erase(blob.id);
}

void BlobUserSearch::LoadPage() {
  while (groups_.empty() || searched_blobs_.empty()) {
    groups_.clear();
    searched_blobs_.clear();
    after_index_ = 0;
    is_running_ = !waiting_blobs_.empty();
    if (!is_running_) return;
    instance_ = waiting_blobs_.begin()->instance;
    while (!waiting_blobs_.empty() && waiting_blobs_.begin()->instance == instance_)
      searched_blobs_.insert(waiting_blobs_.extract(waiting_blobs_.begin()).value().id);
    for (const GroupStorage* group : state_.ListRelatives(instance_)) groups_.push_back(group->header.id);
  }
  prefetcher_.LoadScan(groups_.back(), {.after_index = after_index_, .limit = kPageRecordCount},
                       [this] { SearchPage(); });
}

void BlobUserSearch::SearchPage() {
  const GroupId group_id = groups_.back();
  GroupStorage* group = state_.FindGroup(group_id);
  std::vector<std::pair<RequestId, std::string>> users;
  size_t record_count = 0;
  if (group != nullptr) {
    group->records.Scan({.after_index = after_index_, .limit = kPageRecordCount}, [&](const RecordView& record) {
      ++record_count;
      after_index_ = record.position.index;
      if (record.blob && searched_blobs_.erase(*record.blob) != 0) users.emplace_back(*record.blob, record.key);
      return true;
    });
  }
  if (record_count < kPageRecordCount) {
    groups_.pop_back();
    after_index_ = 0;
  }
  if (group == nullptr) {
    for (const GroupStorage* leaf : state_.ListLeaves(group_id)) groups_.push_back(leaf->header.id);
  }
  for (const auto& [blob, key] : users) handle_user_({instance_, blob}, key);
  state_.context.Post([this] { LoadPage(); });
}

}  // namespace kaskade
