# Without monitors, a full voter that wins a ballot stops its group (open)

**Found by** an independent model tester of the takeover fixes. The successor was full and behind, the monitors were down, and the primary paused for a second. The group then served nothing until a monitor returned. Release 0244dab, which has no takeovers, serves.

**Cause.** The full voter is eligible for a ballot, and its catch-up then never ends for lack of space. Only a monitor can replace it.

**Not tried yet.** A voter whose catch-up has skipped records could refuse the offer, or the stuck winner could offer a ballot to its source.

**Test.** `tests/promises/test_full_winner.py`, which is expected to fail.
