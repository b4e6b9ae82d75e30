"""Runs the commands of the systemd units, and evaluates the alert rules on the metrics that they export."""

import contextlib
import http.client
import json
import os
import re
import select
import signal
import subprocess
import urllib.parse

import pytest

from cluster.harness import REPOSITORY, wait_until
from cluster.mounts import mount_tmpfs
from s3.endpoint import Endpoint

MONITOR_PORTS, NODE_PORT, GATEWAY_PORT, S3_PORT = (10000, 10001, 10002), 10003, 10004, 10005
PROMETHEUS_PORT = 10006
INDEX_PORT = 10007
METRICS_PORTS = (*MONITOR_PORTS, NODE_PORT, GATEWAY_PORT, INDEX_PORT)


def fetch_text(cluster, port, path="/metrics"):
    """Returns an empty string while the port refuses connections."""
    with contextlib.closing(http.client.HTTPConnection(cluster.get_host(), port, timeout=60)) as connection:
        with contextlib.suppress(ConnectionRefusedError):
            connection.request("GET", path)
            return connection.getresponse().read().decode()
    return ""


def read_option(cluster, process_name, option):
    with open(f"/proc/{cluster.get_pid(process_name)}/cmdline") as file:
        arguments = file.read().split("\0")
    return arguments[arguments.index(option) + 1]


def kill_process(pid):
    """Returns once the process has exited."""
    descriptor = os.pidfd_open(pid)
    os.kill(pid, signal.SIGKILL)
    select.select([descriptor], [], [])
    os.close(descriptor)


@pytest.fixture
def unit_cluster(package_prefix, start_cluster):
    """A cluster whose monitors, gateway, index server and node 0 run with the ExecStart lines of the units."""
    cluster = start_cluster(nodes=3, index_servers=1)
    cluster.apply_fault("stop", "index:0")
    host, state_directory = cluster.get_host(), cluster.directory / "state"
    node_options = f"--address {read_option(cluster, 'node-0', '--address')} --rack 0"
    state_directory.mkdir()
    (state_directory / "node-0").symlink_to(cluster.directory / "node-0/data")
    cluster.run("gateway-key")
    cluster.apply_fault("stop", "node:0")

    with contextlib.ExitStack() as stack:

        def start_unit(unit, instance, options, port):
            text = (package_prefix / f"lib/systemd/system/kaskade-{unit}.service").read_text()
            command = re.findall(r"^ExecStart=(.*)", text, re.MULTILINE)[0].replace("%i", str(instance))
            command = command.replace("/etc/kaskade", str(cluster.directory))
            command = command.replace("/var/lib/kaskade", str(state_directory))
            command = command.replace("$OPTIONS", f"{options} --metrics-address {host}:{port}")
            process = stack.enter_context(subprocess.Popen(f"{package_prefix}/bin/{command}".split()))
            stack.callback(process.kill)
            wait_until(lambda: process.poll() is not None or fetch_text(cluster, port), f"metrics of {unit}")
            assert process.poll() is None

        for index, port in enumerate(MONITOR_PORTS):
            kill_process(cluster.get_pid(f"monitor-{index}"))
            (state_directory / f"monitor-{index}").mkdir()
            start_unit("monitor@", index, "", port)
        start_unit("node@", 0, node_options, NODE_PORT)
        start_unit("index@", 0, "", INDEX_PORT)
        start_unit("gateway", "", f"--listen {host}:{S3_PORT}", GATEWAY_PORT)
        cluster.wait_until_clean()
        wait_until(lambda: cluster.run_json("status")["index_servers"][0]["current"], "the index server is current")
        assert "AccessDenied" in fetch_text(cluster, S3_PORT, "/")
        yield cluster


def evaluate_rules(cluster, rules_path, ports, growing_metric=None):
    """Returns the names of the alerts that fire if the current samples stay constant for 90 minutes.

    Each series of `growing_metric` instead grows by its current value every minute.
    """
    series = []
    for port in ports:
        for name, labels, value in re.findall(r"^(\w+)(?:{(.*)})? (\S+)$", fetch_text(cluster, port), re.MULTILINE):
            step = value if name == growing_metric else 0
            series.append({"series": f'{name}{{instance="{port}",{labels}}}', "values": f"{value}+{step}x90"})
    query = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "90m", "exp_samples": []}
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
    test_path = cluster.directory / "rules-test.json"
    test_path.write_text(json.dumps({"rule_files": [str(rules_path)], "tests": [test]}))
    # The test expects no alert, so promtool prints those that fire.
    result = subprocess.run(["promtool", "test", "rules", test_path], capture_output=True, text=True)
    alerts = set(re.findall(r'alertname="(\w+)"', result.stdout + result.stderr))
    assert (result.returncode == 0) == (not alerts), result.stdout + result.stderr
    return alerts


def list_alerts(cluster, rules_path):
    # These depend on how full and how fast the test machine's disks are.
    return evaluate_rules(cluster, rules_path, METRICS_PORTS) - {"KaskadeDiskNearlyFull", "KaskadeNodesSlow"}


