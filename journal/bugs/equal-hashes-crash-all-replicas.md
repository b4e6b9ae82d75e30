# Two keys with one hash in a log entry crashed all three replicas, also after each restart

**Found by** an independent model tester of the disk store, with a native batch. A model tester of S3 buckets then did it with one put and one delete of a computed key in a versioned bucket.

**How it showed.** The write was acknowledged. At their next checkpoint all three voters aborted on the key order in `IndexFileWriter::Add`. Each start replayed the entry and aborted again, so every group of those nodes was down for good.

**Cause.** The index lists each record by its log index and the XXH3 of its key, and took that pair for an identity. It was one when an index had a single record. A batch gives several records one index, and XXH3 is not collision-resistant.
The same rule also failed silently: if two such records reached different checkpoints, as a catch-up allows, the second replaced the first in the order by index, and a later catch-up from that node omitted it.

**Fix.** The first record takes the short suffix, as before. Any other appends its whole key. A record keeps its form until its index changes, also when a fork moves it, and its entry among the missing records uses the same one.

- To delete an entry, a checkpoint must know its form. Long suffixes are in the runs' hash tables, so that lookup needs no read unless it succeeds.
- To add one, it must know whether the short suffix is taken. Only an index that an earlier checkpoint has reached can be, so ordinary writes read nothing. The others share one forward scan.
- The journal is unchanged, so a store that crashed on such an entry opens, at any cluster version. The first long suffix raises the directory to format 6.

**Rejected.**

| Option | Why not |
|---|---|
| Refuse such keys | A record collides with its garbage key or its version guard, which the user never names. Crashed stores would stay down. |
| Seed the hash with the store's salt | Still a hash for an identity, and each stored entry would need a rewrite. |
| The whole key in every suffix | A third copy of each key in the index, and a migration that full disks cannot afford. |
| One entry that lists all colliding records | Each deletion would read the order by index, a random read in every run. |

**Other uses of a hash** were read for the same mistake. The record table, the runs' hash tables, the payload locators, the node's payload cache and the gateway's cache compare the whole key or the location after a match.
A collision in the modification clock only shares a deadline. The completion of an upload had the mistake, and has its own file.

**Cost.** For each changed record a checkpoint hashes the key twice more, probes the hash tables once, and sorts once more. That runs on the maintenance thread.

**Tests.** `RandomWorkload::EnableCollisions` gives four keys each hash, in batches and in installed records. It runs in `Collisions/ModelTest` (checkpoints, merges, forks, restarts), `Collisions/CrashTest` (power losses) and the last layout of `RandomStoreSalvageTest`.
`StoredFormatTest` opens a sample of format 6.

**Second round.** The new model test aborted in about half of its runs, which a model tester of the gate noticed. The checkpoint also writes the last changes of a deleted group, and there the bound on the stored indexes kept its default of 0, so no stored suffix was avoided. The default is now the highest index, which only costs a scan.
