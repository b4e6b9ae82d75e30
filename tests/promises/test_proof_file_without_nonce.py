"""P4, rule O: the proof file of a build without boot nonces holds after an upgrade."""

from pathlib import Path

from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory
from promises.faults import apply_faults
from promises.test_lost_write import get_voters


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def remove_boot_nonce(data_directory: Path, proof_path: Path) -> None:
    """The nonce is the proof's last varint, and has no zero byte. The identity also loses the fields that follow it."""
    proof = proof_path.read_bytes()
    nonce = proof.rpartition(b"\0")[2]
    record, _ = (data_directory / "identity").read_bytes()[:4092].split(nonce)
    block = record.ljust(4092, b"\0")
    (data_directory / "identity").write_bytes((block + compute_crc32c(block).to_bytes(4, "little")) * 2)
    (data_directory / "identity-backup").unlink()
    proof_path.write_bytes(proof.removesuffix(nonce))


def test_two_voters_serve_after_a_crash_and_an_upgrade(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    primary, _, absent_node = get_voters(cluster)
    mappings = Path(f"/proc/{cluster.get_pid(f'node-{primary}')}/maps").read_text().split()
    (proof_path,) = (Path(word) for word in mappings if word.endswith("proof"))
    for node in (absent_node, primary):
        apply_faults(cluster, "kill", node)
        cluster.wait_for_node(node, up=False)
    remove_boot_nonce(get_data_directory(cluster, primary), proof_path)
    apply_faults(cluster, "restart", primary)
    cluster.wait_for_node(primary, up=True)
    result = cluster.run("get", "key", "-", "--timeout-s", 10, check=False)
    assert_promise(result.stdout == b"value", cluster.run("explain", 0, check=False).stdout)
