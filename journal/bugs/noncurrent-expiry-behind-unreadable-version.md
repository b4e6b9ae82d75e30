# Noncurrent expiry deleted the last readable version

**Found by** a design review, and shown on real processes by an independent model tester of buckets.

**Symptom.** A put without a response committed without its payload (rule O). After the rule's days, `NoncurrentVersionExpiration` deleted the acknowledged version before it, and the key had no readable version left.

**Cause.** The delete required only that the successor's record is present. A version has a new key, so the nodes retain no previous value for it.

**Fix.** `DeleteOlderVersions` reads the successor before its first delete. It reads the whole payload, since nodes serve the intact ranges of a damaged blob. For a multipart version it reads the list of parts and one byte of each:
a part was acknowledged before the completion, so rule O does not apply to it, but its group may be lost. A proven loss keeps the older versions until a later readable one has the age. An unavailable holder fails the action, which a later pass repeats.

**Rejected.** A condition "the primary has the payload" would cost no read. It would stop expiry beside a primary with a full disk, and would not cover parts.

**Cost.** One read of each version that has an older one to delete: at most a third of the traffic that its put caused. The reads of a gateway share 32 MiB.

**Tests.** `test_unreadable_successor.py`; both cases fail without the fix.
