# Duplicate detection: timestamps instead of a commit index

## The problem

A retried write must apply once, and the table of applied request IDs must be bounded. So a primary needs to know whether
"not in my table" means "never applied" or "forgotten".

## Options

1. **The request carries a commit index that the client saw before its first send**, and runs if the table is complete from
   there. It needs no clock. But a client rarely knows a recent index: with 20,000 groups, a client that writes 100 times a
   second meets each group every 200 s, which is longer than results are kept. Nearly every write would start with a refusal
   and a second attempt. Worse, if that first attempt goes to a primary that has just died silently, the client cannot know
   that it would have been refused, and the retry must end as "outcome unknown". That is a failed request in exactly the
   situation that the system exists for.
2. **Client sessions with acknowledged sequence numbers.** The table shrinks to the requests in flight, but each (client,
   group) pair needs a session, and sessions of dead clients need an expiry, which is the same problem again.
3. **The request carries the client's timestamp**, and the table remembers the newest timestamp that it has dropped. A request
   that is newer than that horizon and is not in the table was never applied. This compares the request's own number with
   numbers that were in the table, so it is safe for any clocks; a wrong clock only causes a refusal.

We chose 3. It was decided by this reasoning, not by measurement: option 1 was never built.

## Traps

- A client with a clock far in the future would become the horizon and make every other request stale. The primary refuses
  timestamps more than half the retention past its own time, and tells the client which time to use.
- If the *primary's* clock steps back, its time is below the horizon. The suggested time is therefore the maximum of its clock
  and the newest timestamp in the table, which makes it a logical clock when it has to be.
- The release of an unused blob appends a refusal under the blob's request ID. If the write of that blob did succeed and was
  forgotten, a very late retry would find the refusal and report "not applied". So a refusal of this kind does not count for a
  request behind the horizon.
- Only a primary looks IDs up. Followers keep the list and no hash table, which saves two of three insertions per write.
