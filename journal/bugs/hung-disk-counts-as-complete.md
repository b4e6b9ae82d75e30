# A hung, full or unwritable disk counted as a complete copy

**Found by** independent model testers of the core, the operator's tools and untried leads. `wait-clean` and `ok-to-stop` succeeded beside such a voter, and after the approved stop no write did.

**Cause.** A voter counted if it had answered within a second. Confirmations of a listing need no sync, and reset that timer. The primary never checked its own disk, and `ok-to-stop` ignored space.

**Fix.** `Replicator::HasCompleteCopy` is the one definition, and `ReportTable::HasCompleteCopy` adds the disk's space. A member becomes complete only by reaching the commit index durably, and then has a second for each later sample of it.

Requiring the current commit index was rejected: the third voter of a busy group is nearly always behind, so a loaded cluster would never be clean. `ok-to-stop` therefore asks again after that second.
For `wait-clean`, see [wait-clean-misses-hung-disk.md](wait-clean-misses-hung-disk.md).

**Cost.** `ok-to-stop` takes over a second, and refuses while a remaining voter is full.

**Tests.** `tests/promises/test_complete_copies.py`, `HungDiskTest` and `RestartedVoterTest`.
