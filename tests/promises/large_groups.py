"""Steps of the tests in which a replica must copy many records of a cluster's only group."""

import json
import time

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.status_codes import OK

MAX_STALL_S = 5


def preload_objects(cluster, object_count):
    load = {"duration_s": 0.1, "ops_per_s": 10, "preload_objects": object_count, "mix": {"get": 1}}
    workload_path = cluster.directory / "preload.json"
    workload_path.write_text(json.dumps({"load": {**load, "sizes": [{"bytes": 64, "weight": 1}]}}))
    assert cluster.start_command("bench", workload_path).wait() == OK


def wait_for_explanation(cluster, predicate, description):
    """Returns the first output of `explain` that satisfies `predicate`."""

    def find_explanation():
        result = cluster.run("explain", 0, "--json", check=False)
        return result.returncode == OK and predicate(row := json.loads(result.stdout)) and row

    return wait_until(find_explanation, description)


def get_description(row, node):
    return "".join(member.get("description", "") for member in row["members"] if member["node"] == node)


def list_followers(row):
    return [node for node in row["voters"] if node != row["primary"]]


def assert_group_serves(client):
    """The group must have b"old" under "key"."""
    start_time = time.monotonic()
    results = (client.put_object(b"other", b"new"), client.get_object(b"key"))
    stall_s = time.monotonic() - start_time
    assert_promise(results == (OK, b"old") and stall_s < MAX_STALL_S, (results, stall_s))
