import os
import subprocess


def run_program(*command, **environment):
    """Returns its standard output, and raises an exception if it fails."""
    environment = os.environ | {name: str(value) for name, value in environment.items()}
    return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout
