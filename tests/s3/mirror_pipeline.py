"""The pipeline of docs/changes.md, "A copy at a second site"."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Iterator

from cluster.harness import REPOSITORY, TIMEOUT_S, Cluster
from cluster.processes import kill_child
from s3.endpoint import Endpoint

BUCKET = "clips"


def parse_reported_keys(output: bytes) -> set[str]:
    return {json.loads(line[line.rindex(b': "') + 2:]) for line in output.splitlines() if line.endswith(b'"')}


class MirrorPipeline:
    """Copies BUCKET of `source`, and keeps its state in `directory`."""

    def __init__(self, source: Cluster, target: Endpoint, target_bucket: str, directory: Path) -> None:
        self.source = source
        self.changes_arguments = ("changes", f"s3://{BUCKET}", "--json", "--print-cursor",
                                  "--cursor", directory / "cursor")
        self.command = [sys.executable, str(REPOSITORY / "examples/mirror_bucket.py"), "--target-bucket", target_bucket]
        self.command += ["--state-directory", str(directory)]
        credentials = ""
        for name, site in {"source": Endpoint.from_cluster(source), "target": target}.items():
            credentials += f"[{name}]\naws_access_key_id = {site.access_key}\n"
            credentials += f"aws_secret_access_key = {site.secret_key}\n"
            self.command += [f"--{name}-profile", name, f"--{name}-endpoint", site.url]
        (directory / "credentials").write_text(credentials)
        self.environment = os.environ | {"AWS_SHARED_CREDENTIALS_FILE": str(directory / "credentials"),
                                         "AWS_EC2_METADATA_DISABLED": "true"}

    def read_changes(self) -> bytes:
        return self.source.run(*self.changes_arguments).stdout

    def handle_changes(self, lines: bytes) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(self.command, input=lines, env=self.environment, capture_output=True, timeout=TIMEOUT_S)

    def run_once(self) -> set[str]:
        """Returns the keys that the mirror has printed as kept."""
        result = self.handle_changes(self.read_changes())
        assert result.returncode == 0, result.stderr
        return parse_reported_keys(result.stdout)

    @contextlib.contextmanager
    def run_until_killed(self, output_path: Path) -> Iterator[None]:
        with output_path.open("ab") as output:
            producer = self.source.start_command(*self.changes_arguments, "--follow", stdout=subprocess.PIPE)
            consumer = subprocess.Popen(self.command, stdin=producer.stdout, stdout=output, env=self.environment)
        try:
            yield
        finally:
            kill_child(consumer)
            kill_child(producer)
