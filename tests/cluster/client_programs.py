"""Builds small programs against the C++ client."""

import subprocess
from pathlib import Path

from cluster.c_api import LIBRARY_PATH
from cluster.harness import REPOSITORY


def compile_client(source: str, output_path: Path) -> Path:
    command = ["g++", "-std=c++20", f"-I{REPOSITORY / 'include'}", "-xc++", "-", "-xnone", str(LIBRARY_PATH)]
    command += ["-o", str(output_path), f"-Wl,-rpath,{LIBRARY_PATH.parent}"]
    subprocess.run(command, input=source.encode(), check=True)
    return output_path
