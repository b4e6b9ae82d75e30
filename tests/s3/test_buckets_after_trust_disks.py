"""P22: `trust-disks` on intact disks loses no write, so S3 does not treat its lineages as losses."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import wait_until
from promises.faults import apply_faults, wait_for_awaited_nodes
from s3.endpoint import Endpoint, format_public_policy, list_part_data, run_gateway, start_upload
from s3.recovery import lose_writes, replace_gateway, return_disk

POLICY = format_public_policy("clips", "*")
CORS_RULES = [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]


def cut_power(cluster):
    cluster.wait_until_clean()
    apply_faults(cluster, "power-loss", 0, 1, 2)
    apply_faults(cluster, "restart", 0, 1)
    wait_for_awaited_nodes(cluster, [2])


def trust_disks(cluster):
    result = cluster.run("trust-disks", "--yes")
    assert b"warning" not in result.stderr
    apply_faults(cluster, "restart", 2)
    cluster.wait_until_clean()


def create_public_object(s3):
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="clip", Body=b"public")
    s3.put_bucket_policy(Bucket="clips", Policy=POLICY)


@pytest.mark.parametrize("release_count", [1, 2])
def test_documents_stay_in_force(start_cluster, release_count):
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    create_public_object(s3)
    s3.put_bucket_cors(Bucket="clips", CORSConfiguration={"CORSRules": CORS_RULES})
    cluster.apply_fault("kill", "gateway")  # No read repairs the replicas between the releases.
    for _ in range(release_count):
        cut_power(cluster)
        trust_disks(cluster)
    with run_gateway(cluster) as (endpoint, _):
        assert endpoint.send_request("GET", "/clips/clip", {}) == (200, b"public")
        assert endpoint.create_client().get_bucket_cors(Bucket="clips")["CORSRules"] == CORS_RULES


def test_public_reads_get_no_403_during_the_release(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    create_public_object(endpoint.create_client())
    cut_power(cluster)
    statuses = set()
    with ThreadPoolExecutor() as executor:
        release = executor.submit(trust_disks, cluster)
        while not release.done():
            statuses.add(endpoint.send_request("GET", "/clips/clip", {})[0])
        release.result()
    assert statuses - {503} == {200}


def test_release_does_not_hide_an_earlier_loss(start_cluster):
    cluster = start_cluster(nodes=3, groups=2, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    create_public_object(s3)
    with lose_writes(cluster):
        s3.delete_bucket_policy(Bucket="clips")
    return_disk(cluster, 2)
    cut_power(cluster)
    trust_disks(cluster)
    with run_gateway(cluster) as (endpoint, _):
        assert endpoint.send_request("GET", "/clips/clip", {})[0] == 403


def test_abort_and_expiry_free_the_parts_of_earlier_uploads(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    aborted, expired = (start_upload(s3, "clips", key, [b"part"])[0] for key in ("aborted", "expired"))
    cut_power(cluster)
    trust_disks(cluster)
    s3.abort_multipart_upload(**aborted)
    assert list_part_data(cluster, aborted["UploadId"]) == []
    assert list_part_data(cluster, expired["UploadId"]) != []
    with replace_gateway(cluster, "--upload-lifetime-s=1"):
        wait_until(lambda: list_part_data(cluster) == [], "the expiry frees the part")
