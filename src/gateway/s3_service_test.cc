#include "gateway/s3_service.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "gateway/http/date.h"
#include "gateway/runtime/request_scope.h"
#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

struct EmptyBody final : ByteSource {
  Task<std::string_view> Read() override { co_return std::string_view(); }
};

HttpRequest MakeSignedRequest(uint64_t unix_us) {
  std::string timestamp = FormatIsoDate(unix_us).substr(0, 19) + "Z";
  std::erase_if(timestamp, [](char character) { return character == '-' || character == ':'; });
  const std::string scope = timestamp.substr(0, 8) + "/us-east-1/s3/aws4_request";
  const std::string header_names = "host;x-amz-content-sha256;x-amz-date";
  SignatureChain chain(DeriveSigningKey("secret", scope), timestamp, scope);
  const std::string signature = chain.SignRequest(
      fmt::format("GET\n/bucket\nacl=\nhost:localhost\nx-amz-content-sha256:{0}\nx-amz-date:{1}\n\n{2}\n{0}",
                  kUnsignedPayload, timestamp, header_names));
  const std::string authorization =
      fmt::format("AWS4-HMAC-SHA256 Credential=KEY/{}, SignedHeaders={}, Signature={}", scope, header_names, signature);
  return {.method = "GET",
          .target = "/bucket?acl",
          .headers = {{"host", "localhost"},
                      {"x-amz-content-sha256", std::string(kUnsignedPayload)},
                      {"x-amz-date", timestamp},
                      {"authorization", authorization}}};
}

TEST(S3ServiceTest, RefusedRequestsTakeTurnsWithThoseOfAnotherAccessKey) {
  constexpr int kRequestCount = 100;
  FakeClient client;
  SharedState shared;
  S3Service service(client, client, {{"KEY", {"secret"}}}, shared);
  std::deque<std::shared_ptr<RequestScope>> scopes;
  EmptyBody body;
  std::map<int, int> counts_by_status;
  const auto send_request = [&](const HttpRequest& request) -> Task<> {
    const HttpResponse response = co_await service.HandleRequest(request, body);
    ++counts_by_status[response.status];
  };
  const auto start_request = [&](const HttpRequest& request) {
    Task<> task = send_request(request);
    task.SetScope(scopes.emplace_back(std::make_shared<RequestScope>()).get());
    StartDetached(std::move(task));
  };
  const HttpRequest signed_request = MakeSignedRequest(client.ReadClock().unix_us);
  const HttpRequest unsigned_listing{.method = "GET", .target = "/bucket", .headers = {{"host", "localhost"}}};
  start_request(signed_request);
  for (int index = 0; index < kRequestCount; ++index) start_request(unsigned_listing);
  start_request(signed_request);
  EXPECT_EQ(counts_by_status[501], 2);
  EXPECT_EQ(counts_by_status[403], FairQueue::kRoundCost / FairQueue::kRequestCost);
  client.RunSteps();
  EXPECT_EQ(counts_by_status[403], kRequestCount);
}

}  // namespace
}  // namespace kaskade::gateway
