"""A slow put whose group moves to three other nodes between two of its chunks."""

import contextlib
from subprocess import PIPE

from cluster.harness import wait_until
from cluster.known_issues import assert_promise
from cluster.processes import kill_child
from s3.endpoint import Endpoint, generate_bytes
from s3.test_slow_transfers import PIECE_SIZE, list_staged_files, read_response, start_request

ROUND_COUNT = 2


def test_slow_put_outlives_the_drain_of_its_voters(start_cluster):
    cluster = start_cluster(nodes=6, groups=1, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    s3, data = endpoint.create_client(), generate_bytes(3 * PIECE_SIZE)
    s3.create_bucket(Bucket="clips")
    for _ in range(ROUND_COUNT):
        voters = [f"node:{node}" for node in cluster.run_json("locate", "key")["voters"]]
        with start_request(endpoint, "PUT", "/clips/clip", {"Content-Length": str(len(data))}) as upload:
            upload.sendall(data[:2 * PIECE_SIZE])
            wait_until(lambda: sum(path.stat().st_size > PIECE_SIZE for path in list_staged_files(cluster)) >= 2, "put")
            old_files = list_staged_files(cluster)
            cluster.run("drain", *voters)
            cluster.wait_until_clean()
            wait_until(lambda: set(list_staged_files(cluster)).isdisjoint(old_files), "the former copies are gone")
            with contextlib.suppress(ConnectionError):  # The gateway may answer before the end of the body.
                upload.sendall(data[2 * PIECE_SIZE:])
            response = read_response(upload)
            assert_promise(response.status == 200, response.read())
        assert s3.get_object(Bucket="clips", Key="clip")["Body"].read() == data
        cluster.run("add", *voters)
        cluster.wait_until_clean()


def test_paused_put_outlives_the_stop_of_its_drained_voters(start_cluster):
    cluster = start_cluster(nodes=6, groups=1)
    voters = [f"node:{node}" for node in cluster.run_json("locate", "key")["voters"]]
    data = generate_bytes(14 * 2**20)
    put = cluster.start_command("put", "key", "-", "--timeout-s", 20, stdin=PIPE, stderr=PIPE)
    try:
        put.stdin.write(data)
        put.stdin.flush()
        cluster.run("drain", *voters)
        cluster.wait_until_clean()
        wait_until(lambda: cluster.run("safe-to-destroy", *voters, check=False).returncode == 0, "safe-to-destroy")
        for voter in voters:
            cluster.apply_fault("stop", voter)
        _, error = put.communicate(data)
    finally:
        kill_child(put)
    assert_promise(put.returncode == 0, error)
    assert cluster.get_object("key") == 2 * data
