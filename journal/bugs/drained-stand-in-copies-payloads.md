# A drained stand-in kept its vote, and copied every payload

**Found by** an independent model tester of the core. After its drain the node grew from 0 to 100 MiB, the group's size, and still voted 20 s later.

**Cause.** The monitors stopped naming it as the stand-in, and only that name kept it from pulling payloads. It still counted as a voter, so they named no other. A passing full disk or eviction clears the name too.

**Fix.** Any voter that is no target pulls no payloads while a target is evicted and the two others are live voters with space. A drained one leaves a vacancy, and the next stand-in replaces it if it lacks a payload. One that lacks none keeps its vote, since it is the third whole copy.

**Cost.** A voter that a move has left in the place of an evicted target no longer pulls a blob that it has missed, like a stand-in.

**Test.** `tests/promises/test_drained_stand_in.py`.
