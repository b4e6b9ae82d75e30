#include "net/tcp_sample.h"

// The C library's tcp_info lacks the newer fields, and its header conflicts with this one.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

namespace kaskade {

TcpSample TakeTcpSample(int socket) {
  tcp_info information{};
  socklen_t size = sizeof(information);
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &information, &size);
  int queued_size = 0;
  if (information.tcpi_unacked != 0 || information.tcpi_notsent_bytes != 0) ::ioctl(socket, SIOCOUTQ, &queued_size);
  return {.round_trip = std::chrono::microseconds(information.tcpi_rtt),
          .min_round_trip = std::chrono::microseconds(information.tcpi_min_rtt),
          .bytes_per_second = information.tcpi_delivery_rate,
          .acknowledged_size = information.tcpi_bytes_acked,
          .queued_size = static_cast<size_t>(queued_size),
          .unsent_size = information.tcpi_notsent_bytes,
          .is_receiver_limited =
              information.tcpi_notsent_bytes != 0 && information.tcpi_snd_wnd < static_cast<unsigned>(queued_size),
          .sent_data_age = std::chrono::milliseconds(information.tcpi_last_data_sent),
          .acknowledgement_age = std::chrono::milliseconds(information.tcpi_last_ack_recv),
          .received_data_age = std::chrono::milliseconds(information.tcpi_last_data_recv)};
}

}  // namespace kaskade
