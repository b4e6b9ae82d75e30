#include "gateway/auth/signature.h"

#include <fmt/compile.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "base/base64.h"
#include "gateway/http/date.h"
#include "gateway/objects/digest.h"
#include "gateway/s3_error.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kAlgorithmName = "AWS4-HMAC-SHA256";
constexpr std::string_view kEmptySha256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
constexpr int64_t kMaxClockSkewSeconds = int64_t{15} * 60;
constexpr uint64_t kMaxExpirySeconds = uint64_t{7} * 24 * 3600;
constexpr size_t kMaxCachedSigningKeys = 1024;

// What a request states about its signature.
struct SignatureFields {
  bool presigned = false;
  std::string_view credential;
  std::string_view signed_headers;
  std::string_view signature;
  std::string_view timestamp;
  std::string_view payload_hash;
};

[[noreturn]] void RefuseOtherAlgorithm() {
  throw S3Error(kNotImplemented, "Only {} is supported. In boto3, use Config(signature_version='s3v4').",
                kAlgorithmName);
}

SignatureFields ParseAuthorizationHeader(const S3Request& request, std::string_view header) {
  if (TakeToken(header, ' ') != kAlgorithmName) RefuseOtherAlgorithm();
  SignatureFields fields;
  for (std::string_view value : SplitList(header)) {
    const std::string_view name = TakeToken(value, '=');
    if (name == "Credential") fields.credential = value;
    if (name == "SignedHeaders") fields.signed_headers = value;
    if (name == "Signature") fields.signature = value;
  }
  fields.timestamp = request.FindHeader("x-amz-date").value_or(request.FindHeader("date").value_or(""));
  fields.payload_hash = request.FindHeader("x-amz-content-sha256").value_or("");
  if (fields.payload_hash.empty()) throw S3Error(kInvalidRequest, "The header x-amz-content-sha256 is missing.");
  return fields;
}

SignatureFields ParseSignatureFields(const S3Request& request) {
  const auto header = request.FindHeader("authorization");
  const auto algorithm = request.FindParameter("X-Amz-Algorithm");
  if (header && algorithm) throw S3Error(kInvalidArgument, "The request has both Authorization and X-Amz-Algorithm.");
  if (header && !header->empty()) return ParseAuthorizationHeader(request, *header);
  if (!HasSignature(request)) throw S3Error(kAccessDenied, "The request is not signed.");
  if (algorithm != kAlgorithmName) RefuseOtherAlgorithm();
  return {.presigned = true,
          .credential = request.FindParameter("X-Amz-Credential").value_or(""),
          .signed_headers = request.FindParameter("X-Amz-SignedHeaders").value_or(""),
          .signature = request.FindParameter("X-Amz-Signature").value_or(""),
          .timestamp = request.FindParameter("X-Amz-Date").value_or(""),
          .payload_hash = request.FindHeader("x-amz-content-sha256").value_or(kUnsignedPayload)};
}

// Returns the request's time as "YYYYMMDDTHHMMSSZ".
std::string ValidateTime(const S3Request& request, const SignatureFields& fields, int64_t now_unix_s) {
  const std::optional<int64_t> time = ParseDate(fields.timestamp);
  if (!time || *time < 0) throw S3Error(kAccessDenied, "The request needs a valid x-amz-date or Date.");
  const int64_t age = now_unix_s - *time;
  if (fields.presigned) {
    const std::string_view expiry_text = request.FindParameter("X-Amz-Expires").value_or("");
    if (expiry_text.starts_with('-')) throw S3Error(kAccessDenied, "Request has expired");
    const auto expiry = ParseUnsigned(expiry_text);
    if (!expiry || *expiry > kMaxExpirySeconds) {
      throw S3Error(kAuthorizationQueryParametersError, "X-Amz-Expires must be 0 to {}.", kMaxExpirySeconds);
    }
    if (age >= static_cast<int64_t>(*expiry)) throw S3Error(kAccessDenied, "Request has expired");
    if (age < -kMaxClockSkewSeconds) throw S3Error(kAccessDenied, "Request is not valid yet");
  } else if (std::abs(age) > kMaxClockSkewSeconds) {
    throw S3Error(kRequestTimeTooSkewed, "The request's time differs from the server's by {} s; the limit is {} s.",
                  std::abs(age), kMaxClockSkewSeconds);
  }
  if (fields.timestamp.size() == 16) return std::string(fields.timestamp);
  return FormatCompactDate(*time * kMicrosecondsPerSecond);
}

