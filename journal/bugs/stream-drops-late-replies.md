# A change stream ignored distant nodes, and `--from-now` omitted later writes

**Found by** an independent model tester of the clients and connectors.

**Symptom.** Beside steady writes, `changes` failed at its timeout if two voters were 40 ms away. With `--follow --from-now` it never showed a put that came 4 s after its start. The cursor of a failed `--from-now` run omitted 42 to 62 of 200 later puts.

**Cause.** Each read was an operation of its own, ended after 50 ms if it had a change, and dropped the replies to earlier reads. A group's start was the time of its first page, however late, also in a later run.

**Fix.**

- One operation serves all reads of a stream, and stores the replies that arrive between two. A reply counts for a round if its poll was sent in that round.
- Starts come only from the replies to the first poll, within 2 s, and the first read waits for them. One voter's status suffices, since its log has no write that began later. A group without any gives `rescan`.
  Omitting that group's objects by their times was rejected: clocks differ, and a put may keep an earlier time.
- `--follow` saves the cursor of its last change after 1 s, also while a read waits for an unavailable group.

**Cost.** A first scan of 400,000 keys took 0.47 to 0.70 s, against 0.41 to 0.76 s, and one of 5,000 keys 0.03 to 0.04 s, against 0.04 to 0.08 s. With an unavailable group, `--from-now` shows its first change after 2 s.
A status has no last request, so a change of term between it and the group's first page can give a `rescan`.
The first version of the fix gave a false `loss` there, and asked a single voter for that page only after 2 s. Its test failed once under load.

**Tests.** `tests/cluster/test_change_stream_faults.py`: the tests with `distant_nodes`, `from_now` and `unavailable_group` in their names. `ChangeCursorTest`.
