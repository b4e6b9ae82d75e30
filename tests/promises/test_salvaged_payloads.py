"""A salvage that has lost a payload's record still checks the payload against the writer's checksum."""

import os
import shutil

from cluster.harness import wait_until
from cluster.status_codes import OK
from promises.faults import apply_faults
from promises.stores import CAPACITY_BYTES, collect_segments, list_segments


def test_declare_lost_serves_no_damaged_survivor(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=CAPACITY_BYTES)
    values = {key: os.urandom(4096) for key in ("damaged", "intact")}
    for key, value in values.items():
        cluster.put_object(key, value)
    cluster.wait_until_clean()
    collect_segments(cluster, 0, values["damaged"])
    cluster.wait_until_clean()
    apply_faults(cluster, "kill", 0, 1, 2)
    for path in list_segments(cluster, 0):
        path.write_bytes(path.read_bytes().replace(values["damaged"], bytes(4096)))
    shutil.rmtree(cluster.directory / "node-0/data/index")
    apply_faults(cluster, "wipe", 1, 2)
    apply_faults(cluster, "restart", 0, 1, 2)
    wait_until(lambda: b"1 groups restart" in cluster.run("declare-lost", "--yes", check=False).stdout, "a new lineage")
    assert cluster.get_object("intact") == values["intact"]
    result = cluster.run("get", "damaged", "-", "--timeout-s", 2, check=False)
    assert result.returncode != OK
    assert result.stdout == b""
