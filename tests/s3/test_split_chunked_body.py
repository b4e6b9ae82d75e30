"""A body with `Transfer-Encoding: chunked` reaches the gateway one byte at a time."""

import http.client
import socket
import time

import pytest

from s3.endpoint import format_header, run_gateway


def put_bytewise(endpoint, target, encoded_body):
    """Returns the status of the response."""
    headers, _ = endpoint.sign_request("PUT", target, {"Transfer-Encoding": "chunked", "Expect": "100-continue"})
    with endpoint.connect() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(format_header("PUT", target, headers))
        interim_response = b"HTTP/1.1 100 Continue\r\n\r\n"
        assert connection.recv(len(interim_response), socket.MSG_WAITALL) == interim_response
        for byte in encoded_body:
            connection.sendall(bytes([byte]))
            time.sleep(0.05)  # Lets the gateway read each byte separately.
        response = http.client.HTTPResponse(connection)
        response.begin()
        return response.status


@pytest.mark.parametrize(("encoded_body", "expected_status", "expected_value"), [
    (b"0\r\n\r\n", 200, b""),
    (b"0\r\na:b\r\n\r\n", 200, b""),
    (b"1\r\na\r\n0\r\na:b\r\n\r\n", 200, b"a"),
    (b"0\r\nx\x13\r\n\r\n", 400, b"old"),
], ids=["empty", "empty_with_trailer", "one_chunk_with_trailer", "malformed_trailer"])
def test_chunked_body_split_at_every_byte(s3_cluster, s3, bucket, encoded_body, expected_status, expected_value):
    s3.put_object(Bucket=bucket, Key="a", Body=b"old")
    with run_gateway(s3_cluster) as (endpoint, _):
        assert put_bytewise(endpoint, f"/{bucket}/a", encoded_body) == expected_status
    assert s3.get_object(Bucket=bucket, Key="a")["Body"].read() == expected_value
