# A node counted as complete with a deleted directory, or with blob files of a wrong size

**Found by** independent model testers of safety and of the store; both were leads, and tests on real processes then showed them.

| Case | Cause | Fix |
|---|---|---|
| The directory of a running node is deleted | Writes to its open files still succeed | Once a second the store checks that its directory of segments exists, and one of its identity, sync mark and reserve. Otherwise it ends the process. An independent model tester of the first form, which needed the identity and that directory to be absent, deleted only the files |
| A blob file is truncated before its entry is applied | The start checked only the files of applied records | It also compares the size of each unused blob |
| A blob file has grown | The audit looked only for missing bytes | Its first pass needs the exact total |

Two swapped files of different sizes were already replaced. Those of one size are found by a read or the scrub, like any other silent damage.

**Tests.** `tests/promises/test_blob_files.py`.
