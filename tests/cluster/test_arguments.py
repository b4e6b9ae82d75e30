"""Argument parsing that all commands share. It needs no cluster."""

import pytest

from cluster.harness import run_kaskade
from cluster.status_codes import INVALID_ARGUMENT, IO_ERROR

NODE_COMMAND = ["node", "--address", "127.0.0.1:1", "--rack", "r", "--data", "/nonexistent/data", "--id"]


def assert_fails(arguments, expected_code, expected_message):
    result = run_kaskade("-c", "/nonexistent/kaskade.toml", *arguments, check=False)
    assert expected_message in result.stderr.decode()
    assert result.returncode == expected_code


@pytest.mark.parametrize("command", [
    NODE_COMMAND,
    [*NODE_COMMAND, 1, "--capacity-bytes"],
    ["monitor", "--index"],
    ["gateway", "--stall-timeout-s"],
    ["cluster", "fault", "/nonexistent", "corrupt", "all", "--seed"],
    ["explain"],
    ["throttle"],
    ["ls", "--limit"],
])
def test_integers_must_be_decimal(command):
    for text in ("", "010", "0x10", "-1", " -1", 2**64):
        assert_fails([*command, text], INVALID_ARGUMENT, f"'{text}' is not a non-negative")


@pytest.mark.parametrize("command", [["status", "--timeout-s"], ["bench", "/nonexistent", "--start-at"]])
def test_floats_must_be_finite(command):
    for text in ("", "nan", "inf"):
        assert_fails([*command, text], INVALID_ARGUMENT, f"'{text}' is not a finite number")


@pytest.mark.parametrize("arguments", [
    [*NODE_COMMAND, 0],
    [*NODE_COMMAND, 65535],
    ["throttle", "50MB"],
    ["ls", "--limit", 2**64 - 1],
    ["status", "--timeout-s", ".5"],
])
def test_valid_numbers_pass_the_parser(arguments):
    assert_fails(arguments, IO_ERROR, "cannot open /nonexistent/kaskade.toml")


def test_node_id_must_fit_the_map():
    assert_fails([*NODE_COMMAND, 65536], INVALID_ARGUMENT, "0 to 65535")


@pytest.mark.parametrize("arguments", [["stauts"], ["cluster", "strat"], ["monitor", "--idnex"]])
def test_error_names_a_misspelled_argument(arguments):
    assert_fails(arguments, INVALID_ARGUMENT, f"Unknown argument '{arguments[-1]}'")
