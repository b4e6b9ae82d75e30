"""Valid input that is unusual, and details of responses on which particular clients depend."""

import ssl
from urllib.parse import quote, quote_plus

import pytest

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from s3.endpoint import create_certificate, format_header, get_outcome, run_gateway


@pytest.mark.parametrize("domain, host", [("s3.test", "s3.test."), ("s3.test.", "s3.test"), ("S3.test", "s3.TEST.:80")])
def test_every_spelling_of_a_virtual_host_names_its_bucket(s3_cluster, s3, bucket, domain, host):
    with run_gateway(s3_cluster, f"--domain={domain}") as (other, _):
        other.send_signed("PUT", f"/{bucket}/clip", {"Host": f"{bucket}.{host}"}, b"data")
    keys = [entry["Key"] for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]]
    assert_promise(keys == [f"{bucket}/clip"], keys)


@pytest.mark.parametrize("date", ["Sunday, 06-Nov-94 08:49:37 GMT", "Sun Nov  6 08:49:37 1994"])
def test_conditions_accept_the_obsolete_date_formats(endpoint, s3, bucket, date):
    s3.put_object(Bucket=bucket, Key="source", Body=b"data")
    headers = {"x-amz-copy-source": f"{bucket}/source", "x-amz-copy-source-if-unmodified-since": date}
    status, _ = endpoint.send_signed("PUT", f"/{bucket}/target", headers)
    assert_promise(status == 412, status)


@pytest.mark.parametrize("encode", [quote, quote_plus])
@pytest.mark.parametrize("key", ["a b", "a+b"])
def test_copy_source_may_encode_a_space_as_a_plus_sign(endpoint, s3, bucket, encode, key):
    """Go's url.QueryEscape encodes as quote_plus does."""
    for source_key in ("a b", "a+b"):
        s3.put_object(Bucket=bucket, Key=source_key, Body=source_key.encode())
    assert endpoint.send_signed("PUT", f"/{bucket}/copy", {"x-amz-copy-source": encode(f"{bucket}/{key}")})[0] == 200
    assert s3.get_object(Bucket=bucket, Key="copy")["Body"].read() == key.encode()


def test_range_error_states_the_size_of_an_empty_object(endpoint, s3, bucket):
    """The AWS Common Runtime starts every download with a range, and recognizes an empty object by this element."""
    s3.put_object(Bucket=bucket, Key="empty", Body=b"")
    status, body = endpoint.send_signed("GET", f"/{bucket}/empty", {"Range": "bytes=0-8388607"})
    assert_promise(status == 416 and b"<ActualObjectSize>0</ActualObjectSize>" in body, body)


def test_tls_sends_nothing_that_a_client_which_only_writes_leaves_unread(s3_cluster, bucket, tmp_path):
    """With an unread session ticket, the client's close sends a reset and discards the end of the body."""
    certificate, key = create_certificate(s3_cluster, tmp_path)
    with run_gateway(s3_cluster, "--tls-certificate", certificate, "--tls-key", key, ca_file=certificate) as (tls, _):
        context = ssl.create_default_context(cafile=certificate)
        with context.wrap_socket(tls.connect(), server_hostname=s3_cluster.get_host()) as connection:
            connection.sendall(format_header("HEAD", f"/{bucket}", tls.sign_request("HEAD", f"/{bucket}", {})[0]))
            assert connection.recv(12) == b"HTTP/1.1 200" and connection.version() == "TLSv1.3"
            assert_promise(not connection.session.has_ticket, "the gateway sent a session ticket")


def test_streamed_upload_is_stored_although_its_client_does_not_wait(start_cluster):
    """ffmpeg closes after the last chunk. The syncs take longer than a request outlives a disconnect."""
    with run_gateway(start_cluster(nodes=3, groups=1, s3=True, sync_delay_ms=400)) as (endpoint, _):
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        headers, _ = endpoint.sign_request("PUT", "/clips/clip", {"Transfer-Encoding": "chunked"})
        with endpoint.connect() as connection:
            connection.sendall(format_header("PUT", "/clips/clip", headers))
            connection.sendall(b"800000\r\n" + bytes(0x800000) + b"\r\n0\r\n\r\n")
        wait_until(lambda: get_outcome(s3.head_object, Bucket="clips", Key="clip") == "OK", "the object")
