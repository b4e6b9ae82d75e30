#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "net/metrics/metrics_endpoint.h"
#include "net/socket.h"
#include "support/net/test_address.h"

namespace kaskade {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class MetricsEndpointTest : public testing::Test {
 protected:
  ~MetricsEndpointTest() override { loop_->Stop(); }

  static FileDescriptor ConnectToEndpoint() {
    const SocketAddress address = *ResolveAddress(GetTestAddress(0));
    FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(::connect(socket.get(), &address.generic, address.GetSize()), 0);
    return socket;
  }

  static std::string FetchResponse(const std::string& request) {
    const FileDescriptor socket = ConnectToEndpoint();
    EXPECT_EQ(::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL), request.size());
    std::string response(65536, '\0');
    response.resize(std::max<ssize_t>(::recv(socket.get(), response.data(), response.size(), MSG_WAITALL), 0));
    return response;
  }

  void CollectMetrics(MetricsWriter& writer) const {
    EXPECT_TRUE(loop_->IsLoopThread());
    writer.AddCounter("kaskade_requests_total", "Requests.", 3, {{"kind", "a\"\nb"}});
    writer.AddGauge("kaskade_up", "Up.", 1);
    writer.AddCounter("kaskade_requests_total", "Requests.", 4, {{"kind", "c"}});
    MetricHistogram histogram({1, 2});
    for (const double value : {0.5, 2.0, 7.0}) histogram.AddObservation(value);
    writer.AddHistogram("kaskade_wait_seconds", "Waits.", histogram);
  }

  std::unique_ptr<EventLoop> loop_ = *EventLoop::Create();
  std::unique_ptr<MetricsEndpoint> endpoint_ =
      *MetricsEndpoint::Create(*loop_, GetTestAddress(0), [this](MetricsWriter& writer) { CollectMetrics(writer); });
  std::jthread thread_{[this] { loop_->Run(); }};
};

TEST_F(MetricsEndpointTest, ServesFamiliesWithEscapedLabels) {
  const std::string response = FetchResponse("GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n");
  EXPECT_THAT(response, StartsWith("HTTP/1.1 200 OK"));
  EXPECT_THAT(response, HasSubstr(R"(kaskade_requests_total{kind="a\"\nb"} 3)"
                                  "\n"
                                  R"(kaskade_requests_total{kind="c"} 4)"));
  EXPECT_THAT(response, HasSubstr(R"(kaskade_wait_seconds_bucket{le="2"} 2)"));
  EXPECT_THAT(response, HasSubstr(R"(kaskade_wait_seconds_bucket{le="+Inf"} 3)"));
}

TEST_F(MetricsEndpointTest, RefusesOtherPathsAndOversizedRequests) {
  EXPECT_THAT(FetchResponse("GET / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(FetchResponse("GET /" + std::string(9000, 'a')), StartsWith("HTTP/1.1 431"));
}

TEST_F(MetricsEndpointTest, IdleConnectionsDoNotBlockScrapes) {
  std::vector<FileDescriptor> idle_sockets(40);
  std::ranges::generate(idle_sockets, ConnectToEndpoint);
  EXPECT_THAT(FetchResponse("GET /metrics HTTP/1.1\r\n\r\n"), HasSubstr("kaskade_up 1"));
}

}  // namespace
}  // namespace kaskade
