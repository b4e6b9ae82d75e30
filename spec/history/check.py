"""Searches the models of the map history exhaustively, and checks that each mutant yields its violation."""

import argparse
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

MODEL_DIRECTORY = Path(__file__).resolve().parent
FORK = "map_forked"
NO_PROGRESS = "no_progress"
STALE_READ = "stale_read"


@dataclass(frozen=True)
class Search:
    command: str  # The model's name and its arguments, separated by spaces.
    expected_violation: Optional[str] = None
    is_long: bool = False  # It visits more than a million states.


def define_searches(command: str, is_long: bool = False, **violation_by_mutant: str) -> Iterator[Search]:
    """Yields `command`, which must have no violation, and its mutants."""
    yield Search(command, is_long=is_long)
    for mutant, violation in violation_by_mutant.items():
        yield Search(f"{command} mutant={mutant}", violation)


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


def compile_model(model: str, output_directory: Path) -> None:
    source = MODEL_DIRECTORY / f"{model}_model.cc"
    flags = ["-std=c++20", "-O2", "-Wall", "-Wno-format-security"]
    subprocess.run(["c++", *flags, source, "-o", output_directory / model], check=True)


def check_search(search: Search, program_directory: Path) -> bool:
    """Prints the result of `search`, and returns whether it is the expected one."""
    model, *arguments = search.command.split()
    output = subprocess.run([program_directory / model, *arguments], stdout=subprocess.PIPE, text=True).stdout
    passed = output.startswith(f"violation {search.expected_violation} " if search.expected_violation else "no viol")
    print(f"{output.splitlines()[0]:46} {search.command}" if passed else f"FAILED: {search}\n{output}", flush=True)
    return passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--long", action="store_true", help="run the searches of over a million states instead")
    parser.add_argument("--jobs", type=int, default=3, help="parallel searches; a long one needs up to 3 GB")
    arguments = parser.parse_args()
    subprocess.run([sys.executable, MODEL_DIRECTORY / "check_quorums.py"], check=True)
    searches = [search for search in SEARCHES if search.is_long == arguments.long]
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.jobs) as executor:
        list(executor.map(lambda model: compile_model(model, Path(directory)), ["witness", "group"]))
        results = list(executor.map(lambda search: check_search(search, Path(directory)), searches))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
