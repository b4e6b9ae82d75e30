"""The manual's nginx configuration, in front of two gateways."""

import contextlib
import dataclasses
import io
import os
import re
import signal
import subprocess
from urllib.parse import quote, urlsplit

import pytest

from cluster.harness import REPOSITORY, TIMEOUT_S, wait_until
from s3.endpoint import MIB, find_free_port, format_public_policy, generate_bytes, is_listening, run_gateway
from s3.test_browsers import send_unsigned


@contextlib.contextmanager
def run_nginx(cluster, gateways, directory):
    """Yields the endpoints of the cache and of the S3 API."""
    text = re.search(r"```nginx\n(.*?)```", (REPOSITORY / "docs/s3.md").read_text(), re.DOTALL)[1]
    ports = set()
    while len(ports) < 2:
        ports.add(find_free_port(cluster))
    cache, api = (dataclasses.replace(gateways[0], url=f"http://{cluster.get_host()}:{port}") for port in ports)
    for old, endpoint in [("server 10.0.2.1:9000", gateways[0]), ("server 10.0.2.2:9000", gateways[1]),
                          ("listen 8080", cache), ("listen 9000", api)]:
        assert old in text
        text = text.replace(old, f"{old.split()[0]} {urlsplit(endpoint.url).netloc}")
    paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    user = "user root;" if os.geteuid() == 0 else ""
    (directory / "nginx.conf").write_text(f"{user} daemon off; pid nginx.pid; events {{}} http {{ access_log off; "
                                          f"{paths}\n{text.replace('/var/cache/nginx/', '')}}}")
    with subprocess.Popen(["/usr/sbin/nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            wait_until(lambda: process.poll() is not None or is_listening(api.get_address()), "nginx")
            assert process.poll() is None
            yield cache, api
        finally:
            process.terminate()
            process.wait(TIMEOUT_S)


@pytest.mark.parametrize("extension", ["mp4", "jpg"])
def test_nginx_caches_public_objects_and_survives_a_gateway(s3_cluster, bucket, tmp_path, extension):
    data, key, private_key = generate_bytes(9 * MIB), f"public//é a+%?.{extension}", f"private.{extension}"
    with (run_gateway(s3_cluster, exit_code=-signal.SIGKILL) as (first, pid), run_gateway(s3_cluster) as (second, _),
          run_nginx(s3_cluster, [first, second], tmp_path) as (cache, api)):
        s3 = api.create_client()
        s3.upload_fileobj(io.BytesIO(data), bucket, key, {"Metadata": {"frame_rate": "25"}})
        s3.put_object(Bucket=bucket, Key=private_key, Body=b"secret")
        s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "public/*"))
        s3.put_bucket_cors(Bucket=bucket,
                           CORSConfiguration={"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]})
        assert s3.head_object(Bucket=bucket, Key=key)["Metadata"] == {"frame_rate": "25"}

        target, byte_range = f"/{bucket}/{quote(key)}", {"Range": f"bytes={5 * MIB}-{5 * MIB + 9}"}
        for expected in ("MISS", "HIT"):
            status, headers, body = send_unsigned(cache, "GET", target, byte_range)
            assert (status, headers["X-Cache"], body) == (206, expected, data[5 * MIB:][:10])
        _, headers, _ = send_unsigned(cache, "GET", target, {**byte_range, "Origin": "https://example.com"})
        assert headers["Access-Control-Allow-Origin"] == "*"

        # Both signatures are valid for the Host that nginx sends.
        signer = dataclasses.replace(first, url="http://gateways")
        name = {"Bucket": bucket, "Key": private_key}
        url = urlsplit(signer.create_client().generate_presigned_url("get_object", name))
        assert send_unsigned(cache, "GET", f"{url.path}?{url.query}", {})[0] == 403
        assert send_unsigned(cache, "GET", url.path, signer.sign_request("GET", url.path, {})[0])[0] == 403
        assert send_unsigned(cache, "DELETE", target, {})[0] == 403

        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_listening(first.get_address()), "the gateway's exit")
        assert send_unsigned(cache, "GET", target, {})[2] == data
        for index in range(4):
            s3.put_object(Bucket=bucket, Key=f"public/{index}.{extension}", Body=data[:100])
            assert send_unsigned(cache, "GET", f"/{bucket}/public/{index}.{extension}", {})[2] == data[:100]


@pytest.fixture
def proxies(s3_cluster, endpoint, s3, bucket, tmp_path):
    """Yields the cache and the S3 API, in front of one gateway twice. `bucket` is public."""
    s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "*"))
    with run_nginx(s3_cluster, [endpoint, endpoint], tmp_path) as endpoints:
        yield endpoints


def test_cache_serves_replaced_headers_only_until_they_expire(proxies, s3, bucket):
    origin, page = "https://www.example.com", {"Bucket": bucket, "Key": "page", "CacheControl": "max-age=1"}
    s3.put_bucket_cors(Bucket=bucket,
                       CORSConfiguration={"CORSRules": [{"AllowedOrigins": [origin], "AllowedMethods": ["GET"]}]})
    s3.put_object(**page, Body=b"text", ContentType="text/html")

    def get_headers():
        headers = send_unsigned(proxies[0], "GET", f"/{bucket}/page", {"Origin": origin})[1]
        return headers["Content-Type"], headers.get("Access-Control-Allow-Origin")

    assert get_headers() == ("text/html", origin)
    s3.delete_bucket_cors(Bucket=bucket)
    s3.put_object(**page, Body=b"text", ContentType="text/plain")
    wait_until(lambda: get_headers() == ("text/plain", None), "the cache has the new headers")


@pytest.mark.parametrize("offset", [0, 17 * MIB])
def test_cache_serves_one_whole_version_of_a_replaced_clip(proxies, s3, bucket, offset):
    versions, target = [os.urandom(20 * MIB) for _ in range(2)], f"/{bucket}/clip.mp4"
    s3.put_object(Bucket=bucket, Key="clip.mp4", Body=versions[0])
    status, _, body = send_unsigned(proxies[0], "GET", target, {"Range": f"bytes={offset}-{offset + 999}"})
    assert (status, body) == (206, versions[0][offset:offset + 1000])
    s3.put_object(Bucket=bucket, Key="clip.mp4", Body=versions[1])
    for _ in range(3):
        assert send_unsigned(proxies[0], "GET", target, {})[2] in versions


def test_large_response_header_passes(proxies, s3, bucket):
    disposition = "attachment; filename=" + "n" * 3000
    s3.put_object(Bucket=bucket, Key="clip", Body=b"data", Metadata={"m": "v" * 2000}, ContentDisposition=disposition)
    for proxy in proxies:
        status, headers, _ = send_unsigned(proxy, "GET", f"/{bucket}/clip", {})
        assert (status, headers["Content-Disposition"]) == (200, disposition)
