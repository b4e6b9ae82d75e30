"""The converter of release 0.3.0 has written a garbage record for a retained multipart object of release 0.2.0."""

import time

from cluster.harness import wait_until
from cluster.releases import BINARIES, requires_release, requires_release_030
from cluster.test_upgrade import get_cluster_version
from s3.endpoint import Endpoint, count_routed_records, list_part_data
from s3.recovery import lose_overwrite, put_parts, read_object, replace_gateway

pytestmark = [requires_release, requires_release_030]


def test_restored_object_keeps_its_parts_until_it_is_deleted(select_release, start_cluster, monkeypatch):
    options = {"nodes": 3, "groups": 1, "s3": True}
    cluster = start_cluster(**options)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    put_parts(s3, "clips", "film", [b"old"])
    cluster.stop()
    select_release("0.3.0")
    cluster.start(**options)
    wait_until(lambda: get_cluster_version(cluster) == 2, "cluster version 2")
    cluster.run("finish-upgrade", "--yes")
    monkeypatch.setattr("s3.endpoint.BINARY", BINARIES["0.3.0"])
    with replace_gateway(cluster, "--reader-grace-period-s=3600", "--request-timeout-s=2") as s3:
        lose_overwrite(cluster, s3, "clips", "film")
    select_release("new")
    with replace_gateway(cluster) as s3:
        wait_until(lambda: count_routed_records(cluster, "g") == 1, "the garbage record is written")
        cluster.run("restore-previous", "s3://clips/film")
        time.sleep(4)  # Several passes of the collection.
        assert read_object(s3, "clips", "film") == b"old"
        s3.delete_object(Bucket="clips", Key="film")
        wait_until(lambda: not list_part_data(cluster), "the part is collected")
