"""Checks the quorum sizes of rule E3 for 2 to 30 witnesses, and the availability that rule E1 gives each topology."""

import itertools
import math
from collections.abc import Sequence

MAX_WITNESS_COUNT = 30


def get_restart_quorum(witness_count: int) -> int:
    return max(math.ceil(2 * witness_count / 3), math.ceil(witness_count / 2) + 1)


def get_tolerated_loss_count(witness_count: int) -> int:
    return get_restart_quorum(witness_count) - math.ceil(witness_count / 2)


def select_witnesses(rack_sizes: Sequence[int]) -> list[int]:
    """Returns the witness count of each rack under rule E1. Requires three or more racks."""
    counts = [0] * len(rack_sizes)
    selected: list[int] = []
    for layer, rack in itertools.product(range(MAX_WITNESS_COUNT), range(len(rack_sizes))):
        if layer < rack_sizes[rack] and sum(counts) < MAX_WITNESS_COUNT:
            counts[rack] += 1
            if 3 * max(counts) <= sum(counts) or (sum(counts), max(counts)) == (5, 2):
                selected = list(counts)
    return selected


def has_quorum(witness_count: int, absent_count: int, restarted_count: int, have_monitors_run: bool) -> bool:
    answer_count = witness_count - absent_count
    return (
        2 * (answer_count - restarted_count) > witness_count
        or answer_count >= get_restart_quorum(witness_count)
        or (have_monitors_run and 2 * answer_count > witness_count)
    )


def evaluate_events(rack_sizes: Sequence[int]) -> dict[str, bool]:
    """Returns for each event whether epochs continue in its worst case."""
    counts = select_witnesses(rack_sizes)
    total = sum(counts)
    rack_pairs = list(itertools.permutations(counts, 2))
    return {
        "rack": has_quorum(total, max(counts), 0, False),
        "rack+node": has_quorum(total, max(counts) + 1, 0, False),
        "rack+rack restart": all(has_quorum(total, down, restarted, False) for down, restarted in rack_pairs),
        "same, monitors run": all(has_quorum(total, down, restarted, True) for down, restarted in rack_pairs),
        "site restart-node": has_quorum(total, 1, total - 1, False),
        "site restart-rack": has_quorum(total, max(counts), total - max(counts), False),
    }


def check_intersections() -> None:
    for count in range(2, MAX_WITNESS_COUNT + 1):
        restart_quorum, tolerated_count = get_restart_quorum(count), get_tolerated_loss_count(count)
        assert count // 2 + 1 <= restart_quorum <= count, f"{count} witnesses have restart quorum {restart_quorum}"
        assert restart_quorum + (count // 2 + 1) - count > tolerated_count >= 1, f"{count} witnesses lack an overlap"
    print("ok: for 2 to 30 witnesses, a restart quorum shares at least f + 1 witnesses with every majority")


def check_topologies() -> None:
    topology_count = 0
    for rack_count in (3, 4, 5):
        for rack_sizes in itertools.combinations_with_replacement(range(12, 0, -1), rack_count):
            witness_count, events = sum(select_witnesses(rack_sizes)), evaluate_events(rack_sizes)
            expected = {"rack": True, "same, monitors run": True, "site restart-node": witness_count > 3}
            if witness_count >= 6:
                expected = dict.fromkeys(events, True) | {"rack+node": witness_count > 6}
            assert expected.items() <= events.items(), f"rack_sizes={rack_sizes} gives {events}, expected {expected}"
            topology_count += 1
    print(f"ok: {topology_count} topologies of 3 to 5 racks with 1 to 12 nodes each have the promised availability")


def print_availability() -> None:
    for rack_sizes in ([1] * 3, [2, 1, 1], [1] * 4, [2, 2, 1], [2] * 3, [3] * 3, [4] * 3, [400] * 3, [40] * 30):
        count = sum(select_witnesses(rack_sizes))
        stopping_events = [name for name, continues in evaluate_events(rack_sizes).items() if not continues]
        print(
            f"  {sum(rack_sizes)} nodes in {len(rack_sizes)} racks: {count} witnesses, majority {count // 2 + 1}, "
            f"restart quorum {get_restart_quorum(count)}, f {get_tolerated_loss_count(count)}; "
            f"epochs stop after: {'; '.join(stopping_events) or 'none of the events'}"
        )
    for absent_count in (12, 40, 120, 240):
        blocking_counts = range(MAX_WITNESS_COUNT - get_restart_quorum(MAX_WITNESS_COUNT) + 1, MAX_WITNESS_COUNT + 1)
        probability = sum(
            math.comb(absent_count, count) * math.comb(1200 - absent_count, MAX_WITNESS_COUNT - count)
            for count in blocking_counts
        ) / math.comb(1200, MAX_WITNESS_COUNT)
        print(
            f"  a restart without {absent_count} random nodes of 1,200 has no quorum with probability {probability:.0e}"
        )


if __name__ == "__main__":
    check_intersections()
    check_topologies()
    print_availability()
