"""DeleteObjects while the groups of some of its keys answer reads but commit no writes."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from s3.endpoint import run_gateway

KEYS = [str(index) for index in range(600)]


def test_batch_deletes_the_keys_of_writable_groups(start_cluster):
    cluster = start_cluster(nodes=6, groups=24, s3=True)
    with run_gateway(cluster, "--request-timeout-s=5") as (endpoint, _), ThreadPoolExecutor(4) as executor:
        assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
        for key in KEYS:
            assert endpoint.send_signed("PUT", f"/clips/{key}", {}, b"data")[0] == 200
        cluster.wait_until_clean()
        native_keys = cluster.run("ls", ".s3/o/").stdout.decode().split()
        locations = executor.map(lambda key: (key, cluster.run_json("locate", key)["voters"]), native_keys)
        unaffected_keys = {key.split("/")[-1] for key, voters in locations if not {0, 1} & set(voters)}
        assert unaffected_keys
        for node in (0, 1):
            cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=60000)
        time.sleep(2)
        objects = [{"Key": key} for key in KEYS]
        result = endpoint.create_client().delete_objects(Bucket="clips", Delete={"Objects": objects})
        failed_keys = unaffected_keys - {entry["Key"] for entry in result.get("Deleted", [])}
        for key in failed_keys:  # The control.
            assert endpoint.send_signed("DELETE", f"/clips/{key}", {})[0] == 204
    assert_promise(not failed_keys, f"{len(failed_keys)} of {len(unaffected_keys)} keys of healthy groups remain")
