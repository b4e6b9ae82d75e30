#pragma once

#include <algorithm>
#include <map>

#include "client/feed/feed_source.h"
#include "client/object_codec.h"

namespace kaskade::gateway {

// Completes `page` as a node would whose group holds `objects`, and no tombstones. Requires: `page.applied` is set.
inline FeedPage FillModelPage(FeedPage page, const std::map<std::string, Object>& objects, const FeedQuery& query,
                              uint32_t limit, const FeedFilter& filter) {
  std::multimap<LogIndex, const ObjectInfo*> newer_objects;
  for (const auto& [key, object] : objects) {
    if (object.info.version.index > query.after_index) newer_objects.emplace(object.info.version.index, &object.info);
  }
  page.group = query.group;
  page.after_index = query.after_index;
  page.last_request = page.applied;
  page.checked_source = query.source;
  page.through_index = page.applied.index;
  LogIndex previous_index = 0;
  uint32_t count = 0;
  for (const auto& [index, info] : newer_objects) {
    const bool is_past_query = query.through && info->version > *query.through;
    if (is_past_query || (count++ >= limit && index != previous_index)) {
      page.through_index = index - 1;
      page.is_truncated = !is_past_query;
      break;
    }
    previous_index = index;
    kaskade::ObjectRecord record{info->version,
                                 EntryKind::kPut,
                                 info->key,
                                 info->size,
                                 info->crc32c,
                                 info->modified_unix_us,
                                 *EncodeMetadata(info->metadata)};
    if (filter.Matches(record)) page.records.push_back(std::move(record));
  }
  return page;
}

}  // namespace kaskade::gateway
