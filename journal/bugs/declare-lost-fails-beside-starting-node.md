# `declare-lost` failed while an unrelated node was starting

**Found by** continuous integration, once, in `test_retry_of_a_write_with_one_copy_is_not_acknowledged`.

**Cause.** The command now [asks every running node](former-member-deletes-last-copy.md). One that has not applied its first map refuses at once, and the command gave up without using its timeout.

**Fix.** It asks again until all have answered or the timeout has passed. The monitors still refuse the plan if a member or a survivor has booted since the map that it rests on. The test is unchanged.