void AppendCanonicalQuery(const S3Request& request, std::string& output) {
  std::vector<std::pair<std::string, std::string>> parameters;
  for (const auto& [name, value] : request.parameters) {
    if (name == "X-Amz-Signature") continue;
    parameters.emplace_back(EncodeUri(name, UriComponent::kQuery), EncodeUri(value, UriComponent::kQuery));
  }
  std::ranges::sort(parameters);
  for (const auto& [name, value] : parameters) output.append(name).append("=").append(value).append("&");
  if (!parameters.empty()) output.pop_back();
}

void AppendCanonicalHeaders(const S3Request& request, std::string_view signed_headers, std::string& output) {
  const std::vector<std::string_view> names = SplitList(signed_headers, ';');
  for (const Field& header : request.http.headers) {
    // The payload hash has its own line in the canonical request, and CloudFront adds x-amz-cf-id on the way.
    const bool is_exempt = header.name == "x-amz-content-sha256" || header.name == "x-amz-cf-id";
    const bool needs_signature = header.name == "host" || (header.name.starts_with("x-amz-") && !is_exempt);
    if (needs_signature && std::ranges::find(names, header.name) == names.end()) {
      throw S3Error(kAccessDenied, "The header {} is not signed.", header.name);
    }
  }
  // Also bounds the canonical request: a repeated name would repeat its value.
  if (std::ranges::adjacent_find(names, std::greater_equal()) != names.end()) {
    throw S3Error(kAuthorizationHeaderMalformed, "The signed headers must be sorted and unique.");
  }
  for (const std::string_view name : names) {
    output.append(name).append(":");
    for (const char character : FindField(request.http.headers, name).value_or("")) {
      const bool is_space = character == ' ' || character == '\t';
      if (!is_space || output.back() != ' ') output += is_space ? ' ' : character;
    }
    output += '\n';
  }
}

std::string BuildCanonicalRequest(const S3Request& request, const SignatureFields& fields, std::string_view path) {
  std::string output;
  output.reserve(512);
  output.append(request.http.method).append("\n").append(path).append("\n");
  AppendCanonicalQuery(request, output);
  output += '\n';
  AppendCanonicalHeaders(request, fields.signed_headers, output);
  output.append("\n").append(fields.signed_headers).append("\n").append(fields.payload_hash);
  return output;
}

bool IsValidScope(std::string_view scope, std::string_view timestamp) {
  return std::ranges::count(scope, '/') == 3 && scope.ends_with("/s3/aws4_request") &&
         scope.substr(0, scope.find('/')) == timestamp.substr(0, 8);
}

bool AreSignaturesEqual(std::string_view expected, std::string_view received) {
  return expected.size() == received.size() && CRYPTO_memcmp(expected.data(), received.data(), expected.size()) == 0;
}

std::string ComputeHexSha256(std::string_view data) { return EncodeHex(ComputeDigest(Algorithm::kSha256, data)); }

}  // namespace

SignatureChain::SignatureChain(std::string signing_key, std::string_view timestamp, std::string_view scope)
    : signing_key_(std::move(signing_key)),
      timestamp_and_scope_(fmt::format(FMT_COMPILE("{}\n{}"), timestamp, scope)) {}

const std::string& SignatureChain::SignRequest(std::string_view canonical_request) {
  return Sign("", ComputeHexSha256(canonical_request));
}

const std::string& SignatureChain::SignChunk(std::string_view chunk_sha256) {
  return Sign("-PAYLOAD", fmt::format("{}\n{}\n{}", signature_, kEmptySha256, EncodeHex(chunk_sha256)));
}

const std::string& SignatureChain::SignTrailer(std::string_view canonical_trailer) {
  return Sign("-TRAILER", fmt::format("{}\n{}", signature_, ComputeHexSha256(canonical_trailer)));
}

const std::string& SignatureChain::Sign(std::string_view kind, std::string_view content) {
  signature_ = EncodeHex(ComputeHmacSha256(
      signing_key_, fmt::format(FMT_COMPILE("{}{}\n{}\n{}"), kAlgorithmName, kind, timestamp_and_scope_, content)));
  return signature_;
}

std::string DeriveSigningKey(std::string_view secret, std::string_view scope) {
  std::string key = fmt::format("AWS4{}", secret);
  while (!scope.empty()) key = ComputeHmacSha256(key, TakeToken(scope, '/'));
  return key;
}

