#include "objects/uploads/blob_access.h"

#include "wire/key_access.h"

namespace kaskade {

bool IsBlobUsed(const Store& store, GroupId group, RequestId blob) {
  return !Contains(store.ListUnusedBlobs(group), blob) && store.HasCompleteBlob(group, blob);
}

bool MayReadBlob(const NodeContext& context, PeerId sender, GroupId group, RequestId blob) {
  if (!IsRestricted(sender, context.map)) return true;
  if (const std::optional<std::string> key = context.store.FindReplacedKey(group, blob))
    return MayAccessKey(sender, context.map, *key);
  return MayUseRequestId(sender, context.map, blob) && !IsBlobUsed(context.store, group, blob);
}

}  // namespace kaskade
