"""Clients for an S3 endpoint on a local cluster. They get explicit keys, and never read the user's configuration."""

import contextlib
import hashlib
import http.client
import json
import os
import random
import re
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator, Optional
from urllib.parse import urlsplit

import boto3
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

from cluster.harness import BINARY, TIMEOUT_S, Cluster, fetch_metrics, wait_until
from cluster.processes import kill_child

MIB = 1 << 20
REGION = "us-east-1"


def generate_bytes(size: int, seed: int = 0) -> bytes:
    return random.Random(seed).randbytes(size)


@contextlib.contextmanager
def expect_error(code: str) -> Iterator[None]:
    with pytest.raises(ClientError) as raised:
        yield
    assert raised.value.response["Error"]["Code"] == code


class PayloadHashAuth(S3SigV4Auth):  # type: ignore[misc]
    """Signs the x-amz-content-sha256 that the request already has."""

    def _modify_request_before_signing(self, request: Any) -> None:
        request.headers["X-Amz-Date"] = request.context["timestamp"]


@dataclass
class Endpoint:
    url: str
    access_key: str
    secret_key: str
    ca_file: Optional[Path] = None

    @classmethod
    def from_cluster(cls, cluster: Cluster) -> "Endpoint":
        return cls.from_environment(cluster.read_s3_environment())

    @classmethod
    def from_environment(cls, values: dict[str, str]) -> "Endpoint":
        return cls(values["AWS_ENDPOINT_URL"], values["AWS_ACCESS_KEY_ID"], values["AWS_SECRET_ACCESS_KEY"])

    def get_address(self) -> tuple[str, int]:
        host, port = urlsplit(self.url).netloc.split(":")
        return host, int(port)

    def create_client(self) -> Any:
        """Returns a boto3 client with retries off."""
        config = Config(signature_version="s3v4", retries={"total_max_attempts": 1}, proxies={})
        session = boto3.Session(self.access_key, self.secret_key, region_name=REGION)
        return session.client("s3", endpoint_url=self.url, config=config, verify=self.ca_file and str(self.ca_file))

    def get_environment(self) -> dict[str, str]:
        """Returns the whole environment for aws and rclone, with retries off."""
        return {
            "PATH": "/usr/bin:/bin",
            "LANG": "C.UTF-8",
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_DEFAULT_REGION": REGION,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "AWS_MAX_ATTEMPTS": "1",
            "RCLONE_CONFIG": os.devnull,
            "RCLONE_RETRIES": "1",
            "RCLONE_LOW_LEVEL_RETRIES": "1",
            "RCLONE_S3_PROVIDER": "Other",
            "RCLONE_S3_ENDPOINT": self.url,
            "RCLONE_S3_ACCESS_KEY_ID": self.access_key,
            "RCLONE_S3_SECRET_ACCESS_KEY": self.secret_key,
        }

    def run_tool(self, *command: object) -> str:
        """Runs a program, asserts that it succeeds, and returns its output."""
        arguments = list(map(str, command))
        result = subprocess.run(arguments, env=self.get_environment(), capture_output=True, timeout=2 * TIMEOUT_S)
        assert result.returncode == 0, result.stderr.decode(errors="replace")
        return result.stdout.decode()

    def run_aws(self, *arguments: object) -> str:
        return self.run_tool("aws", "--endpoint-url", self.url, *arguments)

    def sign_request(self, method: str, target: str, headers: dict[str, str]) -> tuple[dict[str, str], Any]:
        """Returns the headers to send, and a function that signs further strings in the request's scope."""
        headers = {"Host": urlsplit(self.url).netloc, "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD", **headers}
        request = AWSRequest(method, self.url + target, headers)
        signer = PayloadHashAuth(Credentials(self.access_key, self.secret_key), "s3", REGION)
        signer.add_auth(request)

        def sign_text(kind: str, *lines: str) -> str:
            prefix = [f"AWS4-HMAC-SHA256-{kind}", request.context["timestamp"], signer.credential_scope(request)]
            return str(signer.signature("\n".join([*prefix, *lines]), request))

        return dict(request.headers), sign_text

    def send_request(self, method: str, target: str, headers: dict[str, str], body: bytes = b"") -> tuple[int, bytes]:
        """Sends the request as it is, and returns the status and the body."""
        with contextlib.closing(http.client.HTTPConnection(*self.get_address(), timeout=TIMEOUT_S)) as connection:
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return response.status, response.read()

    def send_signed(self, method: str, target: str, headers: dict[str, str], body: bytes = b"") -> tuple[int, bytes]:
        return self.send_request(method, target, self.sign_request(method, target, headers)[0], body)

    def connect(self) -> socket.socket:
        return socket.create_connection(self.get_address(), timeout=TIMEOUT_S)


