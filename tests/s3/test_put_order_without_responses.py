"""P70: a client that sends chunked puts as ffmpeg does, without reading a response, leaves its last one."""

import fcntl
import ssl
import struct
import termios
import time

import pytest

from cluster.harness import wait_until
from s3.endpoint import create_certificate, format_header, get_outcome, run_gateway
from s3.test_slow_transfers import read_response


def format_put(endpoint, bucket, body):
    target = f"/{bucket}/playlist"
    headers, _ = endpoint.sign_request("PUT", target, {"Transfer-Encoding": "chunked"})
    return format_header("PUT", target, headers) + b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)


def wrap_socket(connection, endpoint):
    if endpoint.ca_file is None:
        return connection
    context = ssl.create_default_context(cafile=endpoint.ca_file)
    return context.wrap_socket(connection, server_hostname=endpoint.get_address()[0])


def read_playlist(s3, bucket):
    if get_outcome(s3.head_object, Bucket=bucket, Key="playlist") != "OK":
        return None
    return s3.get_object(Bucket=bucket, Key="playlist")["Body"].read()


@pytest.mark.parametrize("has_tls", [False, True])
def test_pipelined_puts_outlive_their_connection(s3_cluster, s3, bucket, tmp_path, has_tls):
    certificate, key = create_certificate(s3_cluster, tmp_path)
    options = ["--tls-certificate", certificate, "--tls-key", key] if has_tls else []
    with run_gateway(s3_cluster, *options, ca_file=certificate if has_tls else None) as (endpoint, _):
        with endpoint.connect() as plain, wrap_socket(plain, endpoint) as connection:
            connection.sendall(b"".join(format_put(endpoint, bucket, b"%d" % index) for index in range(40)))
            # The kernel discards unsent bytes if the socket closes with a response unread.
            while struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0] != 0:
                time.sleep(0.001)
        wait_until(lambda: read_playlist(s3, bucket) == b"39", "the last put", timeout_s=20)


def test_late_put_of_an_earlier_connection_is_refused(s3_cluster, s3, bucket):
    with run_gateway(s3_cluster, thread_count=2) as (endpoint, _):
        with endpoint.connect() as earlier, endpoint.connect() as later:

            def send_put(connection, body):
                connection.sendall(format_put(endpoint, bucket, body))
                response = read_response(connection)
                response.read()
                return response.status

            assert [send_put(later, b"later"), send_put(earlier, b"earlier")] == [200, 503]
            assert read_playlist(s3, bucket) == b"later"
            assert send_put(earlier, b"repeated") == 200
            assert read_playlist(s3, bucket) == b"repeated"


def test_idle_connection_delays_no_put(s3_cluster, s3, bucket):
    with run_gateway(s3_cluster, "--max-connections=8") as (endpoint, _), endpoint.connect():
        for index in range(40):
            with endpoint.connect() as connection:
                connection.sendall(format_put(endpoint, bucket, b"%d" % index))
                assert connection.recv(12) == b"HTTP/1.1 200"
        assert read_playlist(s3, bucket) == b"39"
