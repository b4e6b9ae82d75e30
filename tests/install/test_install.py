"""Installs Kaskade outside the checkout, runs a cluster with the installed command, and builds the examples."""

import os

import pytest

from cluster import harness
from install.programs import run_program
from s3.endpoint import MIB, Endpoint, generate_bytes


@pytest.fixture
def clone_prefix(tmp_path):
    """An installation from a clone of the checkout's HEAD. The clone is gone before the installation is used."""
    if not (harness.REPOSITORY / ".git").exists():
        pytest.skip("the source tree is not a git repository")
    clone, prefix = tmp_path / "clone", tmp_path / "prefix"
    run_program("git", "clone", "--quiet", "--depth=1", harness.REPOSITORY.as_uri(), clone)
    run_program(clone / "scripts/build")
    run_program("cmake", "--install", clone / "build/release", "--prefix", prefix)
    run_program("rm", "-rf", clone)
    return prefix


@pytest.mark.long  # It runs compilers.
@pytest.mark.parametrize("prefix_fixture", ["package_prefix", "clone_prefix"])
def test_installation_serves_through_a_failure(prefix_fixture, request, monkeypatch, tmp_path, start_cluster):
    prefix = request.getfixturevalue(prefix_fixture)
    assert (prefix / "share/doc/kaskade/CHANGELOG.md").is_file()
    examples = prefix / "share/doc/kaskade/examples"
    run_program("cmake", "-S", examples, "-B", tmp_path / "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_program("cmake", "--build", tmp_path / "build")
    flags = run_program("pkg-config", "--cflags", "--libs", "kaskade", PKG_CONFIG_PATH=prefix / "lib/pkgconfig")
    run_program("cc", "-std=c99", "-Wall", "-Werror", examples / "put_and_get.c", *flags.split(), "-o", tmp_path / "c")

    monkeypatch.setattr(harness, "BINARY", prefix / "bin/kaskade")
    cluster = start_cluster(nodes=3, s3=True)
    config = cluster.config_path
    for name, program in (("node-0", "kaskade-node"), ("gateway", "kaskade-gateway")):
        assert os.readlink(f"/proc/{cluster.get_pid(name)}/exe") == str(prefix / "bin" / program)
    s3, data = Endpoint.from_cluster(cluster).create_client(), generate_bytes(3 * MIB)
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="before", Body=data)
    assert run_program(tmp_path / "build/put_and_get", config, "clips/a", "first") == "first\n"
    cluster.apply_fault("kill", "node:0")
    assert run_program(tmp_path / "c", config, "clips/b", "second", LD_LIBRARY_PATH=prefix / "lib") == "second\n"
    assert run_program(tmp_path / "build/list_objects", config, "clips/") == "5 clips/a\n6 clips/b\n"
    s3.put_object(Bucket="clips", Key="during", Body=data)
    for key in ("before", "during"):
        assert s3.get_object(Bucket="clips", Key=key)["Body"].read() == data
    cluster.apply_fault("restart", "node:0")
    cluster.wait_until_clean()
    assert cluster.get_object("clips/a") == b"first"
