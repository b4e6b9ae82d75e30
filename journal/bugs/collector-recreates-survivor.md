# Garbage collection created a deleted survivor segment again

**Found by** an independent model tester of the store. After the file of the open survivor segment was deleted, the payloads that garbage collection moved later were unreadable until a restart.

**Cause.** The collector opened its segment by path and so created a new file, while reads kept the descriptor of the deleted one.

**Fix.** A step that finds its survivor segment absent or too short continues in a new one.

**Cost.** One `stat` for each step, on a collector thread.

**Test.** `tests/promises/test_deleted_open_survivor.py`.
