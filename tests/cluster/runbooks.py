"""Runs the `console` blocks of docs/runbooks.md, and compares the output with what they show."""

import re
import shlex

from cluster.harness import REPOSITORY, wait_until

POLLED_COMMANDS = ("status", "explain")  # They show a symptom that takes time to appear, and change nothing.


def list_blocks():
    """Returns the console blocks of each runbook by its heading."""
    sections = re.split(r"(?m)^## ", (REPOSITORY / "docs/runbooks.md").read_text())[1:]
    return {section.splitlines()[0]: re.findall(r"(?s)```console\n(.*?)```", section) for section in sections}


def find_missing_lines(expected_lines, output):
    """A number other than 0 stands for any number, and `...` for any text."""

    def create_pattern(line):
        return re.sub(r"\d*[1-9]\d*", r"\\d+", re.escape(line)).replace(re.escape("..."), ".*")

    return [line for line in expected_lines if not re.search(f"(?m)^{create_pattern(line)}$", output)]


def run_step(cluster, step):
    command, *lines = step.splitlines()
    arguments = shlex.split(command, comments=True)[1:]
    exit_code = int(match[1]) if (match := re.search(r"# Exits with (\d+)", command)) else 0
    answer = "".join(re.findall(r"to continue: (.*\n)", step))
    expected_lines = [re.sub(r"(?<=to continue: ).*", "", line) for line in lines]

    def has_expected_output():
        result = cluster.run(*arguments, stdin=answer.encode(), check=False)
        output = (result.stdout + result.stderr).decode()
        print(f"$ {command}\n{output}")
        return result.returncode == exit_code and not find_missing_lines(expected_lines, output)

    if arguments[0] in POLLED_COMMANDS:
        wait_until(has_expected_output, f"the output of {step}")
    else:
        assert has_expected_output(), f"unexpected output or exit code of {step}"


def run_block(cluster, block):
    for step in re.split(r"(?m)^\$ ", block)[1:]:
        run_step(cluster, step)
