"""The gateway's reaction to signals."""

import os
import shutil
import signal
import ssl
import subprocess
import time

from cluster.harness import wait_until
from s3.endpoint import Endpoint, add_key, create_certificate, get_outcome, run_gateway


def test_sighup_adds_changes_and_revokes_keys(s3_cluster, bucket, tmp_path):
    path = tmp_path / "keys"
    first_key = add_key(s3_cluster, "--credentials", path)
    with run_gateway(s3_cluster, "--credentials", path) as (gateway, pid):
        def wait_for_outcome(client, expected):
            wait_until(lambda: get_outcome(client.list_objects_v2, Bucket=bucket) == expected, expected)

        first = Endpoint(gateway.url, *first_key).create_client()
        second = Endpoint(gateway.url, *add_key(s3_cluster, "--credentials", path)).create_client()
        assert get_outcome(first.list_objects_v2, Bucket=bucket) == "OK"
        assert get_outcome(second.list_objects_v2, Bucket=bucket) == "InvalidAccessKeyId"
        os.kill(pid, signal.SIGHUP)
        wait_for_outcome(second, "OK")
        for text, expected in [
            (f"{first_key[0]} {first_key[1]} read-write other-bucket", "AccessDenied"),
            (f"{first_key[0]} 0123456789abcdef read-write", "SignatureDoesNotMatch"),
            ("# No key", "InvalidAccessKeyId"),
        ]:
            path.write_text(text)
            os.kill(pid, signal.SIGHUP)
            wait_for_outcome(first, expected)


def test_sighup_loads_a_new_certificate_and_ignores_malformed_files(s3_cluster, bucket, tmp_path):
    certificate, key = create_certificate(s3_cluster, tmp_path)
    path = shutil.copy(s3_cluster.config_path.with_name("s3.keys"), tmp_path)
    options = ["--tls-certificate", certificate, "--tls-key", key, "--credentials", path]
    log_path = tmp_path / "gateway.log"
    with run_gateway(s3_cluster, *options, ca_file=certificate, log_path=log_path) as (tls, pid):
        connected_client = tls.create_client()
        connected_client.head_bucket(Bucket=bucket)
        create_certificate(s3_cluster, tmp_path)
        os.kill(pid, signal.SIGHUP)
        wait_until(lambda: ssl.get_server_certificate(tls.get_address()) == certificate.read_text(), "the certificate")
        connected_client.head_bucket(Bucket=bucket)

        key.write_text("malformed")
        (tmp_path / "s3.keys").write_text("malformed")
        os.kill(pid, signal.SIGHUP)
        wait_until(lambda: "s3.keys: line 1" in log_path.read_text(), "the error")
        assert "cannot use the TLS certificate" in log_path.read_text()
        tls.create_client().head_bucket(Bucket=bucket)


def test_sighup_refuses_an_encrypted_tls_key_without_a_prompt(s3_cluster, bucket, tmp_path):
    certificate, key = create_certificate(s3_cluster, tmp_path)
    options = ["--tls-certificate", certificate, "--tls-key", key]
    log_path = tmp_path / "gateway.log"
    with run_gateway(s3_cluster, *options, ca_file=certificate, log_path=log_path, stdin=subprocess.PIPE) as (tls, pid):
        key.write_bytes(subprocess.check_output(["openssl", "pkey", "-in", key, "-aes256", "-passout=pass:secret"]))
        os.kill(pid, signal.SIGHUP)
        wait_until(lambda: "cannot use the TLS certificate" in log_path.read_text(), "the error")
        assert "passphrase" in log_path.read_text()
        tls.create_client().head_bucket(Bucket=bucket)


def test_sigterm_cancels_a_sweep_that_waits(start_cluster):
    """run_gateway sends SIGTERM, and fails unless the gateway exits long before the request timeout."""
    cluster = start_cluster(nodes=3, s3=True)
    with run_gateway(cluster, "--sweep-interval-s=1", "--request-timeout-s=3600"):
        for node in (0, 1):
            cluster.apply_fault("kill", f"node:{node}")
        time.sleep(3)  # The next pass starts, and waits for an unavailable group.
