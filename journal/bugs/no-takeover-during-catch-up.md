# No takeover while a voter catches up

**Found by** an independent model tester of the core.

**Symptom.** With the monitors down, a group stopped when one voter died while another was catching up from it, although both survivors were healthy.

**Causes.**

1. A third voter that was catching up made no offer, and asked only the monitors. Rule T never required that.
2. The winner of a ballot left the source of its catch-up, or of a longer tail, only on a down mark. It did not ask the old primary for a report either.

**Fix.**

1. That voter offers too. The offer ends its catch-up, as a new term does, so its log stays as reported and it sends no more replies.
2. While a peering primary gets nothing from its source, it asks all voters for reports every 200 ms. After five unanswered rounds it drops the source's report, if the others are a blocking set.
   A down mark has always had that effect, and the model allows false ones, so no safety rule changes. A single timeout would not do: another source restarts the catch-up.

**Cost.** The second case still stops the group for a little over a second.

**Tests.** `tests/promises/test_takeover_during_catch_up.py`, `CatchingUpVoterTest` and `LaggingWinnerTest.AdoptsTheLogOfTheOldPrimaryIfTheSenderOfTheOfferFails`.
