"""Inspects and ends the processes that a test has started."""

import ctypes
import os
import signal
import subprocess
from pathlib import Path


def read_stat_fields(pid: object) -> list[str]:
    """Returns the fields of proc_pid_stat(5) from the third, which is the state."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def has_exited(pid: object) -> bool:
    try:
        return read_stat_fields(pid)[0] in "ZX"
    except (FileNotFoundError, ProcessLookupError):
        return True


def read_cpu_seconds(pid: object) -> float:
    fields = read_stat_fields(pid)
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_memory_bytes(pid: object) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024


def pause_process(pid: int) -> None:
    """Sends SIGSTOP to every thread. After one signal to the process, they run until its receiver is scheduled."""
    os.kill(pid, signal.SIGSTOP)
    for thread in os.listdir(f"/proc/{pid}/task"):
        ctypes.CDLL(None).tgkill(pid, int(thread), signal.SIGSTOP)


def kill_child(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()
