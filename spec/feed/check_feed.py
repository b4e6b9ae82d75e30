"""Searches the models of the feed and the index exhaustively, and checks that each mutant yields its violation."""

import sys
from pathlib import Path

MODEL_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(MODEL_DIRECTORY.parent))

from model_search import define_searches, run_searches  # noqa: E402

STALE = "stale_row"

SEARCHES = [
    # Pages that are truncated, delayed, or start anywhere.
    *define_searches(
        "listing writes=3 other_key=1", is_long=True, accept_lagging_source=STALE, confirm_incomplete_cursor=STALE
    ),
    *define_searches("listing writes=3 other_key=1 delay=1", is_long=True),
    *define_searches(
        "listing writes=2 other_key=1 purge=1",
        accept_page_after_gap=STALE,
        confirm_lagging_cursor=STALE,
        ignore_purge_horizon=STALE,
        raise_start_index=STALE,
        keep_rows_at_reset=STALE,
    ),
    *define_searches("listing writes=4 other_key=1 purge=1", is_long=True),
    *define_searches("listing writes=2 other_key=1 purge=1 delay=1", is_long=True),
    # A lost group, a split, and a crash of the index server.
    *define_searches("listing writes=1 delay=1 loss=1", ignore_lineage=STALE, accept_older_lineage=STALE),
    *define_searches("listing writes=2 other_key=1 delay=1 loss=1", is_long=True),
    *define_searches(
        "listing writes=2 other_key=1 purge=1 split=1",
        is_long=True,
        ignore_hash_range=STALE,
        split_drops_tombstones=STALE,
    ),
    *define_searches("listing writes=1 crashes=1", store_cursor_without_rows=STALE),
    *define_searches("listing writes=3 crashes=1 other_key=1 purge=1", is_long=True),
    # The pair that confirms a page.
    *define_searches(
        "listing writes=1 takeovers=1",
        count_earlier_polls=STALE,
        confirm_with_one_voter=STALE,
        ignore_tail_keys=STALE,
        list_tail_without_read="uncommitted_row",
    ),
    *define_searches("listing writes=1 takeovers=1 delay=1", is_long=True, count_polls_by_arrival=STALE),
    *define_searches("listing writes=2 takeovers=1 purge=1", is_long=True),
    *define_searches("listing writes=1 takeovers=2", is_long=True),
    *define_searches("listing writes=1 voter_change=1", ignore_row_version=STALE, ignore_pending_voters=STALE),
    *define_searches("listing writes=1 rollbacks=1", count_ineligible_voter=STALE),
    *define_searches("listing writes=2 rollbacks=1 delay=1 purge=1", is_long=True),
    # Rule F6: a restore of the site.
    *define_searches(
        "restore entries=5 terms=5 restores=1",
        accept_unchecked_page=STALE,
        ignore_term_ends=STALE,
        ignore_requests_of_lower_term=STALE,
        ignore_records_before_source=STALE,
        ignore_contradiction=STALE,
        ignore_shorter_pair=STALE,
        confirm_undecided_pair=STALE,
        decide_by_applied_term=STALE,
        check_source_position="false_loss",
    ),
    *define_searches("restore entries=5 terms=4 restores=1 purge=1", ignore_purge_after_request=STALE),
    *define_searches(
        "restore entries=5 terms=5 restores=1 drop=1",
        accept_unknown_request=STALE,
        accept_dropped_ends_without_request=STALE,
    ),
    *define_searches("restore entries=6 terms=5 restores=2", is_long=True),
]

if __name__ == "__main__":
    sys.exit(run_searches(MODEL_DIRECTORY, SEARCHES))
