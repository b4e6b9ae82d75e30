# One S3 read gave 500 under clock steps (not reproduced)

**Found by** an independent model tester, once.

**Possible cause.** By reading: a read that meets a tentative object commits its completion. If a failover and a clock step leave that write
with an unknown outcome, the read gets 500. That is no wrong answer, and a retry reads the outcome.

**Attempts.** Eight readers ran beside six loops of completions on two gateways, while the clocks of the nodes and of one gateway stepped back and
forth by 600 s. None of 33,733 gets got 500 or 503, nor any of 30,279 when a node was also paused at each step. Nothing was changed.
