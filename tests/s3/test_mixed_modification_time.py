"""Conditions on dates detect a replacement that is over a second later, while both releases write the key."""

import time

import pytest

from cluster.known_issues import assert_promise
from cluster.releases import BINARIES, requires_release
from s3.endpoint import Endpoint, get_outcome, run_gateway

pytestmark = requires_release

TARGET = {"Bucket": "clips", "Key": "playlist"}


@pytest.mark.parametrize("deletes_first_version", [False, True])
def test_replacement_is_modified(start_cluster, select_release, monkeypatch, deletes_first_version):
    cluster = start_cluster(nodes=3, s3=True)  # A cluster that the new release creates refuses old gateways.
    cluster.stop()
    select_release("new")
    cluster.start()
    new = Endpoint.from_cluster(cluster).create_client()
    new.create_bucket(Bucket="clips")
    monkeypatch.setattr("s3.endpoint.BINARY", BINARIES["old"])
    with run_gateway(cluster) as (endpoint, _):
        old = endpoint.create_client()
        old.head_bucket(Bucket="clips")
        time.sleep(1 + (0.05 - time.time()) % 1)
        old.put_object(**TARGET, Body=b"first")
        if deletes_first_version:
            old.delete_object(**TARGET)
        new.put_object(**TARGET, Body=b"second")
        second_time = new.head_object(**TARGET)["LastModified"]
        lead_s = second_time.timestamp() - time.time()
        time.sleep(1.4)
        old.put_object(**TARGET, Body=b"third")
        names = ("IfModifiedSince", "IfUnmodifiedSince")
        outcomes = [get_outcome(new.get_object, **TARGET, **{name: second_time}) for name in names]
    assert_promise(outcomes == ["OK", "PreconditionFailed"], f"{outcomes}; Last-Modified was {lead_s:.2f} s ahead")
