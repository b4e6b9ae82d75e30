# Without monitors, a primary with a full or hung disk stopped its group

**Found by** independent model testers of the takeover fixes, in two ways. With all monitors down, a successor that was full and behind won a ballot while the primary paused for a second, and the group
then served nothing. And a group whose primary's disk hung took no more writes after 64 MiB, although its two other voters were healthy.

**Cause.** Such a primary answers probes, so no voter starts a takeover. Only a monitor replaced it.

**Fix.** While no monitor answers, a primary whose sync or read has run for 2 s, or whose catch-up has skipped records, sends a `HandoverRequest` in each sweep. It passes through the successor to the third voter, which
offers an ordinary ballot. A voter drops the request if its own disk hangs or has no space, or if it is catching up, so the group moves only to a pair that can serve. An offer is safe at any time, so the model is unchanged.

At first only the successor checked its catch-up. An independent model tester showed that a full third voter then started a term that never committed, which stopped the listings that the hung primary had served.

**Rejected.** Refusing the offer on a full voter: it does not know beforehand whether its catch-up will fit, and that would not help with a hung disk.

**Cost.** A new message, which is sent only once ballots are enabled, and so never to 0244dab. The group may wait for up to 3 s.

**Tests.** `tests/promises/test_full_winner.py`, `tests/promises/test_hung_disk_without_monitors.py`, and the planted bug `keep_stuck_primary`.

## Listings after a delay of the hung primary

**Found by** a model developer: at a load average of about 90, the listing of `test_reads_continue_beside_a_hung_primary_and_a_full_voter` timed out in 2 of 102 runs, and it also does on a700a50.
In one of those the primary had changed. A pause of the primary gives the same error in 3 of 3 runs: a takeover then starts a term that the hung and the full voter cannot commit. In the other the error named the first primary, and its cause is unknown.

No fix was built, for the reason under "Rejected". `test_reads_continue_after_a_pause_of_the_hung_primary` was expected to fail.

It later passed 21 of 21 runs, which proved nothing: its full voter had every record, since the restart in its setup gave that node space. With a disk of 10 MB, and an assertion that the voter is behind,
it passes 12 of 12, and 3 of 3 without index servers. The takeover still happens, and its term cannot commit, but the listing is served. Which change ended the failure was not determined.
