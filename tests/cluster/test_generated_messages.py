"""Well-formed messages with arbitrary fields, sent to the processes of a local cluster under verified load."""

import subprocess

from cluster.harness import BINARY, TIMEOUT_S, Cluster


def test_generated_messages_of_every_role_end_no_process_and_disturb_no_request():
    with Cluster() as cluster:
        cluster.start(nodes=3, groups=4)
        with cluster.run_verified_load():
            for role in ("client", "admin", "node"):
                command = [BINARY.parent / "message_sender", cluster.config_path, role, "6000"]
                result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
                assert result.returncode == 0, result.stderr + cluster.read_log_tails()
                sent_count, invalid_count = map(int, result.stdout.split())
                assert 0 < invalid_count < sent_count
        assert all(cluster.is_running(name) for name in cluster.list_process_names())
        assert "dropped a message of client: invalid" in cluster.read_log("node-0")
        cluster.wait_until_clean()
