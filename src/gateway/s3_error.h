#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

namespace kaskade::gateway {

struct ErrorCode {
  int http_status = 0;
  std::string_view name;

  bool operator==(const ErrorCode&) const = default;
};

inline constexpr ErrorCode kAuthorizationHeaderMalformed{400, "AuthorizationHeaderMalformed"};
inline constexpr ErrorCode kAuthorizationQueryParametersError{400, "AuthorizationQueryParametersError"};
inline constexpr ErrorCode kBadDigest{400, "BadDigest"};
inline constexpr ErrorCode kBadRequest{400, "BadRequest"};
inline constexpr ErrorCode kContentSha256Mismatch{400, "XAmzContentSHA256Mismatch"};
inline constexpr ErrorCode kEntityTooLarge{400, "EntityTooLarge"};
inline constexpr ErrorCode kEntityTooSmall{400, "EntityTooSmall"};
inline constexpr ErrorCode kHeaderSectionTooLarge{400, "RequestHeaderSectionTooLarge"};
inline constexpr ErrorCode kIncompleteBody{400, "IncompleteBody"};
inline constexpr ErrorCode kInvalidArgument{400, "InvalidArgument"};
inline constexpr ErrorCode kInvalidBucketName{400, "InvalidBucketName"};
inline constexpr ErrorCode kInvalidDigest{400, "InvalidDigest"};
inline constexpr ErrorCode kInvalidPart{400, "InvalidPart"};
inline constexpr ErrorCode kInvalidPartOrder{400, "InvalidPartOrder"};
inline constexpr ErrorCode kInvalidPolicyDocument{400, "InvalidPolicyDocument"};
inline constexpr ErrorCode kInvalidRequest{400, "InvalidRequest"};
inline constexpr ErrorCode kInvalidUri{400, "InvalidURI"};
inline constexpr ErrorCode kKeyTooLong{400, "KeyTooLongError"};
inline constexpr ErrorCode kMalformedPolicy{400, "MalformedPolicy"};
inline constexpr ErrorCode kMalformedPostRequest{400, "MalformedPOSTRequest"};
inline constexpr ErrorCode kMalformedTrailer{400, "MalformedTrailerError"};
inline constexpr ErrorCode kMalformedXml{400, "MalformedXML"};
inline constexpr ErrorCode kMaxMessageLengthExceeded{400, "MaxMessageLengthExceeded"};
inline constexpr ErrorCode kMaxPostPreDataLengthExceeded{400, "MaxPostPreDataLengthExceededError"};
inline constexpr ErrorCode kMetadataTooLarge{400, "MetadataTooLarge"};
inline constexpr ErrorCode kRequestTimeout{400, "RequestTimeout"};
inline constexpr ErrorCode kUnexpectedContent{400, "UnexpectedContent"};
inline constexpr ErrorCode kAccessDenied{403, "AccessDenied"};
inline constexpr ErrorCode kAccessForbidden{403, "AccessForbidden"};
inline constexpr ErrorCode kInvalidAccessKeyId{403, "InvalidAccessKeyId"};
inline constexpr ErrorCode kRequestTimeTooSkewed{403, "RequestTimeTooSkewed"};
inline constexpr ErrorCode kSignatureDoesNotMatch{403, "SignatureDoesNotMatch"};
inline constexpr ErrorCode kNoSuchBucket{404, "NoSuchBucket"};
inline constexpr ErrorCode kNoSuchBucketPolicy{404, "NoSuchBucketPolicy"};
inline constexpr ErrorCode kNoSuchCorsConfiguration{404, "NoSuchCORSConfiguration"};
inline constexpr ErrorCode kNoSuchKey{404, "NoSuchKey"};
inline constexpr ErrorCode kNoSuchLifecycleConfiguration{404, "NoSuchLifecycleConfiguration"};
inline constexpr ErrorCode kNoSuchUpload{404, "NoSuchUpload"};
inline constexpr ErrorCode kNoSuchVersion{404, "NoSuchVersion"};
inline constexpr ErrorCode kMethodNotAllowed{405, "MethodNotAllowed"};
inline constexpr ErrorCode kBucketAlreadyOwnedByYou{409, "BucketAlreadyOwnedByYou"};
inline constexpr ErrorCode kBucketNotEmpty{409, "BucketNotEmpty"};
inline constexpr ErrorCode kConditionalRequestConflict{409, "ConditionalRequestConflict"};
inline constexpr ErrorCode kInvalidBucketState{409, "InvalidBucketState"};
inline constexpr ErrorCode kMissingContentLength{411, "MissingContentLength"};
inline constexpr ErrorCode kPreconditionFailed{412, "PreconditionFailed"};
inline constexpr ErrorCode kInvalidRange{416, "InvalidRange"};
// The only error after which a write may have been applied.
inline constexpr ErrorCode kInternalError{500, "InternalError"};
inline constexpr ErrorCode kNotImplemented{501, "NotImplemented"};
inline constexpr ErrorCode kServiceUnavailable{503, "ServiceUnavailable"};
inline constexpr ErrorCode kSlowDown{503, "SlowDown"};
inline constexpr ErrorCode kInsufficientStorage{507, "InsufficientStorage"};

// Ends a request with an S3 error response. It does not leave the gateway module.
class S3Error : public std::runtime_error {
 public:
  template <typename... Args>
  S3Error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}

  ErrorCode code() const { return code_; }

 private:
  ErrorCode code_;
};

// The AWS Common Runtime recognizes an empty object by the size in this error.
class InvalidRangeError : public S3Error {
 public:
  explicit InvalidRangeError(uint64_t object_size)
      : S3Error(kInvalidRange, "The range selects none of the object's {} bytes.", object_size),
        object_size_(object_size) {}

  uint64_t GetObjectSize() const { return object_size_; }

 private:
  uint64_t object_size_;
};

// A read has found a delete marker.
class DeleteMarkerError : public S3Error {
 public:
  DeleteMarkerError(ErrorCode code, std::string version_id)
      : S3Error(code, "The version {} of the key is a delete marker.", version_id),
        version_id_(std::move(version_id)) {}

  const std::string& GetVersionId() const { return version_id_; }

 private:
  std::string version_id_;
};

// The object was replaced while it was read, and the old version is gone. A new read can succeed.
class ObjectReplacedError : public S3Error {
 public:
  explicit ObjectReplacedError(std::string_view message) : S3Error(kServiceUnavailable, "{}", message) {}
};

}  // namespace kaskade::gateway
