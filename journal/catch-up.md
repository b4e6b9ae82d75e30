# Catch-up: pull the compacted log

## The problem

A node that was down for ten minutes has missed millions of writes. Keeping and replaying them costs memory and network in proportion
to the writes, although only the newest version of each key matters.

## Decision

The index is the log. Each key's record carries the position that wrote it, so "everything after index i" is a scan of the records in
index order, and costs one record for each changed key. The receiver pulls pages, which gives flow control and pacing for free, and
lets any member be the source.

## What goes wrong in the obvious version

All of these were found on paper while writing the code, and each has a guard and a coverage probe or a planted bug.

- **A page is not a snapshot.** If key k was written at 10 and again at 1,000, the page for (0, 100] does not have it. The receiver
  may not claim index 100. It claims nothing until the last page, and holds "future" records meanwhile. Applying an entry replaces a
  record only if it is newer, which makes those harmless.
- **A source can have future records too**, from a catch-up of its own that a term change cut short. A scan that stops at its applied
  index would omit such keys altogether, so the scan is unbounded. Then the cursor can pass the source's applied index, and entries
  applied later land behind the cursor. The request carries the applied index of the previous page, and the source steps back if it
  has moved.
- **Installing a snapshot drops the tail, which may hold the last copy of a committed payload.** The member acknowledged the entry,
  never heard of the commit, and the other holder was destroyed. A record that matches a tail entry now commits the tail through it.
- **A purged tombstone leaves no trace**, so a member behind the purge horizon must erase what the source does not list. While it does,
  its records match no position at all, and it could answer "not found" for a live key. It first stores a lineage that no row has, which
  silences it across restarts too. The same mark serves rule X.
- **A voter must never need that rebuild**, since it would forget entries that it acknowledged. Bounding the horizon by the voters'
  durable *log* index is not enough: a restart loses the commit index, and catch-up starts from the commit index. The bound is the
  durable *commit* index, and a learner is promoted only past it.
- **"Nothing missing" must be durable before it is said**, because past members delete their copies on hearing it.
