# A client without CPU time sheds load

[one-load-controller.md](one-load-controller.md) has since replaced this rule.

## The problem

In [where-time-goes.md](where-time-goes.md), one generator on a machine that lost half its cores completed 46% of its rate, kept a queue of 25 s, and failed 453,357 requests by timeout.

To reproduce it, `bench --clients 1` shares one core with three busy loops, in front of 96 nodes. A closed loop then completes 41,000 requests a second. Offered 80,000, the client completed 11,800, and
769,000 requests failed after waiting for their whole timeout of 10 s. A queued request costs an operation of 1.5 KiB, a timer and an error message, and the smaller window that follows shares fewer system calls:
the CPU time for each completion rose from 6.6 to 23 µs.

`bench` hid this at first. It submitted 256 overdue requests in each batch, and so kept the queue itself: 18,000 a second, with a lag of 57 s. Once it is a second behind, it now submits all that are due.

**The limit.** The caller pays for making a request even if it is refused. With `c` for that, `s` for a served one and the offered rate `r`, a share `u` of a core completes `(u - r c) / (s - c)`.

## Options

| Option | Verdict |
|---|---|
| A short queue, always | Rejected. A program may submit a million requests at once, and [an overloaded cluster](overload.md) should cause waits, not errors. |
| Fail requests that have queued for 100 ms, as CoDel does | Not built. By then the request has cost what must be saved. |
| Block the caller | Not built. Callbacks start requests, and a caller may hold a lock that they need. |
| Refuse before the operation exists, once the thread is busy and the queue has grown for seconds | Chosen |

The thread reports the wall time of its batches, which includes the time that it waits for a core. The queue from before the shedding drains first, so nothing that was accepted fails.

**Wrong guess:** "a growing common queue shows an overload". After an outage, a busy client drains its groups' lanes at the cost of that queue, and the model refused 12,712 requests at 70% load. Now the sum of all queues must grow too.

## Results

One run each, on a machine with a load average of 100 to 390, so each has its own closed loop. The rates include the first seconds, before the shedding.

| | Offered, over the closed loop's rate | Completed, over that rate | The excess |
|---|---|---|---|
| Before | 2.0 | 29% | Failed at its timeout |
| After | 2.6; 2.5; 2.2 | 65%; 70%; 70% | Refused at once |

In samples from the ends of two of those runs, served requests took 0.3 to 0.4 s at the median. At 75% of the closed loop's rate, a rack that lost power and returned failed no request, although the slowest waited 5 s.

That misses "near capacity". If the whole loss is the refusals, one costs 1.6 µs, with the generator's key, payload and sample, against 9 µs for a served request. In a large cluster, where nothing batches, a served one costs more and the loss would be smaller; I have not measured that.

Calls from other threads pass the event loop's queue of tasks first, which has no bound. A program that submits faster than the client can refuse still grows it.
