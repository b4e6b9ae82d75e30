#pragma once

// What both of a node's feed servers need to make a page.

#include "replication/group.h"

namespace kaskade {

// Whether `group` may give a status that counts for a pair.
bool IsFeedEligible(const Group& group);

// Returns a page without records that ends at the applied index. The caller sets `after_index`.
FeedPage MakeEmptyPage(const Replica& replica);

// Returns the header of a reply to the request with `tag`. Its code is kOk unless the node must refuse the request.
ReplyHeader MakeFeedReplyHeader(NodeContext& context, PeerId consumer, uint64_t tag, bool is_queue_full);

}  // namespace kaskade
