# ListParts waited behind listings that needed an unavailable group

**Found by** an independent model tester of the clients.

**Symptom.** ListParts of a healthy group got no answer within 20 s.

**Cause.** It shared the memory class of the listings that need every group.

**Fix.** It has its own class, and reserves 1 MiB.

**Cost.** 1/32 of the budget in addition.

**Test.** `test_list_parts_does_not_wait_behind_listings`.
