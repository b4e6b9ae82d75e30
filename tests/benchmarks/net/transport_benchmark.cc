// Measures a request and its reply between two threads, through the Transport and through Boost.Asio with the same
// frames and the same coalescing of writes. Usage: transport_benchmark [SECONDS_PER_CASE]

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <filesystem>
#include <thread>

#include "base/check.h"
#include "base/checksum.h"
#include "base/config/address.h"
#include "net/frame.h"
#include "net/message_rules.h"
#include "net/transport.h"
#include "support/net/test_address.h"

namespace kaskade {
namespace {

namespace asio = boost::asio;

struct Scenario {
  size_t connection_count = 0;
  size_t window = 0;  // Requests in flight on each connection.
  size_t payload_size = 0;
  uint32_t delay_us = 0;
};

struct Measurement {
  uint64_t reply_count = 0;
  double server_cpu_us = 0;
  double client_cpu_us = 0;
};

// Returns the CPU time that `action` takes on this thread.
double MeasureCpuUs(const std::function<void()>& action) {
  timespec start;
  timespec end;
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &start);
  action();
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &end);
  return (1e6 * static_cast<double>(end.tv_sec - start.tv_sec)) +
         (static_cast<double>(end.tv_nsec - start.tv_nsec) / 1e3);
}

Message MakeRequest() { return ReadRequest{.key = "clips/0123456789abcdef"}; }
Message MakeReply(size_t size) {
  const Bytes payload = Bytes::FromString(std::string(size, 'x'));
  return ReadReply{.chunk = Chunk{payload, ComputeCrc32c(payload.view())}};
}

// Answers each message with `response`.
struct Responder : Actor {
  Responder(EventLoop& loop, const Config& config, const TransportOptions& options, Message message)
      : transport(*Transport::Create(loop, config, options)), response(std::move(message)) {
    transport->Attach(*this);
  }

  void HandleMessage(PeerId sender, Message&& /*message*/) override {
    ++message_count;
    transport->Send(sender, response);
  }
  void HandleDisconnect(PeerId /*peer*/, const Status& cause) override { KASKADE_CHECK(cause.ok()); }
  TimePoint Poll() override { return kNever; }

  std::unique_ptr<Transport> transport;
  Message response;
  uint64_t message_count = 0;
};

Measurement MeasureTransport(const Scenario& scenario, Config config, Duration duration) {
  config.injection = Config::Injection{.network_delay_us = scenario.delay_us};
  const auto server_loop = *EventLoop::Create();
  const auto client_loop = *EventLoop::Create();
  Responder server(*server_loop, config, {MakeNodePeer(0), GetTestAddress(0)}, MakeReply(scenario.payload_size));
  std::deque<Responder> clients;
  while (clients.size() < scenario.connection_count) {
    Responder& client = clients.emplace_back(*client_loop, config, TransportOptions{{Role::kClient}}, MakeRequest());
    client.transport->SetAddress(MakeNodePeer(0), GetTestAddress(0));
    for (size_t count = 0; count < scenario.window; ++count) client.transport->Send(MakeNodePeer(0), MakeRequest());
  }

  Measurement result;
  std::jthread server_thread([&] { result.server_cpu_us = MeasureCpuUs([&] { server_loop->Run(); }); });
  client_loop->Schedule(ReadSystemClock().now + duration, [&] { client_loop->Stop(); });
  result.client_cpu_us = MeasureCpuUs([&] { client_loop->Run(); });
  server_loop->Stop();
  server_thread.join();
  for (const Responder& client : clients) result.reply_count += client.message_count;
  return result;
}

// The same as Responder, for one Asio socket.
struct AsioResponder {
  AsioResponder(asio::io_context& context, Role own_role, Message message)
      : socket(context), role(own_role), response(std::move(message)) {}

  void ReadMessages() {
    socket.async_read_some(asio::buffer(input), [this](boost::system::error_code error, size_t size) {
      KASKADE_CHECK(!error);
      const Role sender = role == Role::kNode ? Role::kClient : Role::kNode;
      for (std::string_view bytes(input.data(), size); !bytes.empty();) {
        const std::optional<Frame> frame = *reader.ReadFrame(bytes, GetMaxMessageSize(sender), *attachment_pool);
        if (!frame) break;
        Message message;
        KASKADE_CHECK(
            DecodePermittedMessage(message, frame->body, frame->owner.empty() ? nullptr : &frame->owner, sender, role)
                .ok());
        ++message_count;
        output.AppendMessage(Message(response), pool);
      }
      WriteMessages();
      ReadMessages();
    });
  }

