"""Marks the tests of open bugs. Each has one line in the README's known issues."""

import pytest


class PromiseViolation(AssertionError):
    """The product broke a promise. Any other exception of a marked test is a failed setup, and fails the run."""


def assert_promise(holds: object, description: object) -> None:
    if not holds:
        raise PromiseViolation(description)


def mark_known_issue(reason: str, is_certain: bool = True) -> pytest.MarkDecorator:
    """Expects a PromiseViolation. With `is_certain`, a test that passes fails the run, so that its mark is removed."""
    return pytest.mark.xfail(reason=reason, raises=PromiseViolation, strict=is_certain)


def parametrize_trigger(mark: pytest.MarkDecorator) -> pytest.MarkDecorator:
    """Adds the case `has_trigger=True` with `mark`, and a long control without the trigger, which must pass."""
    cases = [pytest.param(True, marks=mark, id="trigger"), pytest.param(False, marks=pytest.mark.long, id="control")]
    return pytest.mark.parametrize("has_trigger", cases)
