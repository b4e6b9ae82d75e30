"""A completion beside continuous conditional puts, while the voters of one group have a slow network."""

import functools
import hashlib

import pytest

from promises.markers import requires_rounds
from s3.endpoint import Endpoint
from s3.test_contended_completion import complete_beside_writes

BUCKET = "clips"
CONDITION = {"If-Match": f'"{hashlib.md5(b"put").hexdigest()}"'}


@requires_rounds
@pytest.mark.parametrize("slows_object", [False, True])
@pytest.mark.parametrize("network_delay_ms", [40, 150])
def test_conditional_puts_do_not_starve_a_completion(start_cluster, monkeypatch, network_delay_ms, slows_object):
    monkeypatch.setattr("s3.test_contended_completion.REQUEST_TIMEOUT_S", 25)
    cluster = start_cluster(nodes=6, racks=3, groups=48, s3=True, sync_delay_ms=5)
    endpoint = Endpoint.from_cluster(cluster)
    s3 = endpoint.create_client()
    s3.create_bucket(Bucket=BUCKET)
    s3.put_object(Bucket=BUCKET, Key="clip", Body=b"put")
    object_key = cluster.run_json("ls", f".s3/o/{BUCKET}/")["key"]
    slow_key = object_key if slows_object else "another key"
    for node in cluster.run_json("locate", slow_key)["voters"]:
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=network_delay_ms)
    put_key = functools.partial(endpoint.send_signed, "PUT", f"/{BUCKET}/clip", CONDITION, b"put")
    complete_beside_writes(cluster, s3, BUCKET, put_key)
