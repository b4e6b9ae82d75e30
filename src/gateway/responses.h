#pragma once

// Responses, and parts of responses, that several operations have.

#include <string>
#include <string_view>

#include "gateway/layout.h"
#include "gateway/xml.h"

namespace kaskade::gateway {

// Answers a request that stored an object or a part from its body.
HttpResponse MakeUploadResponse(const Content& content, HttpResponse response = {});
XmlWriter StartCopyResult(std::string_view root_name, const Content& content, std::optional<uint64_t> modified_unix_us);
HttpResponse MakeEmptyResponse(int status);

// Does nothing if `version_id` is unset.
void AddVersionIdHeader(HttpResponse& response, std::optional<Version> version_id,
                        std::string_view name = "x-amz-version-id");

// These do nothing if there is no checksum.
void AddChecksumHeader(HttpResponse& response, const Checksum& checksum, uint32_t part_count = 0);
void AddChecksumElement(XmlWriter& xml, const Checksum& checksum, uint32_t part_count = 0);
void AddChecksumTypeHeader(HttpResponse& response, const Checksum& checksum);
void AddChecksumTypeElement(XmlWriter& xml, const Checksum& checksum);
void AddChecksumAlgorithmAndType(XmlWriter& xml, const Checksum& checksum);

// Returns a name such as "ChecksumCRC32C".
std::string GetChecksumElementName(Algorithm algorithm);

// All keys belong to one account.
void AddOwner(XmlWriter& xml, std::string_view element_name = "Owner");

}  // namespace kaskade::gateway