void VerifySignature(std::string_view expected, std::string_view received) {
  if (!AreSignaturesEqual(expected, received)) {
    throw S3Error(kSignatureDoesNotMatch, "The signature does not match. Check the secret key and the signing method.");
  }
}

bool HasSignature(const S3Request& request) {
  return !request.FindHeader("authorization").value_or("").empty() || request.FindParameter("X-Amz-Algorithm") ||
         request.FindParameter("AWSAccessKeyId");
}

std::shared_ptr<const S3Credential> Authenticator::GetCredential(std::string_view access_key) const {
  const auto found = credentials_->find(access_key);
  if (found == credentials_->end()) throw S3Error(kInvalidAccessKeyId, "The access key does not exist.");
  return {credentials_, &found->second};
}

void Authenticator::SetCredentials(const std::shared_ptr<const S3Credentials>& credentials) {
  // All threads share the keys. Each request takes a reference, so this thread gets a count of its own.
  credentials_ = {std::make_shared<std::shared_ptr<const S3Credentials>>(credentials), credentials.get()};
  signing_keys_.clear();  // An access key may have a new secret.
}

Authentication Authenticator::Authenticate(const S3Request& request, int64_t now_unix_s) {
  const SignatureFields fields = ParseSignatureFields(request);
  const std::string timestamp = ValidateTime(request, fields, now_unix_s);
  std::string_view scope = fields.credential;
  const std::string_view access_key = TakeToken(scope, '/');
  if (!IsValidScope(scope, timestamp) || fields.signed_headers.empty()) {
    throw S3Error(fields.presigned ? kAuthorizationQueryParametersError : kAuthorizationHeaderMalformed,
                  "The request needs signed headers and the credential ACCESS_KEY/{}/REGION/s3/aws4_request.",
                  timestamp.substr(0, 8));
  }
  std::shared_ptr<const S3Credential> credential = GetCredential(access_key);

  const auto cached = signing_keys_.find(fields.credential);
  const bool is_cached = cached != signing_keys_.end();
  const std::string signing_key = is_cached ? cached->second : DeriveSigningKey(credential->secret, scope);
  SignatureChain chain(signing_key, timestamp, scope);
  const std::string path = EncodeUri(request.path, UriComponent::kPath);
  if (!AreSignaturesEqual(chain.SignRequest(BuildCanonicalRequest(request, fields, path)), fields.signature)) {
    // Some clients sign the path exactly as they send it. Both forms decode to the same key.
    std::string_view target = request.http.target;
    VerifySignature(chain.SignRequest(BuildCanonicalRequest(request, fields, TakeToken(target, '?'))),
                    fields.signature);
  }
  if (!is_cached) {
    if (signing_keys_.size() >= kMaxCachedSigningKeys) signing_keys_.clear();
    signing_keys_.emplace(fields.credential, signing_key);
  }
  return {std::move(credential), std::string(fields.payload_hash), std::move(chain), access_key};
}

Authentication Authenticator::AuthenticateForm(const std::vector<Field>& fields) const {
  const auto policy = FindField(fields, "policy");
  if (!policy) throw S3Error(kAccessDenied, "The form has no signed policy before its file.");
  const auto get_field = [&](std::string_view name) {
    const auto value = FindField(fields, name);
    if (!value) throw S3Error(kInvalidArgument, "The form needs the field '{}' before its file.", name);
    return *value;
  };
  if (const auto access_key = FindField(fields, "awsaccesskeyid")) {
    const std::string_view signature = get_field("signature");
    std::shared_ptr<const S3Credential> credential = GetCredential(*access_key);
    VerifySignature(EncodeBase64(ComputeHmacSha1(credential->secret, *policy)), signature);
    return {std::move(credential), std::string(kUnsignedPayload), {}, *access_key};
  }
  if (get_field("x-amz-algorithm") != kAlgorithmName) RefuseOtherAlgorithm();
  std::string_view scope = get_field("x-amz-credential");
  const std::string_view access_key = TakeToken(scope, '/');
  if (!IsValidScope(scope, get_field("x-amz-date"))) {
    throw S3Error(kInvalidArgument, "x-amz-credential must be ACCESS_KEY/DATE/REGION/s3/aws4_request, for x-amz-date.");
  }
  std::shared_ptr<const S3Credential> credential = GetCredential(access_key);
  VerifySignature(EncodeHex(ComputeHmacSha256(DeriveSigningKey(credential->secret, scope), *policy)),
                  get_field("x-amz-signature"));
  return {std::move(credential), std::string(kUnsignedPayload), {}, access_key};
}

}  // namespace kaskade::gateway
