"""One delete under a clock that was ahead must not misdate other keys after a shortage of space."""

import time

from cluster.known_issues import assert_promise
from promises.preload import compile_library
from s3.endpoint import run_gateway
from s3.test_clock_step import CLOCK_SOURCE


def test_new_key_has_the_current_time(start_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as environment:
        source = CLOCK_SOURCE.replace("-= 600", "+= 86400")
        environment.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "clock.so")))
        environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
        cluster = start_cluster(nodes=3, groups=1, s3=True)
    with run_gateway(cluster) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        s3.put_object(Bucket="clips", Key="other", Body=b"other")
        (tmp_path / "step").touch()
        s3.delete_object(Bucket="clips", Key="other")
        (tmp_path / "step").unlink()
        row = cluster.run_json("locate", "key")
        follower = next(node for node in row["voters"] if node != row["primary"])
        cluster.apply_fault("fill-disk", f"node:{follower}")
        time.sleep(3)
        cluster.apply_fault("heal", f"node:{follower}")
        cluster.wait_until_clean()
        directory = tmp_path / "source"
        directory.mkdir()
        for data in (b"first", b"other"):
            (directory / "playlist").write_bytes(data)
            endpoint.run_aws("s3", "sync", directory, "s3://clips")
            time.sleep(2)
        stored = s3.get_object(Bucket="clips", Key="playlist")
        lead_s = stored["LastModified"].timestamp() - time.time()
        data = stored["Body"].read()
    assert_promise(lead_s < 5 and data == b"other", f"Last-Modified is {lead_s:.0f} s ahead; the object is {data}")
