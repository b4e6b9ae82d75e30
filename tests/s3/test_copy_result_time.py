"""The LastModified in the result of a copy is that of the stored object or part."""

import time

from cluster.known_issues import assert_promise
from promises.preload import compile_library
from s3.endpoint import Endpoint, get_outcome, run_gateway
from s3.test_clock_step import CLOCK_SOURCE

TARGET = {"Bucket": "clips", "Key": "playlist"}


def copy_object(s3):
    return s3.copy_object(**TARGET, CopySource="clips/source")["CopyObjectResult"]["LastModified"]


def test_replacement_is_modified_since_the_copy(start_cluster, tmp_path, monkeypatch):
    """The clocks of the nodes are 10 s behind that of the gateway."""
    (tmp_path / "step").touch()
    with monkeypatch.context() as environment:
        source = CLOCK_SOURCE.replace("-= 600", "-= 10")
        environment.setenv("LD_PRELOAD", str(compile_library(source, tmp_path / "clock.so")))
        environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
        cluster = start_cluster(nodes=3, s3=True)
    with run_gateway(cluster) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        s3.put_object(Bucket="clips", Key="source", Body=b"first")
        copy_time = copy_object(s3)
        time.sleep(2.1)
        s3.put_object(**TARGET, Body=b"second")
        names = ("IfModifiedSince", "IfUnmodifiedSince")
        outcomes = [get_outcome(s3.get_object, **TARGET, **{name: copy_time}) for name in names]
    assert_promise(outcomes == ["OK", "PreconditionFailed"], outcomes)


def test_copy_result_has_the_time_of_the_object(start_cluster):
    """No fault: the commit of the copy crosses the end of a second."""
    s3 = Endpoint.from_cluster(start_cluster(nodes=3, s3=True, sync_delay_ms=50)).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="source", Body=b"first")
    for _ in range(2):
        time.sleep((0.97 - time.time()) % 1)
        copy_time, head_time = copy_object(s3), s3.head_object(**TARGET)["LastModified"]
        assert_promise(copy_time == head_time, f"CopyObject reported {copy_time}, and HeadObject {head_time}")
    upload = {**TARGET, "UploadId": s3.create_multipart_upload(**TARGET)["UploadId"]}
    for _ in range(2):
        result = s3.upload_part_copy(**upload, PartNumber=1, CopySource="clips/source")["CopyPartResult"]
        assert result["LastModified"] == s3.list_parts(**upload)["Parts"][0]["LastModified"]
