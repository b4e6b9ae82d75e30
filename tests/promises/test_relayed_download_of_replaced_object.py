"""P33, rule C: a former member keeps its copy for an open download, also if the primary relays that download."""

import contextlib
import time

import pytest

from cluster.known_issues import assert_promise
from promises.clients import NativeClient
from promises.history import Outcome
from promises.recorder import Recorder
from promises.streams import Download
from promises.test_former_members import leave_payloads_on_former_member

SIZE = 32_000_000  # Above what a paused download reads ahead.


@pytest.mark.parametrize("is_replaced", [False, True])
def test_relayed_download_outlives_the_replacement_of_its_object(start_cluster, is_replaced):
    cluster = start_cluster(groups=1)
    with contextlib.closing(NativeClient(cluster.config_path, 60_000)) as client:
        assert client.put("key", f"value:{SIZE}", None).outcome is Outcome.OK
    cluster.wait_until_clean()
    time.sleep(5)  # The followers apply the put after the commit notice.
    leave_payloads_on_former_member(cluster)
    with contextlib.closing(Download(cluster, Recorder("", client, {}), "key", f"value:{SIZE}")) as download:
        assert download.data, "the download has not started"
        if is_replaced:
            cluster.put_object("key", b"new value")
        time.sleep(8)  # The former member asks for its release once a second, and the primary forgets it after 5 s.
        reply = download.finish()
    assert_promise(reply.outcome is Outcome.OK, reply)
