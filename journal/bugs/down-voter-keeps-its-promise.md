# A voter that was marked down could not end its promise

**Found by** an independent model tester of the core.

**How it showed.** The third voter was paused and marked down, and then all monitors failed. It resumed, read a client's old request for a takeover, and promised a ballot to the successor. The
successor refused the offer, since its map had the sender down. When the successor then failed, the group took no writes, although its primary and the third voter ran (P14).

**Cause.** A voter whose offer is lost offers the next ballot to the primary, but the primary refused that for the same reason.

**Fix.** The primary wins a ballot also with a voter that its map has down. That condition only protects the second case of admission (rule T, step 5), which relies on a down mark that a
*follower* has confirmed. To become the primary while that mark lasts, the follower needs an offer of the admitting primary itself, which has then left its term. The model has the same change, and holds with two offers,
a restart and a down mark (9.7 million states).

**Rejected.** Making no offer while the voter's own map has it down: without monitors it may never get that map.

**Cost.** None.

**Tests.** `test_voter_that_is_marked_down_resumes_and_offers_a_ballot` in `tests/promises/test_takeover_during_catch_up.py`, and the planted bug `primary_refuses_down_voter`.
