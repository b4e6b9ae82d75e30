"""The README's known issues and the tests that are expected to fail match one for one."""

import ast
import re

from cluster.harness import REPOSITORY


def list_marked_tests():
    for path in (REPOSITORY / "tests").rglob("test_*.py"):
        for function in ast.parse(path.read_text()).body:
            if any("mark_known_issue" in ast.unparse(node) for node in getattr(function, "decorator_list", [])):
                yield f"{path.relative_to(REPOSITORY)}::{function.name}"


def test_the_list_names_exactly_the_tests_that_are_expected_to_fail():
    text = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2]
    assert sorted(re.findall(r"`(tests/\S+\.py::\w+)`", text)) == sorted(list_marked_tests())
