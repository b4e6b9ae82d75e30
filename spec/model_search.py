"""Compiles the C++ models of a directory, and compares their searches with the expected results."""

import argparse
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Optional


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


def compile_model(source: Path, output_directory: Path) -> None:
    flags = ["-std=c++20", "-O2", "-Wall", "-Wno-format-security"]
    subprocess.run(["c++", *flags, source, "-o", output_directory / source.stem.removesuffix("_model")], check=True)


def check_search(search: Search, program_directory: Path) -> bool:
    """Prints the result of `search`, and returns whether it is the expected one."""
    model, *arguments = search.command.split()
    output = subprocess.run([program_directory / model, *arguments], stdout=subprocess.PIPE, text=True).stdout
    passed = output.startswith(f"violation {search.expected_violation} " if search.expected_violation else "no viol")
    print(f"{output.splitlines()[0]:46} {search.command}" if passed else f"FAILED: {search}\n{output}", flush=True)
    return passed


def run_searches(model_directory: Path, all_searches: list[Search]) -> int:
    """Runs those of `all_searches` that the command line selects, and returns the exit code."""
    parser = argparse.ArgumentParser(description=f"Searches the models in {model_directory}.")
    parser.add_argument("--long", action="store_true", help="run the searches of over a million states instead")
    parser.add_argument("--jobs", type=int, default=3, help="parallel searches; a long one needs up to 3 GB")
    arguments = parser.parse_args()
    searches = [search for search in all_searches if search.is_long == arguments.long]
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.jobs) as executor:
        list(executor.map(lambda source: compile_model(source, Path(directory)), model_directory.glob("*_model.cc")))
        results = list(executor.map(lambda search: check_search(search, Path(directory)), searches))
    return 0 if all(results) else 1
