# `--json` merged metadata names that are not UTF-8

**Found by** an independent model tester of the others' untried leads.

**Symptom.** Two names printed alike, so a parser dropped one pair.

**Cause.** Invalid bytes became U+FFFD.

**Fix.** Such pairs are printed only in `metadata_hex`.

**Tests.** `test_json_gives_all_metadata_exactly`.
