"""The links between the Markdown files of the repository resolve."""

import re

from cluster.harness import REPOSITORY

DOCUMENTS = [
    *REPOSITORY.glob("*.md"),
    *(path for name in ("docs", "examples", "journal", "spec") for path in (REPOSITORY / name).rglob("*.md")),
]


def read_prose(path):
    return re.sub(r"(?s)```.*?```", "", path.read_text())


def list_anchors(path):
    headings = re.findall(r"(?m)^#+ (.*)$", read_prose(path))
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(path):
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path))):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield f"{path.relative_to(REPOSITORY)}: {link}"


def test_every_link_names_an_existing_file_and_heading():
    assert [link for path in DOCUMENTS for link in list_broken_links(path)] == []


def test_the_readme_links_to_every_page_of_the_manual():
    readme = (REPOSITORY / "README.md").read_text()
    assert [path.name for path in (REPOSITORY / "docs").glob("*.md") if f"(docs/{path.name}" not in readme] == []
