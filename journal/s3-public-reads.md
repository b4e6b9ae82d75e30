# Public reads

A cache in front of the gateways needed a hand-written signer, since nothing could be read without a key. The
requirements: a revocation reaches all gateways in 5 s, a gateway that cannot confirm a policy denies, and no group gates or
carries a bucket's requests.

## Where a policy lives

| Option | Result |
|---|---|
| In the bucket's primary record | One group gates every public read of the bucket |
| In the 8 copies of that record | A read needs any one. But a revocation then needs all 8, so one unavailable group blocks it; and the copies' invariant is about deletion |
| In the cluster map | Gateways get changes at once, but policies would need the monitors and enlarge every node's map |
| A register of 9 native objects with quorums (chosen) | Reads need 5 and writes 6, so no group matters to either. The keys contain the bucket's ID |

The quorums share two replicas, not one, so a revocation survives one `declare-lost`. A deletion is an empty revision, which a full disk admits.

A reader that sees replicas differ writes the newest back in the background. Waiting for that would make the register atomic, and reads depend on free space.
Without it, only a change that got `InternalError` can appear and disappear.

With a counter as the revision, a failed grant that had reached one replica could tie with a later successful revocation, and win. That is
allowed for an unknown outcome, and still a bad surprise. So the revision is the greater of the counter and the time. A wrong
clock only brings back the tie.

That last claim was wrong, and two losses sufficed to bring back a revision. [Claims and lineages](bugs/deleted-policy-returns.md) replaced both rules.

## The cache

Reading 18 replicas for each request is out of the question, and pushing changes needs a list of gateways, which have no
membership. Each thread caches a configuration for 4 s from the *start* of its read, on a monotonic clock, and a request after 1 s starts the next read in the background.
So a bucket in use costs each thread 19 reads a second whatever its traffic, an idle one nothing, and a stall of up to 3 s delays no request. A signed request without `Origin` never looks at the cache.

Two cases need a second check, after the object's record has been read:

- The read can wait 50 s for its group, and then return an object that was written long after the revocation.
- The bucket can be deleted and created again within the 4 s. The cached policy names a bucket ID, which must be the object's.

An unconfirmed policy gives 503, not 403: caches store a 403, and a load balancer tries another gateway after a 503.

S3 answers 403 for a missing object unless the caller may list. Here a missing key within a public prefix gives 404. It reveals nothing,
since the key would be readable, and players poll for segments that do not exist yet.

## What a policy may say

A statement that is stored but not enforced is a hole, so the parser lists what it accepts, and refuses repeated members, of which a JSON library
would keep the last. `Principal: *` includes signed requests, so a limited key can read and copy public objects. Only a key without scopes can set a policy: a grant would
otherwise outlive the key that made it.
