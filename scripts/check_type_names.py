"""Fails if two files define a type of the same name in the same named namespace.

That violates the one-definition rule. The linker reports nothing, and keeps the inline functions of one of the types.
"""

import collections
import pathlib
import re
import sys
from collections.abc import Iterator

ROOT = pathlib.Path(__file__).resolve().parent.parent
NAMESPACE_START = re.compile(r"namespace ?([\w:]*) \{$")
TYPE_DEFINITION = re.compile(r"(?:struct|class|enum class) (?:\[\[\w+\]\] )?(\w+)(?: final)?(?: : [^;]*)? \{")


def list_type_names(path: pathlib.Path) -> Iterator[str]:
    namespaces: list[str] = []
    for line in path.read_text().splitlines():
        if namespace := NAMESPACE_START.match(line):
            namespaces.append(namespace[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (definition := TYPE_DEFINITION.match(line)) and all(namespaces):
            yield "::".join([*namespaces, definition[1]])


def main() -> int:
    paths_by_name = collections.defaultdict(set)
    for directory in ("include", "src", "tests", "tools"):
        for path in (ROOT / directory).rglob("*"):
            if path.suffix in (".h", ".cc"):
                for name in list_type_names(path):
                    paths_by_name[name].add(str(path.relative_to(ROOT)))
    duplicates = {name: paths for name, paths in paths_by_name.items() if len(paths) > 1}
    for name, paths in sorted(duplicates.items()):
        print(f"{name} is defined in {' and '.join(sorted(paths))}")
    return 1 if duplicates else 0


if __name__ == "__main__":
    sys.exit(main())
