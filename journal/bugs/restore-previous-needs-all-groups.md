# `restore-previous` needed every group

**Found by** an independent model tester of the operator's tools, as a lead.

**Symptom.** The command timed out while any group was unavailable, also one that does not hold the key.

**Cause.** It found the retained key by listing its prefix, and a listing asks all groups.

**Fix.** It derives that key from the client's map, and reads it. That takes as many local lookups as there are groups, on average.

**Test.** `test_restore_previous_needs_only_the_group_of_its_key`.
