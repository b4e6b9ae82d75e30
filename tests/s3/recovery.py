"""The steps of the runbooks "Nodes are destroyed" and "Writes are quarantined", on a local cluster with S3."""

import contextlib
import json

import botocore.exceptions

from cluster.harness import wait_until
from promises.faults import apply_faults, give_up_wiped_disks
from promises.test_lost_write import LOST_VALUE, destroy_written_payload, get_voters
from s3.endpoint import get_outcome, run_gateway, start_upload

GATEWAY_OPTIONS = ("--cache-mib=0", "--reader-grace-period-s=1", "--sweep-interval-s=1", "--lifecycle-day-s=1")


@contextlib.contextmanager
def replace_gateway(cluster, *options):
    """Yields a client of the only gateway, whose background jobs have short delays."""
    cluster.apply_fault("kill", "gateway")
    names = {option.split("=")[0] for option in options}
    defaults = [option for option in GATEWAY_OPTIONS if option.split("=")[0] not in names]
    with run_gateway(cluster, *defaults, *options) as (endpoint, _):
        yield endpoint.create_client()


def enable_versioning(s3, bucket):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})


def put_parts(s3, bucket, key, parts):
    return s3.complete_multipart_upload(**start_upload(s3, bucket, key, parts)[1])


def read_object(s3, bucket, key, **arguments):
    """Returns the object's bytes, or a string that names the error."""
    try:
        return s3.get_object(Bucket=bucket, Key=key, **arguments)["Body"].read()
    except botocore.exceptions.ClientError as error:
        return error.response["Error"]["Code"]
    except botocore.exceptions.BotoCoreError as error:
        return type(error).__name__


def list_voters(cluster, key):
    return sorted(cluster.run_json("locate", key)["voters"])


def declare_nodes_lost(cluster, lost_nodes, stale_node=None):
    """Kills `lost_nodes`, starts the stopped `stale_node`, and restarts their groups. Returns the plan."""
    apply_faults(cluster, "kill", *lost_nodes)
    if stale_node is not None:
        apply_faults(cluster, "restart", stale_node)
    command = ("declare-lost", *(f"node:{node}" for node in lost_nodes), "--yes", "--json")

    def declare_lost():
        result = cluster.run(*command, check=False)
        return result.returncode == 0 and json.loads(result.stdout)

    return wait_until(declare_lost, "declare-lost succeeds")


@contextlib.contextmanager
def lose_writes(cluster):
    """The groups of a cluster of 3 nodes restart without the writes of the `with` block. Only node 2 keeps them."""
    cluster.wait_until_clean()
    apply_faults(cluster, "stop", 0)
    yield
    apply_faults(cluster, "kill", 1, 2)
    apply_faults(cluster, "wipe", 1)
    apply_faults(cluster, "restart", 0, 1)
    cluster.run("rebuild-map", "--yes")
    cluster.wait_for_node(2, up=False)
    cluster.wait_for_node(1, up=True)
    cluster.run("declare-lost", "node:2", "--yes")


def lose_overwrite(cluster, s3, bucket, key):
    """In a cluster of 3 nodes and one group, a put of `key` loses its only payload. `s3` must time out soon."""
    primary, holder, intact_node = get_voters(cluster)
    s3.put_object(Bucket=bucket, Key="other")  # The gateway now has the bucket in its cache.
    apply_faults(cluster, "pause", intact_node)
    cluster.apply_fault("slow-disk", f"node:{primary}", sync_delay_ms=60000)
    assert get_outcome(s3.put_object, Bucket=bucket, Key=key, Body=LOST_VALUE) != "OK"
    destroy_written_payload(cluster, damaged_node=holder, wiped_node=primary)
    give_up_wiped_disks(cluster)


def list_quarantine(cluster, *options):
    return cluster.run_json("quarantine", "list", *options)["versions"]


def return_disk(cluster, node):
    """Starts `node`, and waits until its quarantine is complete."""
    apply_faults(cluster, "restart", node)
    wait_until(lambda: cluster.get_nodes().get(node, {}).get("up"), f"node {node} is up")
    cluster.run("add", f"node:{node}")
    cluster.wait_until_clean()


def run_restore(cluster, *options):
    """Returns the exit code of `quarantine restore`, and its versions with their outcomes."""
    result = cluster.run("quarantine", "restore", *options, "--json", check=False)
    print("restore", *options, result.stderr.decode())
    return result.returncode, json.loads(result.stdout)["versions"]


def list_s3_names(versions, outcome):
    return {version["s3_name"] for version in versions if version["outcome"] == outcome and "s3_name" in version}