  void WriteMessages() {
    while (!output.empty() && !waits_to_write) {
      std::array<iovec, 64> vectors;
      std::vector<asio::const_buffer> buffers;
      for (const iovec& vector : output.GatherBytes(vectors, SIZE_MAX))
        buffers.emplace_back(vector.iov_base, vector.iov_len);
      boost::system::error_code error;
      output.ConsumeBytes(socket.write_some(buffers, error), pool);
      if (!error) continue;
      waits_to_write = true;
      socket.async_wait(asio::socket_base::wait_write, [this](boost::system::error_code /*error*/) {
        waits_to_write = false;
        WriteMessages();
      });
    }
  }

  asio::ip::tcp::socket socket;
  Role role;
  Message response;
  std::vector<char> input = std::vector<char>(size_t{256} << 10);
  FrameReader reader;
  std::shared_ptr<AttachmentPool> attachment_pool = std::make_shared<AttachmentPool>();
  FrameQueue output;
  BufferPool pool;
  bool waits_to_write = false;
  uint64_t message_count = 0;
};

Measurement MeasureAsio(const Scenario& scenario, Duration duration) {
  asio::io_context server_context(1);
  asio::io_context client_context(1);
  const HostAndPort address = *ParseAddress(GetTestAddress(0));
  asio::ip::tcp::acceptor acceptor(server_context, {asio::ip::make_address(address.host), address.port});
  const Message reply = MakeReply(scenario.payload_size);
  std::deque<AsioResponder> servers;
  std::deque<AsioResponder> clients;
  while (clients.size() < scenario.connection_count) {
    AsioResponder& client = clients.emplace_back(client_context, Role::kClient, MakeRequest());
    AsioResponder& server = servers.emplace_back(server_context, Role::kNode, reply);
    client.socket.connect(acceptor.local_endpoint());
    acceptor.accept(server.socket);
    for (AsioResponder* side : {&client, &server}) {
      side->socket.set_option(asio::ip::tcp::no_delay(true));
      side->socket.non_blocking(true);
      side->ReadMessages();
    }
    for (size_t count = 0; count < scenario.window; ++count) client.output.AppendMessage(MakeRequest(), client.pool);
    client.WriteMessages();
  }

  Measurement result;
  std::jthread server_thread([&] { result.server_cpu_us = MeasureCpuUs([&] { server_context.run(); }); });
  result.client_cpu_us = MeasureCpuUs([&] { client_context.run_for(duration); });
  server_context.stop();
  server_thread.join();
  for (const AsioResponder& client : clients) result.reply_count += client.message_count;
  return result;
}

void PrintMeasurement(const char* name, const Scenario& scenario, const Measurement& result, double seconds) {
  const auto count = static_cast<double>(result.reply_count);
  fmt::print("{:9} {:5} {:6} {:8} {:8} {:10.0f} {:9.2f} {:9.2f}\n", name, scenario.connection_count, scenario.window,
             scenario.payload_size, scenario.delay_us, count / seconds, result.server_cpu_us / count,
             result.client_cpu_us / count);
}

void RunBenchmark(double seconds) {
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("transport_benchmark.{}", ::getpid());
  std::filesystem::create_directory(directory);
  const Config config{.cluster_id = "c", .client_key_file = directory / "key", .cluster_key_file = directory / "key"};
  KASKADE_CHECK(SaveConfig(config, directory / "config").ok());
  const auto duration = std::chrono::duration_cast<Duration>(seconds * 1s);
  fmt::print("library   conns window  payload delay_us  replies/s server_us client_us\n");
  for (const Scenario& scenario : {Scenario{1, 1, 4096}, Scenario{32, 1, 4096}, Scenario{8, 32, 4096},
                                   Scenario{8, 32, 100}, Scenario{1, 4, kMaxChunkSize}, Scenario{1, 1, 4096, 1000}}) {
    PrintMeasurement("transport", scenario, MeasureTransport(scenario, config, duration), seconds);
    if (scenario.delay_us == 0) PrintMeasurement("asio", scenario, MeasureAsio(scenario, duration), seconds);
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace kaskade

int main(int argc, char** argv) { kaskade::RunBenchmark(argc > 1 ? std::stod(argv[1]) : 1); }
