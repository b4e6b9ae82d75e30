#pragma once

#include <string_view>

#include "replication/replica.h"

namespace kaskade {

// Rule R: sends this voter's answer to `request`. A primary answers from its applied state, so it calls this after the
// read's barrier, or else with the key's `pending_index`. A replica answers with its newest applied or durable entry.
void AnswerRead(Replica& replica, PeerId client, const ReadRequest& request, bool from_primary,
                LogIndex pending_index = 0);

// Reads part of the inline payload of `key` at `position`, from the log or the store. Yields kNotFound if this member
// lacks that version.
void ReadInlinePayload(Replica& replica, std::string_view key, LogPosition position, uint64_t offset, uint32_t length,
                       Store::ReadCallback done);

// Returns the entry of `key` at `position` if the log holds it in memory with its payload, or else null.
const LogEntry* FindEntryWithPayload(const GroupLog& log, std::string_view key, LogPosition position);

// Whether `record` has an inline payload with the size and the checksum of `payload`.
bool IsInlinePayloadOf(const ObjectRecord& record, const Bytes& payload);

// Whether a read that has failed with `code` leaves open that the payload is intact.
inline bool IsReadError(StatusCode code) { return code == StatusCode::kUnavailable || code == StatusCode::kIoError; }

}  // namespace kaskade
