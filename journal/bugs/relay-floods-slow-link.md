# Relayed reads flooded a former member's slow link

**Found by** an independent model tester of the read relay. Four gets of 8 MB through a holder on 20 Mbit/s timed out, and the primary pulled nothing for 30 s.

**Cause.** The client sees no bytes while a reply is queued between the nodes, and repeats its request. The primary relayed each repetition, and forgot a read after 5 s, so the link carried replies that were discarded.

**Fix.** A repetition joins the pending read, and is relayed only after 5, 10, 20 and then 40 s, under the same tag. A late reply counts unless another read has taken its place among the 64.

**Cost.** A relayed request that is lost is repeated after 5 s.

**Test.** `tests/promises/test_relay_on_slow_link.py`, which is the finder's script.
