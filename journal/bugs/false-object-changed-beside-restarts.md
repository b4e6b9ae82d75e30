# A download reported that its version was gone while nodes restarted

**Found by** an independent model tester of the clients. An open download of a deleted object ended with code 10 in a planned rolling restart, and after all three nodes had restarted, although a running node held the version.

**Cause.** The download failed as soon as a read found the key replaced and some source had been left. It needed no answer from a holder that was disconnected, or down in an outdated map.
The refusal of a booting node also counted as "lacks the payload". [false-object-changed.md](false-object-changed.md) had covered only late and overloaded holders.

**Fix.** A download that cannot start again goes on asking until each holder has answered that it lacks the blob, or has a new store. It gives up on the others 10 s after a read has found the object replaced.
The first version gave code 4 if the timeout passed before that, as a model review found. That gives code 10 too.

**Rejected.** Waiting for the request's timeout would turn code 10, after which callers read the new version, into code 4 whenever a node is dead.

**Cost.** While a holder is down, a download whose version is really gone fails 10 s later. A version whose only holder stays down for longer still gives code 10.

**Test.** `tests/cluster/test_replaced_download_beside_restarts.py`, `DownloadTest.ReplacedVersionIsGoneOnlyAfterADelayWhileAHolderBoots`.
