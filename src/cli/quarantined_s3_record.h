#pragma once

// The S3 records in a quarantine, and what the objects that the gateways serve need of them.

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cli/gateway_session.h"
#include "cli/s3_name.h"

namespace kaskade {

struct QuarantinedS3Record {
  // Returns nothing unless the key of `item`, which must outlive the result, is an S3 key.
  static std::optional<QuarantinedS3Record> Parse(const QuarantineItem& item);

  const ObjectRecord& GetRecord() const { return item->version.record; }
  bool IsDelete() const { return GetRecord().kind == EntryKind::kDelete; }

  const QuarantineItem* item = nullptr;
  S3Name name;
  ObjectInfo info;
  std::optional<gateway::ObjectRecord> object;  // Set for the put of an object or a version that has its metadata.
  bool is_superseded = false;                   // Set by ParseS3Records.
};

using S3RecordSpan = std::span<const QuarantinedS3Record>;

std::vector<QuarantinedS3Record> ParseS3Records(std::span<const QuarantineItem> items);

// Whether `live` is a record of the same bytes and headers as `record`, or both are delete markers.
bool HasSameContent(const ObjectInfo& live, const QuarantinedS3Record& record);

// The functions below throw S3Error.

// Returns the record of the version `version_id` of `key`, which is at the object's own key if it has not been moved.
std::optional<ObjectInfo> FindLiveVersion(GatewaySession& session, const gateway::BucketIdentity& bucket,
                                          const std::string& key, Version version_id);
// Reads the object or the version `name` whole, as GetObject does.
Status CheckReadable(GatewaySession& session, const S3Name& name);

// Returns the live object or version that consists of each part among `records`, if there is one.
std::map<const QuarantineItem*, S3Name> FindOwnersOfParts(GatewaySession& session, S3RecordSpan records);

// Returns the items among `records` whose bytes a live object lacks, each with that object.
std::map<const QuarantineItem*, S3Name> FindNeededRecords(GatewaySession& session, S3RecordSpan records);

}  // namespace kaskade
