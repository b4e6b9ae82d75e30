"""Builds libraries for LD_PRELOAD."""

import subprocess
from pathlib import Path


def compile_library(source: str, output_path: Path) -> Path:
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", output_path], input=source.encode(), check=True)
    return output_path
