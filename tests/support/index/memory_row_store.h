#pragma once

#include <map>
#include <vector>

#include "index/row_store.h"

namespace kaskade {

// A RowStore that can lose its latest writes. Not thread-safe, and no write may happen while an iterator exists.
class MemoryRowStore final : public RowStore {
 public:
  using Rows = std::map<std::string, std::string, std::less<>>;

  Result<std::vector<std::optional<std::string>>> ReadRows(std::span<const std::string> keys) override {
    std::vector<std::optional<std::string>> values;
    for (const std::string& key : keys) values.push_back(FindValue(key));
    return values;
  }

  Status WriteRows(std::span<const RowWrite> writes) override {
    std::vector<RowWrite>& undo_writes = undo_log_.emplace_back();
    for (const RowWrite& write : writes) {
      undo_writes.insert(undo_writes.begin(), {write.key, FindValue(write.key)});
      Apply(write);
    }
    return {};
  }

  std::unique_ptr<RowIterator> OpenIterator(std::string end_key) override {
    return std::make_unique<Iterator>(rows_, std::move(end_key));
  }

  const Rows& GetRows() const { return rows_; }
  size_t GetWriteCount() const { return undo_log_.size(); }
  // Keeps the first `count` calls of WriteRows.
  void TruncateWrites(size_t count) {
    for (; undo_log_.size() > count; undo_log_.pop_back()) {
      for (const RowWrite& write : undo_log_.back()) Apply(write);
    }
  }

 private:
  class Iterator final : public RowIterator {
   public:
    Iterator(const Rows& rows, std::string end_key) : rows_(rows), end_key_(std::move(end_key)) {}

    std::optional<Row> Seek(std::string_view key) override { return MoveTo(rows_.lower_bound(key)); }
    std::optional<Row> Next() override { return MoveTo(std::next(position_)); }
    Status GetStatus() const override { return {}; }

   private:
    std::optional<Row> MoveTo(Rows::const_iterator position) {
      position_ = position;
      if (position == rows_.end() || position->first >= end_key_) return std::nullopt;
      return Row{position->first, position->second};
    }

    const Rows& rows_;
    const std::string end_key_;
    Rows::const_iterator position_;
  };

  std::optional<std::string> FindValue(const std::string& key) const {
    const auto found = rows_.find(key);
    return found == rows_.end() ? std::nullopt : std::optional(found->second);
  }

  void Apply(const RowWrite& write) {
    if (write.value) {
      rows_[write.key] = *write.value;
    } else {
      rows_.erase(write.key);
    }
  }

  Rows rows_;
  std::vector<std::vector<RowWrite>> undo_log_;
};

}  // namespace kaskade
