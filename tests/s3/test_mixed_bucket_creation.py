"""ListBuckets on a gateway of KASKADE_RELEASED_BINARY, while a gateway of this build creates other buckets."""

import collections
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.markers import requires_rounds
from s3.endpoint import Endpoint, run_gateway

pytestmark = [requires_release, requires_rounds]


def test_list_buckets_succeeds_during_creations(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True, sync_delay_ms=20)
    old = Endpoint.from_cluster(cluster)
    select_release("new")
    statuses = collections.Counter()
    with run_gateway(cluster) as (creator, _), ThreadPoolExecutor(1) as pool:
        creations = pool.submit(lambda: {creator.send_signed("PUT", f"/clips-{index}", {})[0] for index in range(20)})
        while not creations.done():
            statuses[old.send_signed("GET", "/", {})[0]] += 1
        assert creations.result() == {200}
    assert_promise(set(statuses) == {200}, statuses)
