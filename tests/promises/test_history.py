"""Shows that the checks accept legal records, and reject a record that breaks each promise."""

import dataclasses
import random

import pytest

from promises.clients import Reply, create_payload, verify_read
from promises.history import (
    ABSENT,
    ANSWERS,
    UNCONDITIONAL,
    Operation,
    Outcome,
    apply_operation,
    find_unlinearizable_operation,
    find_violations,
)


def create_put(start_s, value, outcome=Outcome.OK, duration_s=1, **fields):
    return Operation("put", "key", start_s, start_s + duration_s, outcome, value, **fields)


def create_read(start_s, value, **fields):
    outcome = Outcome.NOT_FOUND if value == ABSENT else Outcome.OK
    return Operation("read", "key", start_s, start_s + 1, outcome, value, **fields)


BROKEN_RECORDS = {
    "lost or unlisted write": ([create_put(0, "a"), create_read(2, ABSENT)], "not linearizable"),
    "stale read": ([create_put(0, "a"), create_put(2, "b"), create_read(4, "a")], "not linearizable"),
    "read value vanishes": (
        [create_put(0, "a", Outcome.UNKNOWN), create_read(2, "a"), create_read(4, ABSENT)],
        "not linearizable",
    ),
    "deleted value returns": (
        [create_put(0, "a"), Operation("delete", "key", 2, 3, Outcome.OK), create_read(4, "a")],
        "not linearizable",
    ),
    "retry overwrites a later write": (
        [create_put(0, "a", duration_s=9), create_read(1, "a"), create_put(3, "b"), create_read(5, "a")],
        "not linearizable",
    ),
    "two swaps of one value succeed": (
        [create_put(0, "a"), create_put(2, "b", condition="a"), create_put(2, "c", condition="a")],
        "not linearizable",
    ),
    "retry fails its own condition": (
        [create_put(0, "a", Outcome.CONDITION_FAILED, condition=ABSENT)],
        "not linearizable",
    ),
    "retry gets a second version": (
        [create_put(0, "a", duration_s=9, version=(2, 5)), create_read(1, "a", version=(1, 4))],
        "applied twice",
    ),
    "version decreases": ([create_put(0, "a", version=(2, 1)), create_put(2, "b", version=(1, 9))], "went back"),
    "refused write is read": ([create_put(0, "a", Outcome.NOT_APPLIED), create_read(2, "a")], "although refused"),
    "wrong bytes": ([Operation("read", "key", 0, 1, Outcome.WRONG_ANSWER)], "wrong answer"),
    "answer in an outage": ([create_read(101, ABSENT)], "without a quorum"),
}


@pytest.mark.parametrize("name", BROKEN_RECORDS)
def test_broken_record_is_rejected(name):
    operations, expected_message = BROKEN_RECORDS[name]
    assert any(expected_message in violation for violation in find_violations(operations, [(100, 110)]))


def test_changed_byte_is_rejected():
    reply, data = Reply(Outcome.OK, "7:9000"), bytearray(create_payload("7:9000"))
    assert verify_read(reply, 9000, bytes(data)) is reply
    data[8999] ^= 1
    assert verify_read(reply, 9000, bytes(data)).outcome is Outcome.WRONG_ANSWER


def is_linearizable_by_enumeration(operations, state=ABSENT):
    answered = [operation for operation in operations if operation.outcome in ANSWERS]
    for operation in operations:
        next_state = apply_operation(state, operation)
        if next_state is not None and all(operation.start_s <= other.end_s for other in answered):
            if is_linearizable_by_enumeration([other for other in operations if other is not operation], next_state):
                return True
    return not answered


def test_search_agrees_with_enumeration():
    generator, verdicts = random.Random(1), []
    for _ in range(10_000):
        operations, values = [], [ABSENT]
        for index in range(generator.randint(2, 7)):
            operation = create_read(index / 2 + generator.uniform(0, 1.5), generator.choice(values[-2:] + [ABSENT]))
            kind = generator.choice(("read", "read", "put", "put", "delete", "idempotent delete"))
            if kind != "read":
                # A client can only name a value in a condition if it has read that value.
                read_values = [other.value for other in operations if other.kind == "read"]
                condition = generator.choice([UNCONDITIONAL, *read_values])
                outcome = generator.choice((Outcome.OK, Outcome.UNKNOWN, Outcome.UNKNOWN, Outcome.CONDITION_FAILED))
                if outcome is Outcome.CONDITION_FAILED and condition == UNCONDITIONAL:
                    outcome = Outcome.OK
                values.append(str(index) if kind == "put" else ABSENT)
                operation = dataclasses.replace(
                    operation, kind=kind, outcome=outcome, value=values[-1], condition=condition
                )
            operations.append(operation)
        verdicts.append(is_linearizable_by_enumeration(operations))
        assert (find_unlinearizable_operation(operations) is None) == verdicts[-1], operations
    assert min(verdicts.count(True), verdicts.count(False)) > 1000
