# The test of a silent voter's lost term failed in 1 of 24 runs

**Found by** a full test run. `test_a_silent_voter_with_a_lost_term_replaces_no_later_write` waited in vain for the monitors to notice lost epochs.

**Cause.** The test was wrong. The random skip after the restore can exceed the lost term, which a node's status then does not reveal.

**Fix.** In that case the test heals the network, and checks the same value. With shorter lost skips, 19 of 32 runs took that path, and all passed.
