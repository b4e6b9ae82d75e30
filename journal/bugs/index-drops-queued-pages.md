# An index server with a full backlog copied one page in each round

**Found by** the simulator's seed 1002239415, with pages of one record and a tiny backlog. The server was not current after 60 s, although it kept advancing.

**Cause.** While the records that wait for the row store were at their limit, the server dropped each group that was queued for a page. Only the next round queued it again, which in an idle cluster was 1.4 s later.
With the defaults this needs a backlog of 64 MiB, and costs up to 0.5 s each time.

**Fix.** The groups stay queued until a write has ended. My first guess was the separate limit for copies, which the scenario may draw above this one. That changed nothing, since these pages were urgent.
