"""Listings of unusual keys and records, through index servers and from the nodes."""

import itertools
import random

import pytest

from cluster.bulk_client import BulkClient, count_codes, make_keys, run_requests
from cluster.index_servers import assert_contents, delete_keys, put_keys, wait_until_current

ROUTED_PREFIX = b"\xff\xffkaskade-routed/"


@pytest.fixture(params=[0, 4], ids=["direct", "indexed"])
def cluster(start_cluster, request):
    new_cluster = start_cluster(nodes=3, groups=12, index_servers=request.param)
    wait_until_current(new_cluster)
    return new_cluster


def list_all_keys(client, prefix=b"", start_after=b"", limit=1000):
    keys, is_truncated = client.list_page(prefix, start_after, limit)
    while is_truncated:
        page, is_truncated = client.list_page(prefix, keys[-1], limit)
        assert len(page) <= limit and (page or not is_truncated)
        keys += page
    return keys


def test_binary_and_longest_keys_that_are_prefixes_of_each_other(cluster):
    alphabet = [b"\0", b"\x01", b"a", b"\xfe", b"\xff"]
    keys = [b"".join(letters) for size in (1, 2, 3) for letters in itertools.product(alphabet, repeat=size)]
    keys += [letter * size + end for letter in alphabet for size in (2046, 2047) for end in alphabet]
    keys = sorted(set(keys) | {b".s3", b".s3.", b".s30", b"\xff\xffkaskade-retained", b"\xff\xffkaskade-retained0"})
    put_keys(cluster, keys)
    generator = random.Random(1)
    with BulkClient(cluster) as client:
        for _ in range(60):
            prefix = generator.choice(keys)[:generator.choice([0, 1, 1, 2, 2047, 2048])]
            start_after = generator.choice(keys)[:generator.choice([0, 0, 1, 3, 2047, 2048])]
            expected = [key for key in keys if key.startswith(prefix) and key > start_after]
            assert list_all_keys(client, prefix, start_after, generator.choice([3, 20, 1000])) == expected


def test_keys_with_the_routed_prefix_are_listed_only_under_it_even_without_a_hash(cluster):
    names = [b"", b"a5", b"b", *(b"a%d-hash-123" % index for index in range(9))]
    routed_keys, other_keys = [ROUTED_PREFIX + name for name in names], [ROUTED_PREFIX[:-1], b"\xff\xffz"]
    put_keys(cluster, routed_keys + other_keys)
    with BulkClient(cluster) as client:
        assert list_all_keys(client, ROUTED_PREFIX) == sorted(routed_keys)
        assert list_all_keys(client) == other_keys
    assert cluster.run_json("usage")["native"]["objects"] == len(other_keys)


def test_pages_of_the_largest_metadata(cluster):
    keys = make_keys(1200, 1000)
    with BulkClient(cluster) as client:
        codes = run_requests(lambda key: client.put_object(key, b"value", metadata=key * 8), keys)
        assert count_codes(codes) == {0: len(keys)}
        assert list_all_keys(client) == sorted(keys)
    assert_contents(cluster, keys)
    assert sorted(cluster.run("changes").stdout.split()[1::2]) == sorted(keys)


def test_loop_that_lists_and_deletes_meets_each_key_once(cluster):
    keys = make_keys(3000, 20)
    put_keys(cluster, keys)
    listed_keys = []
    with BulkClient(cluster) as client:
        while page := client.list_keys(200):
            listed_keys += page
            delete_keys(cluster, page)
    assert listed_keys == sorted(keys)
    assert_contents(cluster, [])
