"""What clients sent and received, and the checks of that record. It shares no code with `kaskade check`."""

import collections
import dataclasses
import enum
import math
from typing import Iterable, Iterator, Optional

ABSENT = "absent"
UNCONDITIONAL = "unconditional"

Version = tuple[int, int]


class Outcome(enum.Enum):
    OK = enum.auto()
    NOT_FOUND = enum.auto()
    CONDITION_FAILED = enum.auto()
    NOT_APPLIED = enum.auto()  # Also a read that failed.
    UNKNOWN = enum.auto()
    WRONG_ANSWER = enum.auto()  # Wrong bytes, a malformed listing, or an error that the request cannot cause.


ANSWERS_WITHOUT_EFFECT = (Outcome.NOT_FOUND, Outcome.CONDITION_FAILED)
ANSWERS = (Outcome.OK, *ANSWERS_WITHOUT_EFFECT)


@dataclasses.dataclass
class Operation:
    """One request on one key. A listing is recorded as a read of each key that it covers."""

    kind: str  # "read", "put", "delete", or "idempotent delete", which also succeeds on an absent key.
    key: str
    start_s: float
    end_s: float
    outcome: Outcome
    value: str = ABSENT  # The value written or read. No two puts have the same value.
    condition: str = UNCONDITIONAL  # Otherwise the value that the key must have, or ABSENT.
    version: Optional[Version] = None
    detail: str = ""


def apply_operation(state: str, operation: Operation) -> Optional[str]:
    """Returns the key's value after `operation`, or None if its outcome is impossible with the value `state`."""
    if operation.kind == "read":
        return state if state == operation.value else None
    if operation.outcome is Outcome.NOT_FOUND:
        return state if state == ABSENT else None
    condition_holds = operation.condition in (UNCONDITIONAL, state)
    if operation.outcome is Outcome.CONDITION_FAILED:
        return None if condition_holds else state
    is_effective = operation.kind != "delete" or state != ABSENT
    return operation.value if condition_holds and is_effective else None


def find_unlinearizable_operation(operations: list[Operation]) -> Optional[Operation]:
    """Searches for a linearization of one key, which starts absent. Returns the first operation that none can include.

    It visits the responses in time order, and keeps every reachable (value, pending operations already applied, unknown
    writes used). A write of unknown outcome whose value was read must take effect before that read ends. Any other is
    optional, and is tried only directly before an operation that is impossible without it.
    """
    first_read_end_s: dict[str, float] = collections.defaultdict(lambda: math.inf)
    for operation in operations:
        if operation.kind == "read" and operation.outcome is Outcome.OK:
            first_read_end_s[operation.value] = min(first_read_end_s[operation.value], operation.end_s)
    events = []
    for index, operation in enumerate(operations):
        if operation.outcome in ANSWERS:
            events += [(operation.start_s, "call", index), (operation.end_s, "return", index)]
        elif operation.outcome is Outcome.UNKNOWN and operation.value in first_read_end_s:
            end_s = max(operation.start_s, first_read_end_s[operation.value])
            events += [(operation.start_s, "call", index), (end_s, "return", index)]
        elif operation.outcome is Outcome.UNKNOWN:
            events.append((operation.start_s, "optional", index))

    Configuration = tuple[str, frozenset[int], frozenset[int]]
    pending: set[int] = set()
    optional: dict[tuple[str, str], list[int]] = collections.defaultdict(list)  # Interchangeable within each list.

    def list_successors(configuration: Configuration) -> Iterator[Configuration]:
        state, applied, used = configuration
        for index in pending - applied:  # An operation that never has an effect gains nothing by being applied later.
            is_read_only = operations[index].kind == "read" or operations[index].outcome in ANSWERS_WITHOUT_EFFECT
            if is_read_only and apply_operation(state, operations[index]) is not None:
                yield state, applied | {index}, used
                return
        for index in pending - applied:
            if (next_state := apply_operation(state, operations[index])) is not None:
                yield next_state, applied | {index}, used
                continue
            for candidates in optional.values():
                unused = next((candidate for candidate in candidates if candidate not in used), None)
                if unused is not None and (middle_state := apply_operation(state, operations[unused])) is not None:
                    if (next_state := apply_operation(middle_state, operations[index])) is not None:
                        yield next_state, applied | {index}, used | {unused}

    configurations: set[Configuration] = {(ABSENT, frozenset(), frozenset())}
    for _, event, index in sorted(events):
        if event == "call":
            pending.add(index)
        elif event == "optional":
            optional[operations[index].kind, operations[index].condition].append(index)
        else:
            visited, stack = set(configurations), list(configurations)
            used_sets = collections.defaultdict(list)
            while stack:
                state, applied, used = configuration = stack.pop()
                if index in applied:
                    used_sets[state, applied - {index}].append(used)
                else:
                    successors = set(list_successors(configuration)) - visited
                    visited |= successors
                    stack += successors
            configurations = {
                (*prefix, used)
                for prefix, sets in used_sets.items()
                for used in sets
                if not any(other < used for other in sets)
            }
            pending.remove(index)
            if not configurations:
                return operations[index]
    return None


def check_versions(operations: list[Operation]) -> Iterator[str]:
    """A write that is applied once has one version, and the versions of a key grow with time."""
    versioned = [operation for operation in operations if operation.version is not None]
    versions_by_value: dict[str, Optional[Version]] = {}
    values_by_version: dict[Optional[Version], str] = {}
    for operation in versioned:
        if versions_by_value.setdefault(operation.value, operation.version) != operation.version:
            yield f"applied twice: also at version {versions_by_value[operation.value]}: {operation}"
        if values_by_version.setdefault(operation.version, operation.value) != operation.value:
            yield f"version reused: also for {values_by_version[operation.version]}: {operation}"
    completed = collections.deque(sorted(versioned, key=lambda operation: operation.end_s))
    newest_version = (0, 0)
    for operation in sorted(versioned, key=lambda operation: operation.start_s):
        while completed[0].end_s < operation.start_s:
            newest_version = max(newest_version, completed.popleft().version or newest_version)
        if operation.version is not None and operation.version < newest_version:
            yield f"version went back from {newest_version}: {operation}"


def check_key(operations: list[Operation]) -> Iterator[str]:
    refused = {put.value: put for put in operations if put.kind == "put" and put.outcome is Outcome.NOT_APPLIED}
    for operation in operations:
        if operation.outcome is Outcome.WRONG_ANSWER:
            yield f"wrong answer: {operation}"
        elif operation.kind == "read" and operation.value in refused:
            yield f"applied although refused: {refused.pop(operation.value)}"
    yield from check_versions(operations)
    if (failure := find_unlinearizable_operation(operations)) is not None:
        context = sorted((other for other in operations if other.start_s <= failure.end_s), key=lambda o: o.start_s)
        yield f"not linearizable: {failure}, after\n  " + "\n  ".join(map(str, context[-12:]))


def find_violations(operations: Iterable[Operation], outages: Iterable[tuple[float, float]] = ()) -> list[str]:
    """`outages` are the (start_s, end_s) of intervals in which every group had fewer than 2 live replicas."""
    operations_by_key = collections.defaultdict(list)
    for operation in operations:
        operations_by_key[operation.key].append(operation)
    violations = [violation for history in operations_by_key.values() for violation in check_key(history)]
    for start_s, end_s in outages:
        violations += [
            f"answered without a quorum: {operation}"
            for history in operations_by_key.values()
            for operation in history
            if operation.outcome in ANSWERS and start_s < operation.start_s and operation.end_s < end_s
        ]
    return violations
