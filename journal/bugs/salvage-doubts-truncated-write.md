# A salvage made a key unreadable because of a write that its group had discarded

**Found by** the long tests, after the fix of [salvages that served older values](salvage-serves-older-values.md). It was never released.

**How it showed.** A former primary had an uncommitted put, and dropped it with a snapshot over two minutes later. It then lost the rest of its journal, and `declare-lost` restarted the group from it. Reads of that key gave code 8 instead of the proven value.

**Cause.** The store knew a term to have replaced an entry only from that term's first result. After the results had expired, the snapshot had only the last request of each term, so the entry stayed unproven. Since that fix, an unproven version makes its key unresolved.

**Fix.** A snapshot's results omit no term with a committed request. So every request after the last result of a term is discarded, and the store now records that for each term, not only for the newest.
Terms before the lineage are exempt, since a lineage may start from records that have no results.

**Cost.** One pass over a snapshot's results, only when it drops entries or rebuilds a damaged group. A retained value that follows its term's last request can then count as unproven in a salvage, and is kept as `truncated`.

**Tests.** `test_salvage_omits_a_truncated_write_of_a_replaced_key[*-True]`. `CommitProofsTest` compares the verdicts with every history of up to 8 entries and 4 terms, for every number of expired results.
`UnprovenTailSalvageTest.FollowsTheTermEndsOfASnapshot` expected such a request to stay unproven. It now expects it to be omitted, and a new case has the requests that the term ends do not cover.
