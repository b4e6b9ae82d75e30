"""Searches the models of splits exhaustively, and checks that each mutant yields its violation."""

import sys
from pathlib import Path

MODEL_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(MODEL_DIRECTORY.parent))

from model_search import define_searches, run_searches  # noqa: E402

STALE = "stale_read"
REPLACED = "replaced_entry"

SEARCHES = [
    *define_searches(
        "protocol splits=1 writes=2 ballots=1 reads=1",
        forbid_goal="goal",
        child_skips_peering=STALE,
        fork_drops_tail=STALE,
        fork_drops_results="repeated_request",
        parent_accepts_appends=STALE,
        parent_confirms_reads=STALE,
    ),
    *define_searches(
        "protocol splits=2 writes=2 ballots=1",
        forbid_goal="goal",
        fork_only_one_level=REPLACED,
        child_reuses_term=REPLACED,
    ),
    *define_searches("protocol splits=2 writes=1 ballots=1 crashes=1", boot_skips_fork=STALE),
    *define_searches("protocol splits=1 writes=1 appointments=1 rollbacks=1", fork_resets_trust=STALE),
    *define_searches("protocol splits=2 writes=1 appointments=1 rollbacks=1", is_long=True),
    *define_searches(
        "protocol splits=1 writes=1 voter_changes=1",
        forbid_goal="goal",
        child_has_earlier_voters=STALE,
        child_has_target_voters=STALE,
        learner_starts_empty=STALE,
    ),
    *define_searches("protocol splits=1 writes=1 ballots=1 voter_changes=1", swap_applies_to_child=STALE),
    *define_searches("protocol splits=2 writes=1 voter_changes=1", is_long=True),
    *define_searches(
        "store puts=1 crashes=1",
        forbid_goal="goal",
        write_ignores_cursor="wrong_lookup",
        cursor_precedes_records="wrong_lookup",
        scan_ignores_range="wrong_scan",
        scan_ignores_cursor="wrong_scan",
        delete_drops_source="wrong_lookup",
        collector_uses_written_group="lost_payload",
        collector_descends_one_level="lost_payload",
        fork_zeroes_missing_count="false_completeness",
        foreign_entry_is_applied="wrong_lookup",
        blob_goes_to_one_child="lost_blob",
        release_ignores_sibling_claims="lost_blob",
        use_keeps_sibling_claims="lost_payload",
        delete_removes_shared_blobs="lost_blob",
    ),
    *define_searches("store puts=2 crashes=1", is_long=True),
    *define_searches(
        "routing",
        forbid_goal="goal",
        child_keeps_parent_id="false_absence",
        listing_skips_retired_group="wrong_listing",
        children_take_highest_cursor="wrong_listing",
        old_client_gets_split_map="false_absence",
    ),
]

if __name__ == "__main__":
    sys.exit(run_searches(MODEL_DIRECTORY, SEARCHES))