@contextlib.contextmanager
def run_gateway(
    cluster: Cluster, *options: object, ca_file: Optional[Path] = None, exit_code: int = 0, thread_count: int = 1,
    log_path: Optional[Path] = None, stdin: Optional[int] = None,
) -> Iterator[tuple[Endpoint, int]]:
    """Runs another gateway, yields its endpoint and its pid, and asserts that it ends with `exit_code`."""
    endpoint = Endpoint.from_cluster(cluster)
    address = f"{cluster.get_host()}:{find_free_port(cluster)}"
    endpoint.url, endpoint.ca_file = f"{'https' if ca_file else 'http'}://{address}", ca_file
    command = [BINARY, "-c", cluster.config_path, "gateway", "--listen", address, f"--threads={thread_count}", *options]
    with contextlib.ExitStack() as stack:
        log_file = stack.enter_context(log_path.open("ab")) if log_path else None
        process = subprocess.Popen(list(map(str, command)), stdin=stdin, stderr=log_file)
    try:
        wait_until(lambda: process.poll() is not None or is_listening(endpoint.get_address()), "gateway start")
        assert process.poll() is None
        yield endpoint, process.pid
        process.terminate()
        assert process.wait(TIMEOUT_S) == exit_code
    finally:
        kill_child(process)


@contextlib.contextmanager
def run_gateway_with_metrics(
    cluster: Cluster, *options: object, thread_count: int = 1
) -> Iterator[tuple[Endpoint, int, Callable[[str], float]]]:
    """Like run_gateway, and also yields a function that reads a metric, given its name without `kaskade_s3_`."""
    address = f"{cluster.get_host()}:{find_free_port(cluster)}"

    def read_metric(name: str) -> float:
        return float(re.findall(rf"^kaskade_s3_{name} (\S+)$", fetch_metrics(address), re.MULTILINE)[0])

    with run_gateway(cluster, "--metrics-address", address, *options, thread_count=thread_count) as (endpoint, pid):
        yield endpoint, pid, read_metric


def format_public_policy(bucket: str, *patterns: str, **overrides: object) -> str:
    """Returns a policy that lets anyone read the keys that match `patterns`. `overrides` change its statement."""
    resources = [f"arn:aws:s3:::{bucket}/{pattern}" for pattern in patterns]
    statement: dict[str, object] = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
    return json.dumps({"Version": "2012-10-17", "Statement": [{**statement, "Resource": resources, **overrides}]})


def add_key(cluster: Cluster, *options: object) -> tuple[str, str]:
    """Runs gateway-key, and returns the access key and the secret."""
    access_key, secret = (line.split("=")[1] for line in cluster.run("gateway-key", *options).stdout.decode().split())
    return access_key, secret


def create_certificate(cluster: Cluster, directory: Path) -> tuple[Path, Path]:
    """Returns the paths of a self-signed certificate for the cluster's address, and of its key."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    command = ["openssl", "req", "-x509", "-newkey=rsa:2048", "-nodes", "-subj=/CN=test", f"-out={certificate}"]
    subprocess.run([*command, f"-keyout={key}", "-addext", f"subjectAltName=IP:{cluster.get_host()}"], check=True)
    return certificate, key


def start_upload(s3: Any, bucket: str, key: str, parts: list[bytes]) -> tuple[dict[str, str], dict[str, Any]]:
    """Uploads `parts`, and returns the arguments that name the upload and those that complete it."""
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    listed = [
        {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=data)["ETag"]}
        for number, data in enumerate(parts, 1)
    ]
    return upload, {**upload, "MultipartUpload": {"Parts": listed}}


def list_part_data(cluster: Cluster, upload_id: str = "") -> list[str]:
    """Returns the native keys of the bytes of all parts, or of those of one upload."""
    keys = cluster.run("ls", ".s3/n/").stdout.decode().split()
    keys += [key for key in cluster.run("ls", ".s3/m/").stdout.decode().split() if key.split("/")[3][:1] == "d"]
    return [key for key in keys if upload_id in key]


def format_routed_prefix(kind: str) -> str:
    """`kind` is a letter of the table of routed records in docs/s3.md."""
    return os.fsdecode(b"\xff\xffkaskade-routed/.s3/%s/" % kind.encode())


def count_routed_records(cluster: Cluster, kind: str) -> int:
    return cluster.run("ls", format_routed_prefix(kind), "--json").stdout.count(b'"version"')


def has_upload_keys(cluster: Cluster, upload_id: str) -> bool:
    """Whether any native key of the upload remains, apart from the result of its completion."""
    listings = b"".join(cluster.run("ls", format_routed_prefix(kind)).stdout for kind in "agu")
    return upload_id.encode() in listings or bool(list_part_data(cluster, upload_id))


def get_outcome(method: Any, **parameters: Any) -> str:
    """Calls a method of a boto3 client, and returns "OK" or the error's code."""
    try:
        method(**parameters)
    except ClientError as error:
        return str(error.response["Error"]["Code"])
    return "OK"


def format_header(method: str, target: str, headers: dict[str, str]) -> bytes:
    lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items())]
    return "\r\n".join([*lines, "", ""]).encode()


def is_listening(address: tuple[str, int]) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def find_free_port(cluster: Cluster) -> int:
    with socket.socket() as probe:
        probe.bind((cluster.get_host(), 0))
        return int(probe.getsockname()[1])


def hash_directory(directory: Path) -> dict[Path, str]:
    files = (path for path in directory.rglob("*") if path.is_file())
    return {path.relative_to(directory): hashlib.sha256(path.read_bytes()).hexdigest() for path in files}
