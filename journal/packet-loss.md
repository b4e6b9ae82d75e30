# Packet loss

With 5% loss on one rack of separate machines, writes stalled for 219 to 344 ms, where the control gave 15 to 31. Most connections carry one message at a time, so no later packet
reveals a loss, and TCP waits for its retransmission timeout of at least 200 ms. Reads were not affected, since they hedge to other nodes. A write cannot: it needs its primary.

| Option | Verdict |
|---|---|
| Take over from a primary whose reply is lost | Already happens, but the third voter's probe passes nine times in ten, and then it rightly does nothing |
| Repeat the message on the same connection, so that a later packet reveals the loss | Needs a timer on each side of every exchange, since the reply may be what is lost |
| Small messages over UDP | A second transport, with its own authentication and congestion control |
| `TCP_RTO_MIN_US` on every cluster socket | Chosen. One call, and it covers appends, replies and chunks alike. |

The kernel accepts two timer ticks at least, which is 8 ms in Debian's build, and shortens its delayed acknowledgements to match. Two runs on 12 racks gave write stalls of 52 and 40 ms, with controls of 23 and 28.

I expected the extra acknowledgements to cost CPU. At 1,000 nodes they did not show: 268 to 288 µs for each operation, against 274 to 284 without, in three alternating runs on a disturbed host.

- The option needs Linux 6.15. For older kernels `docs/operations.md` gives the route setting that does the same.
- A viewer on the Internet delays its acknowledgements by 40 ms or more, so the gateway's HTTP sockets go back to 200 ms.
- The kernel shrinks the congestion window of a connection that was idle for one timeout, which is now sooner. `net.ipv4.tcp_slow_start_after_idle=0` prevents that. Its effect was not measured.
- A connection counted as stalled after two retransmissions, which would now be after 36 ms. It counts as stalled once its timeout has reached 800 ms.
