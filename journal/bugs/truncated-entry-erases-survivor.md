# A truncated entry erased the survivor of another key

**Found by** an independent model tester of the core, in [an earlier fix](salvage-repeats-indexes.md). After a lost index and `declare-lost`, 6 of 6 acknowledged keys were absent.

**Cause.** Of two records with one index the higher term stayed, and a survivor has term 0.

**Fix.** The salvage first reads from the journal which entries were truncated: those at or after the index of a later append of another term, or of a committed record of a higher term. If a gap or a snapshot hides the end of a term, its entries lose their index to a survivor.

**Limit.** Without that evidence the choice is [a guess](declare-lost-serves-truncated-put.md). It matters only if `declare-lost` restarts the group from the damaged copy, since a rebuild [keeps both payloads](salvage-displaces-last-payload.md).

**Cost.** A salvage with lost records reads the operations of the journal once more.

**Tests.** `SalvageTest.EntryThatACatchUpDroppedReplacesNoLaterWrite`, and `test_declare_lost_prefers_a_survivor_to_a_truncated_entry_with_its_index` in `tests/promises/test_salvaged_last_copy.py`.
