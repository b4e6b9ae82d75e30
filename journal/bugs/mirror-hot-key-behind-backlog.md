# A hot key starved behind the mirror's backlog

**Found by** an independent model tester, as a lead from reading the code. In the test, a second line moved a key from position 150 of 500 to 494.

**Cause.** Tasks of one `due_time` run in the order of their `rowid`, and each line replaced the key's task by one with a new `rowid`. A key whose lines came faster than the backlog was copied never reached the head of the queue.

**Fix.** A task that has not started passes its `rowid` on. A line during an attempt still goes to the end, or 64 hot keys would starve all others.

**Cost.** One more lookup by primary key for each line.

**Test.** `test_later_line_keeps_the_position_of_a_waiting_key` in `tests/s3/test_second_site_queues.py`.
