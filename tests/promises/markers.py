"""Marks the scenarios that the default test run skips."""

import os

import pytest

requires_rounds = pytest.mark.skipif(
    "KASKADE_PROMISE_ROUNDS" not in os.environ, reason="a long scenario; set KASKADE_PROMISE_ROUNDS"
)
