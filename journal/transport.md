# Transport

## Problem

A 4 KB read has a budget of 8.5 µs of node CPU, over two nodes. On the test machine (32 vCPUs of an AMD EPYC, nested
paging) one unbatched loopback message costs about 10 µs on each side, and 40 µs if it also wakes a sleeping thread. So
the number of system calls and wake-ups decides the cost, and little else. The same code must run 1,000 processes with 100
peers each on one machine, with a 1 ms delay injected into every message.

## Own epoll loop, or Boost.Asio

`transport_benchmark` runs both with the same frames, codec and write coalescing. CPU in µs for one request and its reply,
server / client. One run of 1 s a case, on a machine with a load average of 6:

| Connections × window, payload | Own loop | Asio |
|---|---|---|
| 1 × 1, 4 KB | 41.8 / 41.8 | 40.8 / 45.5 |
| 32 × 1, 4 KB | 10.7 / 11.7 | 10.2 / 10.4 |
| 8 × 32, 4 KB | 1.42 / 1.15 | 1.40 / 1.32 |
| 8 × 32, 100 B | 0.61 / 0.64 | 0.59 / 0.61 |
| 1 × 4, 1 MB | 318 / 167 | 372 / 206 |

The guess was that Asio's extra `recv` after each read would show. It does not: the two are equal within the noise, and
batching is worth a factor of 30. The 1 MB row differs because the own loop reads the rest of a large frame straight into
the buffer that the message then shares; the Asio variant copies it, and could be changed not to.

The own loop stays for its structure, not its speed. The state machines need "deliver all input, poll once, sync once,
write each connection once", and Asio has no hook at the end of a batch. The Asio variant only coalesces replies to one
read of one socket. It also needs a read buffer for each socket, where this loop has one for all.

What the loop does to stay at one `epoll_pwait2`, one `recv` and one `send` for a request:

- `epoll_pwait2` takes nanoseconds, so there is no timerfd to rearm.
- Sockets are registered once, edge-triggered, for both directions. A short read means drained; no `recv` ends in `EAGAIN`.
- The eventfd for `Post` is edge-triggered, never read, and written only while the loop sleeps.

## Rejected: waiting for larger batches

In a profile of the peak-throughput workload (12 nodes; loaded machine), `sendto` was 18% of node CPU, `recvfrom` 4.6% and
`epoll_pwait2` 2.9%; in user space the CRC was 1.7%, `malloc` and `free` 4.6%, and the codec about 2%. So the loop was made to
moderate like a network card: above 20 socket events per millisecond, it slept until a minimum interval after the start of
the previous batch:

```cpp
if (now - window_start_ >= 2ms) { busy_ = event_count_ * 50us >= now - window_start_; event_count_ = 0; window_start_ = now; }
if (busy_ && now < clock_.now + interval && deadline > now) std::this_thread::sleep_until(std::min(deadline, clock_.now + interval));
```

Quiet machine, 4 s of load on 100,000 objects, three alternating runs:

| Concurrency | Interval | Thousand ops/s | Node CPU, µs an operation | Read p50, ms |
|---|---|---|---|---|
| 2,048 | none | 686, 688, 644 | 19.6, 19.6, 20.8 | 2.04, 1.82, 1.86 |
| 2,048 | 150 µs | 695, 686, 676 | 19.3, 19.4, 19.6 | 1.82, 1.92, 1.99 |
| 2,048 | 400 µs | 703, 664, 684 | 18.6, 19.8, 19.2 | 1.84, 1.86, 1.87 |
| 128 | none | 249, 241, 253 | 52.1, 53.7, 51.5 | 0.36, 0.37, 0.35 |
| 128 | 150 µs | 202, 201, 209 | 56.4, 57.2, 54.4 | 0.45, 0.45, 0.43 |
| 128 | 400 µs | 164, 161, 164 | 56.9, 59.2, 55.8 | 0.58, 0.59, 0.58 |

At saturation the gain is within the noise. At moderate concurrency it loses on all three counts: a closed loop has no more
requests to add to a batch, and the sleep is one more wake-up. Removed.

The same runs preloaded other allocators, at concurrency 2,048: mimalloc gave 746, 747 and 734 thousand ops/s at 18.7, 18.3
and 18.8 µs; jemalloc 739, 689 and 778 at 18.5, 19.5 and 17.8 µs.

## Where the injected delay is applied

Holding a message costs one extra wake-up, at the sender or at the receiver. The first version held everything at the
receiver, measured from the kernel's arrival timestamp. That is the more faithful model: a message that was sent before a
`SIGKILL` still arrives, a reset arrives in order behind it, and the receiver's own scheduling delay is not added on top.

It was the wrong choice for clients. With 1,000 nodes each node is asleep and cold in every cache when a request comes, and
it woke twice for it, while the few client threads are busy and warm anyway. Now a client holds its own output too. Between
servers the receiver still holds; moving that to the sender would save only one of the two wake-ups of an append.

The same commit took the allocations, the mutex and the timer entry out of each batch, because a profile of 1,000 nodes showed
that on a cold core every page touched costs more than the instructions on it. 50 nodes, 1,000 groups, 2,000 ops/s, 1 ms
delay, 8 ms syncs; old and new side by side, three times, on a machine with a load average near 100:

| | Sleeps of the nodes' loop threads, for each operation | Node CPU, µs an operation |
|---|---|---|
| Before | 5.4, 6.0, 6.0 | 487, 547, 562 |
| After | 3.8, 4.2, 4.1 | 404, 448, 473 |

The two wake-ups that a pair read saves account for the first column. The second is only indicative: it mixes both changes,
and unrelated commits lie between the two builds. The removal of the allocations was not measured by itself.

## One connection for each pair

When the first map arrives, both ends of nearly every pair dial at the same moment.

- Letting each side send on its own connection doubles the sockets, and an acknowledgement can no longer carry TCP's ACK.
- Letting only the lower ID dial leaves a restarted node with a higher ID waiting for its peers' backoff.
- Closing the loser after both are established loses messages, and looks like a crash to the failure detector.

So the choice is made inside the handshake, before either side has sent a message (`docs/wire.md`). The lower ID alone
cannot decide it: the higher side may have completed its connection before it reads the other's Hello. That is what
`already_connected` in the Challenge says. A test starts 132 dials at random times within 4 ms, with and without delay, and
counts messages, disconnections and descriptors.

## Isolation holds bytes; it does not discard them

Discarding frames on a live connection would give a loss without a disconnection, which TCP never does, and discarding a
handshake frame would end in a close that the "isolated" side must not send. So an isolated direction is simply not read or
written, and a socket that is closed meanwhile stays open until the heal.

## Bugs

- By review: every socket error but a timeout was reported as `kIoError`, which the failure detector takes as evidence of a
  crash. A node that lost its own route would have accused all its peers. Only a reset, a refusal or an orderly close counts now.
- The fuzzer for frames, messages and handshakes, and the address, undefined-behavior and thread sanitizers, found nothing.
