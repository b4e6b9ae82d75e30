# Garbage records in place of a sweep

## The problem

A put overwrites without reading, so nobody knew that it had replaced a multipart object. One gateway compared every completed upload with its object in each pass: two reads for each live object, 85 s for 100,000.
Absence of the object was the proof, so the sweeper also had to ask whether a loss could explain it.

## Decision

The object's metadata names a garbage key, which the primary puts in whichever entry replaces or deletes the object. A delayed cursor meets that record once, a grace period later. The collector lists
the upload's records in that group, deletes the bytes that they name, and then the records; the last 8 go in the batch that deletes the garbage record. An object of n parts costs two listings and a read of one group ([why](upload-check.md)) and about n + 1 + n/9 writes.
If a part cannot be deleted within 5 s, the collector writes the garbage record again. Otherwise one unavailable group would hold the cursor of every group that has a part in it.
A second rule aborts each `u/` that has been unchanged for the upload lifetime.

Only a committed record deletes anything, so no lineage is consulted, and `trust-disks` no longer keeps garbage.

An abort also deletes the finished parts at once, as before, since a full cluster needs that space now. It leaves the attempts: one may still be writing its bytes, and its record must outlive that write.
The planted bug `s3_abort_deletes_attempts` shows the leak.

With a grace period and an interval of 1 s, the parts of 20 deleted objects were gone after 5.8 s beside 2,000 live objects, and after 9.0 s beside 20,000, on an overloaded machine. That gateway had just been started with
a new grace period, so each time it first handled the garbage records of all those completions.

## The one leak

It has been [closed](bugs/s3-records-leak.md) since.

Bytes that are written after the collection have no record. Their gateway then fails to commit the part, and deletes them itself. If it crashes first, they stay until the bucket is deleted. A gateway checks the upload again
after the body, so this needs a pause or a delayed write of a whole grace period as well as the crash.

The simulator excuses exactly that: bytes written a grace period after their upload's end, by a gateway that met a fault afterwards. 30,000 seeds had 673 such late writes. Any other leaked byte fails the run, as does
any delete of a part that an object or an open upload names at that moment.

## What remains of the sweeper

It repairs bucket records, and skips through seven prefixes by bucket to delete what deleted buckets have left. Its cost grows with the number of buckets. It has no clock any more: before it deletes parts, it waits
for the grace period in its own memory.
