#!/usr/bin/python3
"""Prints the rates at which one process receives over loopback TCP, and at which a directory takes new files."""

import argparse
import mmap
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BLOCK_SIZE = 1 << 20


def make_block() -> mmap.mmap:
    block = mmap.mmap(-1, 2 * BLOCK_SIZE, flags=mmap.MAP_PRIVATE)
    block.write(os.urandom(len(block)))
    return block


def measure_loopback(total_size: int) -> float:
    """Returns the bytes a second that one thread receives from one sender."""
    block = memoryview(make_block())[:BLOCK_SIZE]

    def send_blocks(address: tuple[str, int]) -> None:
        with socket.create_connection(address) as connection:
            for _ in range(total_size // BLOCK_SIZE):
                connection.sendall(block)

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as executor:
        executor.submit(send_blocks, server.getsockname())
        buffer = bytearray(BLOCK_SIZE)
        with server.accept()[0] as connection:
            start_time = time.monotonic()
            while connection.recv_into(buffer, BLOCK_SIZE, socket.MSG_WAITALL):
                pass
            return total_size / (time.monotonic() - start_time)


def measure_disk(parent: str, total_size: int, file_count: int, flags: int) -> float:
    """Returns the bytes a second at which `file_count` new files are written in parallel and synced."""
    block = memoryview(make_block())[:BLOCK_SIZE]

    def write_file(path: Path) -> None:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
        for _ in range(total_size // file_count // BLOCK_SIZE):
            os.write(descriptor, block)
        os.fdatasync(descriptor)
        os.close(descriptor)

    with tempfile.TemporaryDirectory(dir=parent) as directory, ThreadPoolExecutor(file_count) as executor:
        start_time = time.monotonic()
        list(executor.map(write_file, [Path(directory, str(index)) for index in range(file_count)]))
        return total_size / (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("--mebibytes", type=int, default=4096, help="for each measurement")
    arguments = parser.parse_args()
    size = arguments.mebibytes * BLOCK_SIZE
    rates = {
        "loopback": measure_loopback(size),
        "8 direct writers": measure_disk(arguments.directory, size, 8, os.O_DIRECT),
        "1 buffered writer": measure_disk(arguments.directory, size, 1, 0),
    }
    print(", ".join(f"{name} {rate / 1e6:.0f} MB/s" for name, rate in rates.items()))


if __name__ == "__main__":
    main()
