"""The client key is replaced on the servers after a client has got its map from the monitors."""

import ctypes
import signal

import pytest

from cluster.bulk_client import BulkClient
from cluster.deployment import MONITORS, NODES
from cluster.known_issues import assert_promise
from cluster.status_codes import PERMISSION_DENIED, UNAVAILABLE


@pytest.mark.parametrize(("restarts_servers", "expected_code"), [(True, PERMISSION_DENIED), (False, UNAVAILABLE)])
def test_result_code_of_a_read_by_an_open_client(deployment, restarts_servers, expected_code):
    with BulkClient(deployment, timeout_s=5) as client:
        deployment.stop_processes(*NODES, *MONITORS, signal_number=signal.SIGKILL)
        if restarts_servers:
            (deployment.directory / "other.key").write_text("ab" * 32)  # The client would read a new client.key.
            deployment.config_path.write_text(deployment.config_path.read_text().replace("client.key", "other.key"))
            deployment.start_servers()
            deployment.wait_until_clean()
        info = ctypes.c_void_p()
        code = client.library.kaskade_head(client.handle, b"clip", ctypes.c_size_t(4), ctypes.byref(info))
        assert_promise(code == expected_code, (code, client.library.kaskade_last_error()))
