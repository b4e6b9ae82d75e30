"""What an operator is told must be true, also while etcd or a member fails."""

import shutil
import subprocess

import pytest

from cluster import harness
from cluster.deployment import INITIAL_NODES, NODES, Deployment
from cluster.harness import fetch_metrics, wait_until
from cluster.processes import pause_process

SAFETY_QUERIES = [("ok-to-stop", "node:0"), ("safe-to-destroy", "node:5"), ("wait-clean",), ("drain", "node:5")]


def assert_queries_fail(deployment, cause):
    for query in SAFETY_QUERIES:
        result = deployment.run(*query, "--timeout-s", 1, check=False)
        assert result.returncode != 0 and cause in result.stderr.decode(), (query, result)


def drain_last_node(deployment):
    deployment.run("drain", "node:5")
    deployment.wait_until_clean()
    for query in SAFETY_QUERIES:
        wait_until(lambda: deployment.run(*query, check=False).returncode == 0, f"{query} succeeds")


def test_no_query_succeeds_once_etcd_hangs(deployment):
    drain_last_node(deployment)
    pause_process(deployment.processes["etcd"].pid)
    assert_queries_fail(deployment, "etcd")
    assert b"THE MAP CANNOT CHANGE" in deployment.run("status").stdout


def test_the_nospace_alarm_is_reported_as_an_outage(deployment):
    drain_last_node(deployment)
    deployment.stop_processes("etcd")
    deployment.start_etcd("--quota-backend-bytes=1")
    wait_until(lambda: deployment.run_json("status")["map_store"] == "no_space", "status reports the alarm")
    assert b"NOSPACE" in deployment.run_etcdctl("alarm list").stdout
    assert b"NOSPACE" in deployment.run("status").stdout
    assert_queries_fail(deployment, "NOSPACE")
    for index in range(3):
        address = f"{deployment.host}:{9050 + index}"
        wait_until(lambda: 'kaskade_monitor_map_store{state="no_space"} 1' in fetch_metrics(address), "the metric")
        assert "kaskade_monitor_map_store_ok 0" in fetch_metrics(address)

    deployment.stop_processes("etcd")
    deployment.start_etcd()
    deployment.run_etcdctl("alarm disarm")
    deployment.wait_until_clean()


def test_a_malformed_head_is_not_read_as_an_empty_map(deployment):
    cluster_id = deployment.run_etcdctl("get /kaskade/ --prefix --keys-only").stdout.decode().split("/")[2]
    deployment.run_etcdctl(f"put /kaskade/{cluster_id}/head damaged")
    wait_until(lambda: deployment.run_json("status")["map_store"] == "corrupted", "status reports the damage")


def test_the_peer_port_of_etcd_needs_a_certificate(deployment):
    for scheme in ("http", "https"):
        endpoint = f"{scheme}://{deployment.host}:9380"
        with pytest.raises(subprocess.CalledProcessError):
            deployment.run_tool(f"etcdctl --endpoints={endpoint} --cacert=ca.pem --command-timeout=300ms put key 1")


def test_the_ca_file_excludes_the_authorities_of_the_system():
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a mount namespace")
    with Deployment() as deployment:
        deployment.create(group_count=1)
        deployment.start_etcd()
        system_directory = deployment.directory / "system"
        system_directory.mkdir()
        (system_directory / "ca.pem").write_bytes((deployment.directory / "ca.pem").read_bytes())
        deployment.run_tool("openssl rehash system")
        deployment.run_tool("openssl req -x509 -newkey ed25519 -nodes -subj /CN=other -keyout other.key -out other.pem")
        deployment.config_path.write_text(deployment.config_path.read_text().replace("ca.pem", "other.pem"))
        deployment.start_process(
            *("monitor-0", "unshare", "--map-root-user", "--mount", "sh", "-c"),
            *('mount --bind system /etc/ssl/certs && exec "$@"', "sh"),
            *(harness.BINARY, "-c", deployment.config_path, "monitor", "--index=0"),
        )
        wait_until(lambda: any(text in deployment.read_log("monitor-0") for text in ("issuer", "loaded")), "a reply")
        assert "loaded the map" not in deployment.read_log("monitor-0")


def test_disks_that_return_after_a_start_on_empty_directories_serve_again(deployment):
    objects = {f"key-{index}": f"value {index}".encode() for index in range(40)}
    for key, data in objects.items():
        deployment.put_object(key, data)
    deployment.stop_processes(*NODES)
    for node in INITIAL_NODES:
        (deployment.directory / f"data-{node}").rename(deployment.directory / f"disk-{node}")
        deployment.start_node(node)
    for node in INITIAL_NODES:
        deployment.wait_for_node(node, generation=2)
    deployment.stop_processes(*NODES)
    for node in INITIAL_NODES:
        shutil.rmtree(deployment.directory / f"data-{node}")
        (deployment.directory / f"disk-{node}").rename(deployment.directory / f"data-{node}")
        deployment.start_node(node)
    deployment.wait_until_clean()
    assert {key: deployment.get_object(key) for key in objects} == objects


def test_declare_lost_asks_the_members_again_after_the_confirmation(start_cluster):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("key", b"value")
    cluster.wait_until_clean()
    for node in (0, 1):
        cluster.apply_fault("stop", f"node:{node}")
        cluster.wait_for_node(node, up=False)
    arguments = ("declare-lost", "node:0", "node:1", "--timeout-s", 2)
    with cluster.start_command(*arguments, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0) as command:
        assert b"will be given up" in command.stderr.readline()
        cluster.apply_fault("pause", "node:2")  # No other node is left to report it.
        _, error = command.communicate(b"lose data\n")
    assert command.returncode != 0 and b"nothing was changed: node 2 does not answer" in error
    assert {node["generation"] for node in cluster.get_nodes().values()} == {1}
