"""Runs clang-tidy on each file whose inputs have not passed before.

The inputs are the program, its configuration, the compile command, and the contents of every file that the translation
unit includes. An empty file under KASKADE_CACHE_DIRECTORY, named by their hash, records a pass. Paths are relative to
the repository, so all checkouts share the results.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
COMMAND = [
    "clang-tidy-19",
    "--quiet",
    "--extra-arg=-fno-caret-diagnostics",
    "--extra-arg=-Wno-unknown-warning-option",
    "--extra-arg=-Wno-deprecated-declarations",
]


@functools.cache
def hash_file(path: str, modification_time_ns: int = 0) -> str:
    """`modification_time_ns` only invalidates the cached result."""
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


@dataclass
class TranslationUnit:
    commands: list[str] = field(default_factory=list)  # One for each target that compiles the source.
    paths: set[str] = field(default_factory=set)  # The source and its headers. Empty if it cannot be preprocessed.


def scan_sources(build_directory: Path, sources: list[str], job_count: int) -> dict[str, TranslationUnit]:
    units = {source: TranslationUnit() for source in sources}
    database = json.loads((build_directory / "compile_commands.json").read_text())
    database = [entry for entry in database if entry["file"] in units]
    for entry in database:
        units[entry["file"]].commands.append(entry["command"])
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(database, file)
        file.flush()
        options = ["-format", "experimental-full", "-j", str(job_count), "-compilation-database", file.name]
        scan = json.loads(subprocess.run(["clang-scan-deps-19", *options], stdout=subprocess.PIPE).stdout)
    for result in scan["translation-units"]:
        for command in result["commands"]:
            units[command["input-file"]].paths.update(command["file-deps"])
    return units


def describe_tool() -> str:
    version = subprocess.check_output(["dpkg-query", "-W", COMMAND[0]], text=True)
    paths = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard", "*.clang-tidy"], text=True)
    return " ".join([version, *COMMAND, *(f"{path} {hash_file(path)}" for path in paths.splitlines())])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("sources", nargs="+")
    arguments = parser.parse_args()
    cache_directory = Path(os.environ["KASKADE_CACHE_DIRECTORY"]) / "clang-tidy"
    cache_directory.mkdir(parents=True, exist_ok=True)
    tool = describe_tool()
    units = scan_sources(arguments.build_directory, list(map(os.path.abspath, arguments.sources)), arguments.jobs)
    if orphans := [source for source, unit in units.items() if not unit.commands]:
        print(f"No target compiles these files, so their tests would never run: {', '.join(orphans)}")
        return 1

    def get_record_path(source: str) -> Path:
        files = (f"{path} {hash_file(path, os.stat(path).st_mtime_ns)}" for path in units[source].paths)
        inputs = sorted(text.replace(f"{REPOSITORY}/", "") for text in (tool, *units[source].commands, *files))
        return cache_directory / hashlib.sha256("\n".join(inputs).encode()).hexdigest()

    record_paths = {source: get_record_path(source) for source, unit in units.items() if unit.paths}

    def check_source(source: str) -> bool:
        result = subprocess.run([*COMMAND, "-p", arguments.build_directory, source], capture_output=True, text=True)
        if result.returncode != 0:
            print(result.stdout + result.stderr, end="", flush=True)
        elif record_paths.get(source) == get_record_path(source):  # Otherwise a file was edited during the run.
            record_paths[source].touch()
        return result.returncode == 0

    uses_cache = os.environ.get("KASKADE_LINT_CACHE") != "off"
    passed = {source for source, path in record_paths.items() if uses_cache and path.exists()}
    # A file with more headers usually takes longer, so it starts earlier.
    pending = sorted(units.keys() - passed, key=lambda source: len(units[source].paths), reverse=True)
    print(f"clang-tidy checks {len(pending)} of {len(arguments.sources)} files", flush=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        return 0 if all(list(pool.map(check_source, pending))) else 1


if __name__ == "__main__":
    sys.exit(main())
