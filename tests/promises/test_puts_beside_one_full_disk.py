"""One full disk does not stop the puts of a group that has two healthy voters."""

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.deployment import Deployment
from cluster.known_issues import assert_promise
from cluster.restores import start_three_nodes
from cluster.status_codes import NO_SPACE, OK


@pytest.mark.long
@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_two_nearly_empty_voters_take_puts(has_trigger):
    with Deployment() as deployment:
        start_three_nodes(deployment)
        deployment.stop_processes("node-2")
        deployment.start_node(2, "--capacity-bytes", 10_000_000 if has_trigger else 1_000_000_000)
        deployment.wait_for_node(2, up=True)
        deployment.wait_until_clean()
        with BulkClient(deployment) as client:
            keys = make_keys(20_000, 1000)
            # A burst would leave node 2 behind before it is full.
            for start in range(0, len(keys), 16):
                results = run_requests(lambda key: client.put_object(key, bytes(4096)), keys[start:start + 16])
                assert set(results) <= {OK, NO_SPACE}, count_codes(results)
                assert_promise(NO_SPACE not in results, f"a put was refused after {start} puts")
