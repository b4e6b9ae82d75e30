"""Every test runs in the gate or in `scripts/test all`, and the gate covers each kind of fault and each promise."""

import ast
import re
import subprocess
import sys
import tomllib

import pytest

from cluster.harness import REPOSITORY, run_kaskade
from plugins.scheduling import get_function_id

TESTS = REPOSITORY / "tests"
COVERAGE = tomllib.loads((TESTS / "gate_coverage.toml").read_text())


def collect_functions(mark_expression):
    command = [sys.executable, "-m", "pytest", "--collect-only", "-q", "-m", mark_expression]
    output = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True, check=True).stdout
    return {get_function_id(line.removeprefix("tests/")) for line in output.splitlines() if line.startswith("tests/")}


def list_defined_functions():
    for path in TESTS.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.FunctionDef) and node.name.startswith("test_"):
                yield f"{path.relative_to(TESTS)}::{node.name}"


def test_each_function_is_in_a_tier():
    """Pytest would miss a function that is nested, defined twice, or in a file with another name."""
    assert sorted(list_defined_functions()) == sorted(collect_functions("not long") | collect_functions("long"))


@pytest.mark.parametrize(
    "file_pattern, disabling_pattern",
    [("*.py", r"mark\.skip\b|skipif\((?!\s*\"KASKADE_RELEASED_BINARY).*\benviron\b"), ("*_test.cc", r"\bDISABLED_")],
)
def test_no_case_is_disabled_or_needs_an_environment_variable(file_pattern, disabling_pattern):
    paths = [path for directory in ("src", "tests", "tools") for path in (REPOSITORY / directory).rglob(file_pattern)]
    assert not [path for path in paths if re.search(disabling_pattern, path.read_text())]


def test_the_gate_has_each_test_of_the_coverage_table():
    expected = {function_id for table in COVERAGE.values() for function_id in table.values()}
    assert not expected - collect_functions("not long and not xfail")


def test_the_coverage_table_has_each_fault_action(cluster):
    error_text = run_kaskade("cluster", "fault", cluster.directory, "unknown", "all", check=False).stderr.decode()
    assert set(error_text.split("expected one of ")[1].strip().split(", ")) == set(COVERAGE["actions"])
