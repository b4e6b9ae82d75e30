// Connects a TUN device to the batchers of other machines, and prints its traffic every second.

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/status.h"
#include "batcher.h"
#include "net/socket.h"

namespace kaskade {
namespace {

constexpr int kSocketBufferSize = 32 << 20;

struct Options {
  std::string device;
  std::string address;
  uint32_t send_interval_us = 4000;
  uint32_t receive_interval_us = 2000;
  size_t max_datagram_size = 56'000;
  uint32_t receiver_count = 2;
};

Result<FileDescriptor> OpenDevice(const std::string& name) {
  FileDescriptor device(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (!device.is_open() || ::ioctl(device.get(), TUNSETIFF, &request) != 0) {
    return MakeErrnoError("cannot open TUN device {}", name);
  }
  return device;
}

// The kernel gives all datagrams of one sender to the same of these sockets, so they stay in order.
Result<FileDescriptor> BindSharedSocket(const SocketAddress& address) {
  FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto set_option = [&](int name, int value) {
    return ::setsockopt(socket.get(), SOL_SOCKET, name, &value, sizeof(value)) == 0;
  };
  if (!set_option(SO_REUSEPORT, 1) || !set_option(SO_RCVBUFFORCE, kSocketBufferSize) ||
      !set_option(SO_SNDBUFFORCE, kSocketBufferSize) ||
      ::bind(socket.get(), &address.generic, address.GetSize()) != 0) {
    return MakeErrnoError("cannot bind the UDP socket");
  }
  return socket;
}

// Ticks are `offset_us` after the multiples of `interval_us`, so all threads share them.
void SleepUntilNextTick(uint32_t interval_us, uint32_t offset_us) {
  const std::chrono::microseconds interval(interval_us);
  const TimePoint now = std::chrono::steady_clock::now();
  std::this_thread::sleep_until(now + interval - (now.time_since_epoch() - offset_us * 1us) % interval);
}

std::string TakeCounters(TrafficCounters& counters) {
  return fmt::format("{} packets {} datagrams {} bytes {} errors", counters.packet_count.exchange(0),
                     counters.datagram_count.exchange(0), counters.byte_count.exchange(0),
                     counters.error_count.exchange(0));
}

// Returns only if the setup fails.
Status RunBatcher(const Options& options) {
  const std::optional<SocketAddress> address = ParseNumericAddress(options.address);
  if (!address || address->generic.sa_family != AF_INET) {
    return MakeError(StatusCode::kInvalidArgument, "--address {} is not an IPv4 address with a port", options.address);
  }
  const Result<FileDescriptor> device = OpenDevice(options.device);
  KASKADE_RETURN_IF_ERROR(device.status());
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < options.receiver_count) {
    Result<FileDescriptor> socket = BindSharedSocket(*address);
    KASKADE_RETURN_IF_ERROR(socket.status().AddContext(options.address));
    sockets.push_back(std::move(*socket));
  }

  TrafficCounters sent;
  TrafficCounters received;
  std::vector<std::jthread> threads;
  threads.reserve(sockets.size() + 1);
  for (const FileDescriptor& socket : sockets) {
    threads.emplace_back([&] {
      BatchReceiver receiver(socket.get(), device->get(), address->ipv4.sin_addr.s_addr, received);
      for (;;) {
        if (!receiver.DeliverPackets()) SleepUntilNextTick(options.receive_interval_us, 0);
      }
    });
  }
  threads.emplace_back([&] {
    BatchSender sender(device->get(), sockets[0].get(), ntohs(address->ipv4.sin_port), options.max_datagram_size, sent);
    // Late in a receive interval, so that the replies to its packets leave with this batch.
    for (;; SleepUntilNextTick(options.send_interval_us, options.receive_interval_us * 3 / 4)) sender.ForwardPackets();
  });
  for (TimePoint time = std::chrono::steady_clock::now();;) {
    std::this_thread::sleep_until(time += 1s);
    fmt::print(stderr, "{} sent {}, received {}\n", std::time(nullptr), TakeCounters(sent), TakeCounters(received));
  }
}

}  // namespace
}  // namespace kaskade

int main(int argc, char** argv) try {
  kaskade::Options options;
  CLI::App app("Sends the IPv4 packets that are routed to a TUN device in one UDP datagram for each destination");
  app.option_defaults()->always_capture_default();
  app.add_option("--device", options.device, "The TUN device")->required();
  app.add_option("--address", options.address, "This machine's ADDRESS:PORT; all machines use one port")->required();
  const CLI::Range intervals(100, 100'000);
  app.add_option("--send-interval-us", options.send_interval_us, "Time between batches")->check(intervals);
  app.add_option("--receive-interval-us", options.receive_interval_us, "Time between deliveries")->check(intervals);
  app.add_option("--datagram-bytes", options.max_datagram_size, "At most the network's MTU less 28")
      ->check(CLI::Range(1000, 65'507));
  app.add_option("--receivers", options.receiver_count, "Threads that deliver packets")->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);
  fmt::print(stderr, "packet_batcher: {}\n", kaskade::RunBatcher(options).message());
  return 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "packet_batcher: %s\n", error.what());
  return 1;
}
