#include "net/metrics/metrics_endpoint.h"

#include <sys/epoll.h>

#include <array>
#include <map>

#include "base/status.h"
#include "net/listener.h"
#include "net/socket.h"

namespace kaskade {
namespace {

constexpr size_t kMaxRequestSize = 8192;
constexpr size_t kMaxScrapeCount = 16;  // Beyond this, a new connection closes the oldest.
constexpr Duration kScrapeTimeout = 10s;

std::string FormatResponse(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, body.size(), body);
}

// One connection, with one request and its response.
class Scrape final : public DescriptorHandler {
 public:
  // `on_end` must destroy the object.
  Scrape(EventLoop& loop, FileDescriptor socket, const MetricsEndpoint::Collector& collector,
         std::function<void()> on_end)
      : loop_(loop), socket_(std::move(socket)), collector_(collector), on_end_(std::move(on_end)) {}
  ~Scrape() override { loop_.UnwatchDescriptor(socket_.get()); }

  Status Start() { return loop_.WatchDescriptor(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLET, *this); }

  void HandleEvents(uint32_t /*events*/) override {
    if (!ExchangeBytes()) std::exchange(on_end_, {})();
  }

 private:
  // Returns whether the connection waits for another event.
  bool ExchangeBytes() {
    while (response_.empty()) {
      std::array<char, kMaxRequestSize> buffer;
      const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
      if (size <= 0) return size < 0 && errno == EAGAIN;
      request_.append(buffer.data(), size);
      response_ = AnswerRequest();
    }
    while (sent_size_ < response_.size()) {
      const ssize_t size = ::send(socket_.get(), &response_[sent_size_], response_.size() - sent_size_, MSG_NOSIGNAL);
      if (size < 0) return errno == EAGAIN;
      sent_size_ += size;
    }
    return false;
  }

  // Returns nothing while the request is incomplete.
  std::string AnswerRequest() const {
    if (request_.size() > kMaxRequestSize) {
      return FormatResponse("431 Request Header Fields Too Large",
                            fmt::format("The request is larger than {} bytes.\n", kMaxRequestSize));
    }
    if (request_.find("\r\n\r\n") == std::string::npos) return {};
    if (!request_.starts_with("GET /metrics ") && !request_.starts_with("GET /metrics?")) {
      return FormatResponse("404 Not Found", "Only GET /metrics is served here.\n");
    }
    MetricsWriter writer;
    collector_(writer);
    return FormatResponse("200 OK", writer.FormatText());
  }

  EventLoop& loop_;
  FileDescriptor socket_;
  const MetricsEndpoint::Collector& collector_;
  std::function<void()> on_end_;
  std::string request_;
  std::string response_;
  size_t sent_size_ = 0;
};

class LoopEndpoint final : public MetricsEndpoint {
 public:
  LoopEndpoint(EventLoop& loop, FileDescriptor socket, Collector collector)
      : loop_(loop),
        collector_(std::move(collector)),
        listener_(loop, std::move(socket), [this](FileDescriptor accepted) { StartScrape(std::move(accepted)); }) {}

 private:
  void StartScrape(FileDescriptor socket) {
    if (scrapes_->size() == kMaxScrapeCount) scrapes_->erase(scrapes_->begin());
    const uint64_t id = next_scrape_id_++;
    const auto end_scrape = [id, weak_scrapes = std::weak_ptr(scrapes_)] {
      if (const auto scrapes = weak_scrapes.lock()) scrapes->erase(id);
    };
    Scrape& scrape = scrapes_->try_emplace(id, loop_, std::move(socket), collector_, end_scrape).first->second;
    if (!scrape.Start().ok()) return end_scrape();
    loop_.Schedule(loop_.GetClock().now + kScrapeTimeout, end_scrape);
  }

  EventLoop& loop_;
  const Collector collector_;
  const std::shared_ptr<std::map<uint64_t, Scrape>> scrapes_ = std::make_shared<std::map<uint64_t, Scrape>>();
  uint64_t next_scrape_id_ = 0;
  Listener listener_;
};

}  // namespace

Result<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::Create(EventLoop& loop, const std::string& address,
                                                                 Collector collector) {
  Result<FileDescriptor> socket = ListenTcp(address, /*timestamps=*/false);
  KASKADE_RETURN_IF_ERROR(socket.status().AddContext("metrics endpoint"));
  return std::unique_ptr<MetricsEndpoint>(
      std::make_unique<LoopEndpoint>(loop, std::move(*socket), std::move(collector)));
}

}  // namespace kaskade
