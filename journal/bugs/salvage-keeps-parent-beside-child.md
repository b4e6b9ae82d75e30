# A salvage could keep a parent beside its child

**Found by** `ForkTest`, in 7% of 2,400 runs. Its setup was then made to wait for the race.

**Cause.** A salvage repeats a lost fork from the root count in the identity file. The store wrote that in the background, so a fork could reach the journal first.

**Fix.** The first fork writes the count itself if the background write has not finished. The wait in the test's setup is gone.

**Cost.** At most one synchronous write of the identity in a store's life. A node normally has written it with its first map.
