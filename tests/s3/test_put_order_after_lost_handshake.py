"""P70: ffmpeg's puts take effect in the order in which it has opened their connections."""

import socket

from cluster.harness import Cluster
from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from s3.endpoint import Endpoint
from s3.test_put_order_without_responses import format_put, read_playlist


@parametrize_trigger(mark_known_issue("a connection counts as opened when the gateway accepts it"))
def test_put_of_an_earlier_connection_does_not_replace_a_later_one(network, has_trigger):
    """The control loses only the packets with data."""
    with Cluster() as cluster:
        cluster.start(nodes=3, groups=4, s3=True)
        endpoint = Endpoint.from_cluster(cluster)
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        flags = "syn == 0" if has_trigger else "psh != 0"
        with socket.socket() as earlier:
            earlier.bind((cluster.get_host(), 0))
            rule = f"tcp sport {earlier.getsockname()[1]} tcp flags & {flags} drop"
            chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
            network.load_firewall_rules(f"table ip loss {{\n{chain}\n}}\n")
            earlier.connect(endpoint.get_address())
            earlier.sendall(format_put(endpoint, "clips", b"earlier"))
            with endpoint.connect() as later:
                later.sendall(format_put(endpoint, "clips", b"later"))
                assert later.recv(12) == b"HTTP/1.1 200"
            network.clear_firewall_rules()
            assert earlier.recv(12).startswith(b"HTTP/1.1")
        assert_promise(read_playlist(s3, "clips") == b"later", "the earlier put has replaced the later one")
