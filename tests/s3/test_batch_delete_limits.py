"""DeleteObjects while the groups of some of its keys commit slowly, or not at all."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint, run_gateway

KEYS = [str(index) for index in range(1000)]
FAULTY_NODES = {0, 1}


def create_objects(cluster, endpoint, keys):
    """Writes `keys`, and returns the location of each."""
    assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
    for key in keys:
        assert endpoint.send_signed("PUT", f"/clips/{key}", {}, b"data")[0] == 200
    cluster.wait_until_clean()
    native_keys = cluster.run("ls", ".s3/o/").stdout.decode().split()
    with ThreadPoolExecutor(4) as executor:
        return dict(executor.map(lambda key: (key.split("/")[-1], cluster.run_json("locate", key)), native_keys))


def delay_syncs(cluster, sync_delay_ms):
    for node in FAULTY_NODES:
        cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=sync_delay_ms)
    time.sleep(2)


def delete_objects(endpoint, keys):
    """Returns those of `keys` that one DeleteObjects has not deleted."""
    result = endpoint.create_client().delete_objects(Bucket="clips", Delete={"Objects": [{"Key": key} for key in keys]})
    return set(keys) - {entry["Key"] for entry in result.get("Deleted", [])}


def test_each_deleted_key_restarts_the_request_timeout(start_cluster):
    """In turns of 32 deletes, each with a sync of 300 ms, the 1,000 keys would take longer than the request timeout."""
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    setup_endpoint = Endpoint.from_cluster(cluster)
    assert setup_endpoint.send_signed("PUT", "/clips", {})[0] == 200
    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(lambda key: setup_endpoint.send_signed("PUT", f"/clips/{key}", {})[0], KEYS)) == {200}
    with run_gateway(cluster, "--request-timeout-s=8") as (endpoint, _):
        for node in range(3):
            cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=300)
        failed_keys = delete_objects(endpoint, KEYS)
    assert_promise(not failed_keys, f"{len(failed_keys)} keys remain")


@pytest.mark.parametrize("has_all_keys", [False, True])
def test_batch_deletes_the_keys_of_slow_groups(start_cluster, has_all_keys):
    cluster = start_cluster(nodes=6, groups=24, s3=True)
    with run_gateway(cluster, "--request-timeout-s=15") as (endpoint, _):
        locations = create_objects(cluster, endpoint, KEYS)
        slow_keys_by_group = {}
        for key, location in locations.items():
            if FAULTY_NODES <= set(location["voters"]):
                slow_keys_by_group.setdefault(location["group"], []).append(key)
        assert slow_keys_by_group
        # The number of slow groups varies, so all but the largest contribute only one key.
        omitted_keys = {key for keys in sorted(slow_keys_by_group.values(), key=len)[:-1] for key in keys[1:]}
        delay_syncs(cluster, 500)
        failed_keys = delete_objects(endpoint, [key for key in KEYS if has_all_keys or key not in omitted_keys])
    assert_promise(not failed_keys, f"{len(failed_keys)} keys remain")


@pytest.mark.parametrize("max_blocked_group_count", [24, 200])
@pytest.mark.cores(2)
def test_batch_deletes_other_keys_beside_many_blocked_groups(start_cluster, max_blocked_group_count):
    cluster = start_cluster(nodes=6, groups=1024, s3=True)
    with run_gateway(cluster, "--request-timeout-s=5") as (endpoint, _):
        locations = create_objects(cluster, endpoint, KEYS)
        unaffected_keys = {key for key, location in locations.items() if not FAULTY_NODES & set(location["voters"])}
        key_by_blocked_group = {
            location["group"]: key for key, location in locations.items() if FAULTY_NODES <= set(location["voters"])
        }
        blocked_keys = [key for _, key in sorted(key_by_blocked_group.items())][:max_blocked_group_count]
        assert unaffected_keys and len(key_by_blocked_group) > 64
        delay_syncs(cluster, 60000)
        failed_keys = delete_objects(endpoint, [*blocked_keys, *unaffected_keys]) & unaffected_keys
        for key in failed_keys:  # The control.
            assert endpoint.send_signed("DELETE", f"/clips/{key}", {})[0] == 204
    assert_promise(not failed_keys, f"{len(failed_keys)} of {len(unaffected_keys)} keys of healthy groups remain")


@pytest.mark.cores(2)
def test_blocked_groups_do_not_multiply_the_request_timeout(start_cluster):
    timeout_s = 5
    cluster = start_cluster(nodes=6, groups=1024, s3=True)
    create_objects(cluster, Endpoint.from_cluster(cluster), KEYS)
    with run_gateway(cluster, f"--request-timeout-s={timeout_s}") as (endpoint, _):
        delay_syncs(cluster, 60000)
        start_time = time.monotonic()
        assert delete_objects(endpoint, KEYS)
        duration_s = time.monotonic() - start_time
    assert_promise(duration_s < 5 * timeout_s, f"the response took {duration_s:.0f} s")
