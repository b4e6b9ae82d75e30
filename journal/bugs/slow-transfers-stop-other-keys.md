# Slow transfers and open connections of one access key stopped all others

**Found by** an independent model tester of the gateway's guards; the part on connections by a model review of the manual.

**Symptom.** 700 uploads of one scoped key at 500 bytes/s, or 600 unsigned viewers at 16 KB/s, made every other key's gets and puts fail with 503 after 50 s.
One key, or a peer without any, could also take all of `--max-connections`.

**Cause.** Only freed memory was shared by key, and a request that waits for its client frees none. Connections were refused before their key was known.

**Fix.** A key that holds more than another gives way.

- `MemoryBudget`: once two keys have used it, a key leaves an eighth of what it holds free. That serves the usual second key without ending any transfer.
- If a key that holds less still waits for 2 s, requests of larger holders that wait for their clients yield (`MemoryReservation::TryYield`), and only as many as that waiter needs.
  The timer stands for a state that the gateway cannot know: when a client will end its transfer.
- `ConnectionSlot`: a connection past the limit is authenticated first, and takes a slot of the largest holder. It has 2 s for its header, so silent ones cannot keep the overflow full.

| Rejected | Why |
|---|---|
| Only the free eighth | Each further slow key takes 8/9 of the rest, so the fourth key gets nothing |
| Only yielding | Each upload of another key would cut 8 viewers, whose successors refill the memory |
| The free eighth on a gateway with one key | It wastes memory. It also failed `test_puts_to_a_hung_group_do_not_block_other_puts`: the small put that proves the others stuck had no room |
| Reserving as the bytes arrive | An upload would wait for memory while it holds some, which can deadlock |

**Cost.** Beside other keys, one key has 8/9 of each share. The last sixteenth of the connections that memory or descriptors allow goes only to keys below their share.
A request takes one more lock if its connection's previous request had another key. `/_ready` now gives 200 past the limit of connections, and closes.

**Tests.** `tests/s3/test_shares_of_access_keys.py`, `tests/s3/test_slow_uploads_of_another_key.py`.
