# `declare-lost` assessed an outdated map

**Found by** CI. In the setup of `tests/s3/test_listing_after_salvage.py` the command once failed with "group 0 has changed since it was inspected". That run's logs are gone; both causes below give this message.

**Cause.** The command read the map once. Its inspection then waited for nodes that were starting, and those answer only once a later map has registered them. So the plan was outdated before it was shown.
If both replaced disks registered that late, the command even exited with 0 and "0 groups cannot recover by themselves". The monitors also refused a plan after any change of the group's row, such as a new term or target, although the voters and their copies were those that the operator had confirmed.

**Fix.** The command repeats the assessment until no node has booted, failed or returned, and no listed row has changed, during it. If the monitors refuse the confirmed plan for a row with the same voters, lineage and term (with `--yes`, any term), it asks the members of the new row, and sends the plan again if they give the same survivors.
The plan keeps its epoch, so a member's boot after the plan was shown still fails the command. Two tests now wait for the node states that the runbook requires.

**Failed attempt.** An independent model tester found two faults in the first version. It accepted a new term after the prompt, and so discarded a put that the named nodes had acknowledged during a return without a boot.
It also skipped the check of the map once a silent node had used up the timeout. Another such tester noticed that a survivor could lose a payload during the prompt without failing the command; it now fails.

**Cost.** One more query of the monitors. While nodes keep failing or booting, the assessment repeats for `--timeout-s`, but at least 3 times, and the command then fails.

**Tests.** `test_declare_lost_assesses_the_nodes_that_boot_during_its_inspection` and `test_declare_lost_accepts_new_targets_after_the_plan` in `tests/promises/test_declare_lost.py`, and `tests/promises/test_declare_lost_after_changes.py`.
