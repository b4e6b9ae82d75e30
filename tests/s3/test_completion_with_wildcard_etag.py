"""A completion with `If-Match: *`, which stays true while other clients put different contents in a loop."""

import itertools

import pytest

from s3.test_contended_completion import complete_beside_writes


@pytest.fixture(scope="module")
def s3_cluster(start_module_cluster):
    return start_module_cluster(nodes=3, groups=4, s3=True, sync_delay_ms=30, network_delay_ms=1)


@pytest.mark.parametrize("expected_etag", [None, "*"])
def test_puts_of_new_contents_do_not_starve_a_completion(s3_cluster, endpoint, s3, bucket, expected_etag):
    counter = itertools.count()

    def put_key():
        endpoint.send_signed("PUT", f"/{bucket}/clip", {}, b"%d" % next(counter))

    complete_beside_writes(s3_cluster, s3, bucket, put_key, expected_etag)
