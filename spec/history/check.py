"""Searches the models of the map history exhaustively, and checks that each mutant yields its violation."""

import subprocess
import sys
from pathlib import Path

MODEL_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(MODEL_DIRECTORY.parent))

from model_search import Search, define_searches, run_searches  # noqa: E402

FORK = "map_forked"
NO_PROGRESS = "no_progress"
STALE_READ = "stale_read"

THREE_WITH_ROLLBACK = "witness nodes=3 rollback_nodes=1"
ONE_REPLACED = "nodes=4 witnesses=7 next_witnesses=14 depth=2"
ALL_REPLACED = "nodes=6 witnesses=7 next_witnesses=56 depth=2"
PROGRESS = "witness progress=1"

SEARCHES = [
    # Restores of etcd, and up to f witnesses that lose their state.
    *define_searches("witness nodes=5 rollback_nodes=2 f=2", is_long=True, shrink_restart_quorum=FORK),
    *define_searches("witness nodes=6 rollback_nodes=1", is_long=True),
    *define_searches("witness nodes=5 rollback_nodes=1", is_long=True),
    *define_searches("witness nodes=4 rollback_nodes=1", half_certifies=FORK),
    *define_searches(
        f"{THREE_WITH_ROLLBACK} rounds=3 records=3 restores=2",
        is_long=True,
        shrink_restart_quorum=FORK,
        restarted_node_is_certain=FORK,
        ignore_accepted_record=FORK,
        ignore_promise=FORK,
        share_ballot_zero=FORK,
    ),
    *define_searches(f"{THREE_WITH_ROLLBACK} depth=2 records=3 rounds=3", is_long=True),
    *define_searches("witness nodes=3 restarted_nodes=7", skip_acceptance_sync=FORK, skip_promise_sync=FORK),
    # The monitor quorum.
    *define_searches(
        f"{THREE_WITH_ROLLBACK} monitors=2",
        is_long=True,
        ask_monitors_first=FORK,
        omit_one_monitor=FORK,
        restarted_monitor_answers=FORK,
        skip_own_acceptor=FORK,
        monitors_certify_alone=FORK,
    ),
    *define_searches(
        f"{THREE_WITH_ROLLBACK} monitors=3 named_monitors=3", is_long=True, unnamed_monitor_uses_majority=FORK
    ),
    *define_searches(f"{THREE_WITH_ROLLBACK} monitors=2 named_monitors=1", unnamed_monitor_uses_majority=FORK),
    *define_searches(f"{THREE_WITH_ROLLBACK} monitors=2 depth=2", is_long=True),
    *define_searches("witness nodes=3 monitors=2 wiped_nodes=3", is_long=True),
    # The blocking and return quorums, beside a witness that the base names as absent.
    *define_searches(
        f"{THREE_WITH_ROLLBACK} monitors=3 absent_nodes=4",
        is_long=True,
        absent_witness_needs_no_monitors=FORK,
        count_monitor_that_ended_later=FORK,
        skip_blocking_set=FORK,
    ),
    *define_searches(f"{THREE_WITH_ROLLBACK} monitors=2 absent_nodes=4", is_long=True, half_of_monitors_blocks=FORK),
    *define_searches(
        f"{PROGRESS} nodes=3 monitors=3 absent_nodes=4 restarted_nodes=1 records=1 rounds=1",
        no_blocking_quorum=NO_PROGRESS,
    ),
    # One witness is replaced, all are replaced, or all are wiped.
    *define_searches(
        f"witness {ONE_REPLACED} records=3 rounds=3", is_long=True, extend_uncertified_base=FORK, accept_older_base=FORK
    ),
    *define_searches(f"witness {ONE_REPLACED} records=3 rollback_nodes=1"),
    *define_searches(
        f"witness {ALL_REPLACED} records=3 rounds=3",
        is_long=True,
        new_witnesses_certify=FORK,
        delete_retired_state=FORK,
    ),
    *define_searches("witness nodes=3 wiped_nodes=7", count_all_empty_stores=FORK),
    *define_searches("witness nodes=4 wiped_nodes=15 wipe_after_certification=1", count_all_empty_stores=FORK),
    # With etcd intact, neither lost state nor any override forks the map.
    *define_searches("witness nodes=3 rollback_nodes=2 wiped_nodes=4 restores=0", skip_etcd=FORK),
    *define_searches(
        f"{THREE_WITH_ROLLBACK} wiped_nodes=6 restores=0 min_forced_replies=0 force_falsely=1", skip_etcd=FORK
    ),
    # A true confirmation with a majority stays safe through later restores.
    *define_searches(f"{THREE_WITH_ROLLBACK} min_forced_replies=2 rounds=3", is_long=True),
    *define_searches(f"{THREE_WITH_ROLLBACK} monitors=2 min_forced_replies=2", is_long=True),
    # The limits of the fault model: over f witnesses, a false confirmation, and an override by a minority.
    Search("witness nodes=3 rollback_nodes=2", FORK),
    Search("witness nodes=4 wiped_nodes=15", FORK),
    Search(f"{THREE_WITH_ROLLBACK} min_forced_replies=2 force_falsely=1", FORK),
    Search("witness nodes=3 min_forced_replies=1", FORK),
    # Progress from every reachable state.
    *define_searches(
        f"{PROGRESS} nodes=3 rollback_nodes=1 restarted_nodes=7",
        accept_only_once=NO_PROGRESS,
        store_only_epoch=NO_PROGRESS,
        booting_node_is_silent=NO_PROGRESS,
    ),
    *define_searches(f"{PROGRESS} nodes=4 restarted_nodes=15", is_long=True, restart_needs_all=NO_PROGRESS),
    *define_searches(f"{PROGRESS} nodes=6 restarted_nodes=15 records=1 rounds=1", restart_needs_all=NO_PROGRESS),
    *define_searches(f"{PROGRESS} nodes=3 wiped_nodes=1 restarted_nodes=7", empty_store_is_silent=NO_PROGRESS),
    *define_searches(f"{PROGRESS} nodes=3 monitors=2 restarted_nodes=1", no_monitor_quorum=NO_PROGRESS),
    *define_searches(
        f"{PROGRESS} nodes=3 monitors=2 named_monitors=1 restarted_nodes=1", no_monitor_quorum=NO_PROGRESS
    ),
    *define_searches(f"{PROGRESS} {ONE_REPLACED} restarted_nodes=3"),
    *define_searches(f"{PROGRESS} {ALL_REPLACED} restores=0", store_only_epoch=NO_PROGRESS),
    # With one map history, rule O alone decides after power cuts and rollbacks.
    *define_searches(
        "group writes=1 crashes=1 boots=2 rollbacks=1 appointments=1 ballots=1",
        is_long=True,
        ignore_boot_count=STALE_READ,
    ),
    *define_searches(
        "group writes=1 power_cuts=1 boots=3 rollbacks=1 appointments=2 ballots=1",
        is_long=True,
        trust_without_proof=STALE_READ,
    ),
    *define_searches(
        "group nodes=4 writes=1 changes=1 new_voters=13 power_cuts=1 boots=3 rollbacks=1 appointments=1", is_long=True
    ),
    # The only holder of a write that a rollback has lost starts without its disk, salvages it, or is given up.
    *define_searches(
        "group writes=1 power_cuts=1 boots=3 rollbacks=1 appointments=1 salvages=1",
        empty_disk_ends_wait=STALE_READ,
        newer_damaged_copy_ends_wait="loss_unreported",
    ),
    *define_searches(
        "group writes=1 power_cuts=1 boots=3 rollbacks=1 declarations=1", hide_returned_writes="loss_unreported"
    ),
    # A fork erases no last copy, and loses no later write.
    *define_searches(
        "group writes=1 crashes=1 boots=2 rollbacks=1 forks=1 appointments=1",
        skip_certification=STALE_READ,
        erase_truncated_entries="last_copy_erased",
    ),
    *define_searches(
        "group nodes=4 writes=1 changes=1 new_voters=13 forks=1 appointments=1 boots=1",
        is_long=True,
        skip_certification=STALE_READ,
    ),
    *define_searches(
        "group writes=2 boots=2 crashes=1 forks=1 appointments=2",
        is_long=True,
        keep_late_history="log_terms_decrease",
    ),
    *define_searches(
        "group writes=1 boots=2 rollbacks=1 forks=1 appointments=1 releases=1",
        erase_other_lineage="last_copy_erased",
    ),
]


if __name__ == "__main__":
    subprocess.run([sys.executable, MODEL_DIRECTORY / "check_quorums.py"], check=True)
    sys.exit(run_searches(MODEL_DIRECTORY, SEARCHES))
