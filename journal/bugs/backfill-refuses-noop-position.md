# A log-only voter refused the only whole copy

**Found by** the simulator's seeds 1001144536, 1001250715 and 1001375377. A group stayed down for good, although a whole copy was running. None of the three needs a split.

**Cause.** A backfill takes a page only if the source's applied position is in its own history. Once its log no longer reaches back to that position, the evidence is its term ends. Those name the last
*request* of each term, so they prove no no-op after it. A voter change ends in such no-ops, and a voter that is evicted or crashes next has applied exactly them. If the primary's copy is then damaged, or the
log-only voter is the primary, no other source is left.

| Option | Verdict |
|---|---|
| Term ends that include no-ops | Changes a stored list, and each idle term would use one of its 128 elements |
| Accept any position in the term of the start | Unsafe: after a restore, the source may have applied requests of that term which this history lacks |
| Let the source catch up first | It needs a serving primary, which needs the backfill |
| **The source also names its last request** | Chosen. If that is this history's last one before the source's position, both have the same records. |

The model has no forks, so it has no such check. `NoopSourceTest` has both outcomes [`backfill_needs_applied_request`].

**A second fault in 1001375377.** The damaged primary had the reports of the log-only voter and of the whole one. The second arrived 0.3 ms after the epoch of that node's boot and before its map, so the
primary started to copy from the first, and repeated that request for good. It now changes the source as soon as a whole one can serve [`keep_log_only_source`].
