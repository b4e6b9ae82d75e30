# A firewall's resets ended an open upload

**Found by** an independent model tester of the clients. After about 8 s in which a firewall reset the connections to the nodes, an S3 put gave 503 and a put from a pipe code 4. It was a regression from 0244dab.

**Cause.** A node took any closed or reset connection for the end of its client, and deleted the staged bytes 5 s later.

**Fix.** A reset counts as a close only 60 s later, the default timeout of a client. An orderly close of any connection of that client still counts at once.
A model review found that the first version missed a firewall's ICMP rejection, which ends the socket with `ECONNREFUSED`. That counts as a reset too.

**Cost.** A killed client with unread replies sends resets too, so its staged bytes can stay for 65 s, or for 20 s while space is short. That happened in 3 of 8 kills of a busy upload. A proxy that closes in order still ends an upload after 5 s.

**Test.** `tests/s3/test_put_during_rejecting_partition.py`.