@contextlib.contextmanager
def run_prometheus(cluster):
    """Yields a function that returns the values of a query."""
    targets = [f"{cluster.get_host()}:{port}" for port in METRICS_PORTS]
    job = {"job_name": "kaskade", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    (cluster.directory / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    options = [f"--web.listen-address={cluster.get_host()}:{PROMETHEUS_PORT}", "--storage.tsdb.path=prometheus"]

    def run_query(query):
        path = "/api/v1/query?" + urllib.parse.urlencode({"query": query})
        reply = json.loads(fetch_text(cluster, PROMETHEUS_PORT, path))
        assert reply["status"] == "success", (query, reply)
        return [float(series["value"][1]) for series in reply["data"]["result"]]

    with subprocess.Popen(["prometheus", "--config.file=prometheus.yml", *options], cwd=cluster.directory) as process:
        try:
            wait_until(lambda: "is Ready" in fetch_text(cluster, PROMETHEUS_PORT, "/-/ready"), "Prometheus is ready")
            yield run_query
        finally:
            process.kill()


def test_dashboard_queries_return_data(unit_cluster, package_prefix):
    panels = json.loads((package_prefix / "share/kaskade/dashboard.json").read_text())["panels"]
    queries = [target["expr"].replace("$__rate_interval", "5m") for panel in panels for target in panel["targets"]]
    access_key, secret_key, _ = (unit_cluster.directory / "s3.keys").read_text().splitlines()[-1].split()
    s3 = Endpoint(f"http://{unit_cluster.get_host()}:{S3_PORT}", access_key, secret_key).create_client()
    s3.create_bucket(Bucket="clips")
    with run_prometheus(unit_cluster) as run_query:

        def has_data(query):
            for state in ("on", "off"):
                unit_cluster.run("maintenance", state)  # Commits an epoch.
            for index in range(10):
                s3.put_object(Bucket="clips", Key=str(index), Body=b"clip")
            return any(value >= 0 for value in run_query(query))  # False for NaN.

        for query in queries:
            wait_until(lambda: has_data(query), query)


def test_alert_rules_follow_the_exported_metrics(unit_cluster, package_prefix):
    rules_path = package_prefix / "share/kaskade/alerts.yml"
    subprocess.run(["promtool", "check", "rules", rules_path], check=True)
    scrapes = [fetch_text(unit_cluster, port) for port in METRICS_PORTS]
    for scrape in scrapes:
        subprocess.run(["promtool", "check", "metrics"], input=scrape, text=True, check=True)
    exported_names = set(re.findall(r"^\w+", "".join(scrapes), re.MULTILINE))
    # This cluster has no such series. test_alert_fires_if_one_rack_can_stop_a_group checks its name.
    rule_names = set(re.findall(r"kaskade_\w+", rules_path.read_text()))
    assert rule_names - exported_names == {"kaskade_monitor_groups_at_risk"}

    def wait_for_alerts(*names):
        expected = {f"Kaskade{name}" for name in names}
        wait_until(lambda: list_alerts(unit_cluster, rules_path) == expected, f"alerts {names}")

    wait_for_alerts()
    unit_cluster.apply_fault("kill", "node:1")
    wait_for_alerts("NodesDown", "GroupsDegraded")
    unit_cluster.apply_fault("kill", "node:2")
    wait_for_alerts("NodesDown", "GroupsUnavailable", "NoWitnessQuorum", "IndexServerBehind")
    (unit_cluster.directory / "node-1/proof").unlink()
    unit_cluster.apply_fault("restart", "node:1")
    wait_until(lambda: "KaskadeNodeAwaited" in list_alerts(unit_cluster, rules_path), "node 2 is awaited")
    assert re.search(r'waiting_groups\{node="2"\} [1-9]', "".join(fetch_text(unit_cluster, p) for p in METRICS_PORTS))


def test_alert_fires_if_one_rack_can_stop_a_group(start_cluster):
    cluster = start_cluster(nodes=4, racks=2)
    with contextlib.ExitStack() as stack:
        for index, port in enumerate(MONITOR_PORTS):
            kill_process(cluster.get_pid(f"monitor-{index}"))
            options = (f"--index={index}", f"--metrics-address={cluster.get_host()}:{port}")
            backup_option = f"--map-backup-file={cluster.directory}/monitor-{index}/map-backup"
            stack.callback(stack.enter_context(cluster.start_command("monitor", *options, backup_option)).kill)
        rules_path = REPOSITORY / "packaging/alerts.yml"
        wait_until(lambda: "KaskadeSinglePointOfFailure" in evaluate_rules(cluster, rules_path, MONITOR_PORTS), "alert")


def test_disk_alert_counts_the_data_of_other_programs(start_cluster, tmp_path):
    with mount_tmpfs(tmp_path / "disk", 256) as disk:
        cluster = start_cluster(nodes=3)
        host = cluster.get_host()
        options = ("--id=3", f"--address={host}:10010", "--rack=0", f"--metrics-address={host}:{NODE_PORT}")

        def is_firing():
            return "KaskadeDiskNearlyFull" in evaluate_rules(cluster, REPOSITORY / "packaging/alerts.yml", [NODE_PORT])

        with cluster.start_command("node", *options, f"--data={disk}/data") as node:
            try:
                wait_until(lambda: "kaskade_node_up 1" in fetch_text(cluster, NODE_PORT), "node 3 is up")
                assert not is_firing()
                (disk / "foreign").write_bytes(bytes(215 << 20))
                wait_until(is_firing, "the alert fires", timeout_s=30)
            finally:
                node.kill()
