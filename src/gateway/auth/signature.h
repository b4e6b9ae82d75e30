#pragma once

// AWS Signature Version 4.

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "gateway/auth/credentials.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {

inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

// Computes the signatures of one request: that of the request itself, then those of its chunks and its trailer, each
// of which covers the one before.
class SignatureChain {
 public:
  SignatureChain() = default;
  SignatureChain(std::string signing_key, std::string_view timestamp, std::string_view scope);

  // Each returns the next signature in hexadecimal.
  const std::string& SignRequest(std::string_view canonical_request);
  const std::string& SignChunk(std::string_view chunk_sha256);
  const std::string& SignTrailer(std::string_view canonical_trailer);

 private:
  const std::string& Sign(std::string_view kind, std::string_view content);

  std::string signing_key_;
  std::string timestamp_and_scope_;
  std::string signature_;
};

// `scope` is "DATE/REGION/s3/aws4_request".
std::string DeriveSigningKey(std::string_view secret, std::string_view scope);

// Throws SignatureDoesNotMatch unless the signatures are equal. Takes constant time.
void VerifySignature(std::string_view expected, std::string_view received);

struct Authentication {
  std::shared_ptr<const S3Credential> credential;  // Null for an unsigned request.
  std::string payload_hash;                        // The signed x-amz-content-sha256.
  SignatureChain chain;
  std::string_view access_key;  // Points into the request.
};

// Whether `request` claims to be signed, in any version. If so, it is never served as an anonymous one.
bool HasSignature(const S3Request& request);

// Verifies the signatures of requests. It accepts any region in a credential's scope. Not thread-safe.
class Authenticator {
 public:
  explicit Authenticator(S3Credentials credentials) {
    SetCredentials(std::make_shared<const S3Credentials>(std::move(credentials)));
  }

  // Requests that are already authenticated keep their credential.
  void SetCredentials(const std::shared_ptr<const S3Credentials>& credentials);

  // Throws S3Error unless `request` has a valid signature, in its Authorization header or its query, at `now_unix_s`.
  Authentication Authenticate(const S3Request& request, int64_t now_unix_s);
  // Throws S3Error unless `fields` have a valid signature, of version 4 or 2, of their field "policy".
  Authentication AuthenticateForm(const std::vector<Field>& fields) const;

 private:
  std::shared_ptr<const S3Credential> GetCredential(std::string_view access_key) const;

  std::shared_ptr<const S3Credentials> credentials_;
  std::map<std::string, std::string, std::less<>> signing_keys_;  // By "ACCESS_KEY/SCOPE"; verified ones only.
};

}  // namespace kaskade::gateway
