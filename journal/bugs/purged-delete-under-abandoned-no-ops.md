# An index server listed a key that a restored site had deleted

**Symptom.** A cursor's history ended with no-ops. The site was restored, the new history deleted a key at one of those indexes, and full disks purged the tombstone. The index server then listed that key for good.

**Cause.** No request was lost, so the term ends show no fork. Rule F6 finds such a delete only by its record, and rule F3 accepts every purge up to the cursor's position, whose entries the cursor believes that it has seen.

**Fix.** When a page has a later term and another last request, the cursor accepts a purge only up to its own last request. Otherwise it starts again, as after any missed purge.

| Option | Verdict |
|---|---|
| State it in the fault model | It is a wrong answer that never ends, and the fix is three lines |
| The voter reports a fork | It cannot tell, and a false `loss` tells a mirror to delete nothing |
| Keep the first request of each term, beside the last | Exact, but a new stored format |
| **The cursor rescans** | Chosen. No message changes. |

**Cost.** A needless rescan if the horizon falls among a cursor's trailing no-ops and a later term has writes. That takes a full disk, or a cursor that is almost the whole retention behind.

**Tests.** `restore_model.cc` with `purge=1` (700,000 states); its mutant `ignore_purge_after_request` fails after 8 steps. `FeedCursorTest.ResetsIfALaterTermWithRequestsHasPurgedPastItsLastRequest`.
`test_restored_site_purges_a_delete_at_the_index_of_an_abandoned_no_op` listed the deleted key in 3 of 3 runs before the fix, and in 0 of 3 after. Its first versions missed the bug: an idle store drops no tombstone although its horizon has passed it,
a follower that is still at the cursor's index shows the fork, and so does any other record among the abandoned indexes.
