// Passes the input to the HTTP parser in pieces, and the request to every parser of its target, headers and body.

#include "base/check.h"
#include "gateway/browser/form_upload.h"
#include "gateway/http/http_parser.h"
#include "gateway/operations.h"
#include "gateway/request_options.h"
#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

template <typename Function>
void IgnoreRefusal(const Function& function) {
  try {
    function();
  } catch (const S3Error& error) {
    KASKADE_CHECK(error.code().http_status < 500 || error.code() == kNotImplemented);
  }
}

void ParseRequest(const HttpRequest& http, std::string_view body_bytes) {
  const S3Request request = ParseS3Request(http, {"test"});
  KASKADE_CHECK(DecodeUri(EncodeUri(request.path, UriComponent::kPath), UriComponent::kPath) == request.path);
  if (const auto range = ParseRange(request.FindHeader("range").value_or(""))) {
    const std::optional<ByteRange> bytes = range->Resolve(100);
    KASKADE_CHECK(!bytes || (bytes->offset < 100 && bytes->length > 0 && bytes->length <= 100 - bytes->offset));
  }
  IsValidBucketName(request.bucket);
  IgnoreRefusal([&] {
    const Operation* operation = MatchOperation(request);
    operation != nullptr ? ValidateRequest(*operation, request) : RefuseUnmatchedRequest(request);
  });
  IgnoreRefusal([&] { BucketPolicy::Parse(body_bytes, "bucket").AllowsRead(request.key); });
  IgnoreRefusal([&] {
    HttpResponse response;
    CorsRules::Parse(body_bytes).AddHeaders(http, response);
  });
  IgnoreRefusal([&] {
    StringSource source(body_bytes);
    FormReader reader(http, source);
    FakeClient client;
    const std::vector<Field> fields = client.Run(reader.ReadFields());
    IgnoreRefusal([&] { EnforceFormPolicy(fields, 0); });
    while (!client.Run(reader.Read()).empty()) {
    }
  });
  IgnoreRefusal([&] { ParseCopySource(request.FindHeader("x-amz-copy-source").value_or("")); });
  IgnoreRefusal([&] { CheckReadConditions(request, "", StoredObject()); });
  IgnoreRefusal([&] {
    for (const auto& [name, value] : GetStoredHeaders(request)) {
      KASKADE_CHECK((name + value).find_first_of("\r\n") == std::string::npos);
    }
  });
  IgnoreRefusal([&] {
    Authenticator(S3Credentials{{"key", {"secret"}}}).Authenticate(request, 1'369'353'600);
    KASKADE_CHECK(!"a guessed signature was accepted");
  });
  StringSource source(body_bytes);
  const std::string payload_hash(request.FindHeader("x-amz-content-sha256").value_or(kUnsignedPayload));
  RequestBody body(request, {nullptr, payload_hash, SignatureChain("key", "time", "scope")}, source);
  FakeClient client;
  client.Run(body.ReadDocument(client));
}

void ParseStream(std::string_view stream) {
  const size_t piece_size = 1 + stream.size() % 61;
  HttpParser parser;
  bool has_header = false;
  std::string body;
  std::string_view input = stream.substr(0, 0);
  while (input.end() != stream.end() && !parser.IsDone()) {
    input = {input.begin(), input.size() + std::min<size_t>(piece_size, stream.end() - input.end())};
    has_header = has_header || parser.ParseHeader(input);
    for (std::string_view data = "-"; has_header && !data.empty();) body += data = parser.ParseBody(input);
  }
  if (has_header) ParseRequest(parser.GetRequest(), body);
}

}  // namespace
}  // namespace kaskade::gateway

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  kaskade::gateway::IgnoreRefusal([&] { kaskade::gateway::ParseStream({data, size}); });
  return 0;
}
