"""Behind the manual's nginx, an object with large headers stops no other request."""

from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from s3.endpoint import run_gateway
from s3.test_nginx import run_nginx


@parametrize_trigger(mark_known_issue("nginx counts a header over proxy_buffer_size as a failure of the gateway"))
def test_other_objects_are_served_after_gets_of_a_large_header(s3_cluster, bucket, tmp_path, has_trigger):
    size = 2000 if has_trigger else 500
    headers = {"Content-Disposition": f"attachment; filename={'a' * size}.mp4", "x-amz-meta-description": "d" * size}
    with (run_gateway(s3_cluster) as (first, _), run_gateway(s3_cluster) as (second, _),
          run_nginx(s3_cluster, [first, second], tmp_path) as (_, api)):
        assert api.send_signed("PUT", f"/{bucket}/clip", headers, b"clip")[0] == 200
        assert api.send_signed("PUT", f"/{bucket}/other", {}, b"other")[0] == 200
        statuses = [api.send_signed("GET", f"/{bucket}/{key}", {})[0] for key in ("clip", "clip", "other")]
    assert_promise(statuses == [200] * 3, statuses)
