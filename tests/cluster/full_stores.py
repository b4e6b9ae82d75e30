"""Steps that the tests of full stores share."""

import os
import time

from cluster.bulk_client import count_codes, make_keys, run_requests
from cluster.harness import TIMEOUT_S
from cluster.known_issues import assert_promise
from cluster.mounts import get_data_directory
from cluster.status_codes import NO_SPACE, OK

PAYLOAD = os.urandom(4096)
ROUND_PUT_COUNT = 16


def fill_cluster(client, key_size, data=PAYLOAD):
    """Returns the keys that were stored before the first refusal."""
    results = run_requests(lambda key: client.put_object(key, data), make_keys(60_000, key_size))
    assert_promise(set(results) - {OK} == {NO_SPACE}, count_codes(results))
    return results.get(OK, [])


def put_until_refused(keys, put_object):
    """Returns the keys that were not stored."""
    results = run_requests(put_object, keys)
    assert set(results) <= {OK, NO_SPACE}, count_codes(results)
    stored_keys = set(results.get(OK, []))
    return [key for key in keys if key not in stored_keys]


def are_logs_equal(cluster):
    return len({member.get("last_index") for member in cluster.run_json("explain", 0)["members"]}) == 1


def put_with_every_record(cluster, keys, put_object):
    """Stores all `keys`, and leaves each member of group 0 with every record. No put waits for a full voter."""
    for start in range(0, len(keys), ROUND_PUT_COUNT):
        put_past_full_voter(keys[start:start + ROUND_PUT_COUNT], put_object)
        wait_for_promise(lambda: are_logs_equal(cluster), f"a member lacks a record after {start} puts")


def put_past_full_voter(keys, put_object):
    """Stores all `keys`, whether or not the third voter has space for their records."""
    results = run_requests(put_object, keys)
    assert_promise(set(results) == {OK}, count_codes(results))


def delete_objects(client, keys):
    results = run_requests(client.delete_object, sorted(keys))
    assert_promise(set(results) == {OK}, count_codes(results))


def wait_for_promise(holds, description, timeout_s=TIMEOUT_S / 2):
    deadline = time.monotonic() + timeout_s
    while not holds():
        assert_promise(time.monotonic() < deadline, description)
        time.sleep(0.2)


def count_stored_bytes(cluster, node):
    """Returns the size of the files of the stopped `node`, without the reserve, which counts as free space."""
    paths = get_data_directory(cluster, node).rglob("*")
    return sum(path.stat().st_size for path in paths if path.is_file() and path.name != "reserve")
