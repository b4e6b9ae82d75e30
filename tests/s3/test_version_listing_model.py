"""ListObjectVersions against a model, with keys, prefixes and delimiters that resemble the encoding of version keys."""

import random
from urllib.parse import quote, unquote_plus
from xml.etree import ElementTree

import pytest

from s3.endpoint import Endpoint
from s3.test_versioning import enable_versioning

ALPHABET = ["a", "f", "0", "/", "/", "\x01", "\x02", " ", "+", "é", "\U0010ffff"]


def generate_text(generator, min_size, max_size):
    return "".join(generator.choices(ALPHABET, k=generator.randint(min_size, max_size)))


def list_model(stacks, prefix, delimiter, key_marker):
    """`stacks` has each key's (version ID, is marker), oldest first."""
    entries = []
    for key in sorted((key for key in stacks if key.startswith(prefix) and key > key_marker), key=str.encode):
        position = key.find(delimiter, len(prefix)) if delimiter else -1
        if position < 0:
            entries += [(key, *version, index == 0) for index, version in enumerate(reversed(stacks[key]))]
            continue
        common_prefix = (key[:position + len(delimiter)],)
        if stacks[key] and common_prefix not in entries and common_prefix[0] > key_marker:
            entries.append(common_prefix)
    return entries


def list_gateway(endpoint, bucket, prefix, delimiter, key_marker, page_size):
    entries, version_marker = [], ""
    for _ in range(1000):
        parameters = {"prefix": prefix, "delimiter": delimiter, "key-marker": key_marker, "encoding-type": "url",
                      "version-id-marker": version_marker, "max-keys": str(page_size)}
        query = "".join(f"&{name}={quote(value, safe='')}" for name, value in parameters.items() if value)
        status, body = endpoint.send_signed("GET", f"/{bucket}?versions={query}", {})
        assert status == 200, body
        root, page = ElementTree.fromstring(body), []
        for element in root:
            name = element.tag.split("}")[1]
            if name == "CommonPrefixes":
                page.append((unquote_plus(element.findtext("{*}Prefix")),))
            elif name in ("Version", "DeleteMarker"):
                page.append((unquote_plus(element.findtext("{*}Key")), element.findtext("{*}VersionId"),
                             name == "DeleteMarker", element.findtext("{*}IsLatest") == "true"))
        assert len(page) <= page_size
        entries += sorted(page, key=lambda entry: entry[0])
        if root.findtext("{*}IsTruncated") == "false":
            return entries
        key_marker = unquote_plus(root.findtext("{*}NextKeyMarker"))
        version_marker = root.findtext("{*}NextVersionIdMarker")
    pytest.fail("the listing has over 1000 pages")


@pytest.mark.parametrize("index_servers", [0, 1])
def test_version_listing_matches_the_model(start_cluster, index_servers):
    endpoint = Endpoint.from_cluster(start_cluster(nodes=3, groups=6, s3=True, index_servers=index_servers))
    s3, bucket, generator = endpoint.create_client(), "clips", random.Random(index_servers)
    s3.create_bucket(Bucket=bucket)
    keys = sorted({generate_text(generator, 1, 4) for _ in range(60)} | {"a" * 1024, "\x01" * 1024, "a" * 1023 + "/"})
    stacks = {key: [("null", False)] * (generator.random() < 0.5) for key in keys}
    for key in filter(stacks.get, keys):
        s3.put_object(Bucket=bucket, Key=key, Body=b"old")
    enable_versioning(s3, bucket)
    for key in generator.choices(keys, k=120):
        action = generator.choice(["put", "put", "add marker", "delete version"])
        if action == "put":
            stacks[key].append((s3.put_object(Bucket=bucket, Key=key, Body=b"new")["VersionId"], False))
        elif action == "add marker":
            stacks[key].append((s3.delete_object(Bucket=bucket, Key=key)["VersionId"], True))
        elif stacks[key]:
            version_id, _ = stacks[key].pop(generator.randrange(len(stacks[key])))
            s3.delete_object(Bucket=bucket, Key=key, VersionId=version_id)
    for _ in range(120):
        prefix = generator.choice(["", generate_text(generator, 1, 1), generator.choice(keys)])
        delimiter = generator.choice(["", "/", generate_text(generator, 1, 2)])
        key_marker = generator.choice(["", "", generate_text(generator, 1, 3), generator.choice(keys)])
        query, page_size = (prefix, delimiter, key_marker), generator.choice([1, 2, 7, 1000])
        assert list_gateway(endpoint, bucket, *query, page_size) == list_model(stacks, *query), (query, page_size)
