# Checking a node's address before it joins

## Problem

Debian maps a machine's own name to 127.0.1.1, so `--address NAME:PORT` binds where no other machine connects. Two processes share their
control connection, whichever side opened it. Such a node therefore registered, answered all probes and received groups, while clients
and bulk connections could not reach it and `status` showed no fault.

## Options

| Option | Why not |
|---|---|
| Refuse loopback and wildcard addresses | Local clusters use them, and it misses firewalls and wrong DNS records |
| The monitor sends a datagram to the address | Silence has no cause to report |
| The leader dials the address when it judges the boot | A monitor on the node's machine reaches even 127.0.1.1 |
| The node asks other nodes itself | It has no map yet, and a duplicate ID would replace the connections of the running node |
| Exit after a failure | A partition during a restart would end a good node |

## Choice

Each monitor dials the address, and has two running nodes do so. The dial ends after the Challenge of the handshake, which proves the
process's identity and instance and replaces no connection. The node registers once the successes exceed the failures and the results
that are still outstanding, so a minority of absent monitors costs no time. It never exits: it logs the address, who failed and why, and
asks again after 250 ms. Nothing has reached the map by then, so nothing has to be undone.

The first version passed 1 s after a success unless a failure had arrived. That admits a node behind a firewall that drops packets, since
its local monitor succeeds at once and the other dials time out after 5 s. Now only a monitor that cannot be connected is left out after
1 s, and a round lasts 6 s.

The second version made a node wait those 6 s whenever its witnesses had just failed and were not yet marked down. After a power cut of 5 nodes, the first
to return was the last to join, and its groups waited for it. A silent witness looks like one whose dial is timing out, so the node now abandons a round
without failures after 500 ms, at most 4 times. The monitors choose other witnesses by then. A firewall is reported 2 s later than before.

The check runs at each start, and not afterwards. It covers TCP, not UDP.
