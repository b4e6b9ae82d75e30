# Under a full primary, the last payloads stayed on a former member

**Found** as a lead, by reading. A model developer repeated it on real processes, with a full primary and no monitors. The objects kept one copy, although two voters had space.

**Cause.** [Only the primary knew the former member](former-member-is-no-source.md), and a primary that is full or a stand-in pulls nothing.

**Fix.** In each sweep a former member also sends its request to the other voters. They use it as their last source while the primary is full or such a stand-in, or no monitor answers.
Using it always was rejected, since the last holder would send each payload three times. Only the primary relays reads and releases the copy.

**Cost.** Two more messages a second for each copy that is not released yet.

**Test.** `test_followers_of_a_full_primary_pull_the_last_payloads_from_a_returning_node` in `tests/promises/test_former_members.py`. No test has a stand-in as that primary.
