"""Runs the tests of ceph/s3-tests that cover the gateway's features, against a new local cluster.

Usage, in tests/: python3 -m s3.conformance CHECKOUT PYTHON [PYTEST_ARGUMENT...]
CHECKOUT is a clone of https://github.com/ceph/s3-tests, and PYTHON has its requirements.

A test is selected by its source, never by its result: it is left out if it, or a function that it calls, matches one of
OTHER_FEATURES.
"""

import ast
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import Optional

from cluster.harness import Cluster
from s3.endpoint import Endpoint, run_gateway

TEST_FILES = ["s3tests/functional/test_s3.py", "s3tests/functional/test_headers.py"]
DAY_S = 10  # The default of the suite's lc_debug_interval.
OTHER_FEATURES = {
    "bucket logging": r"bucket_logging|_logging_",
    "encryption": r"(?i)encryption|SSECustomer|sse_",
    "storage classes": r"storage_class|restore_object|Transition",
    "other lifecycle features": r"'Date'|'Tag'|NewerNoncurrentVersions|x-amz-expiration",
    "object lock": r"ObjectLock|object_lock",
    "policies other than public reads": r"_(?:bucket|user|role)_policy|public_access_block",
    "suspended versioning": r"Suspended",
    "tags": r"(?:put|get|delete)_(?:object|bucket)_tagging|test_\w+_tags?\b|test_\w+_tags_|test_\w+_tagging",
    "ACLs and ownership": r"_acl\b|_acl_|ACL='(?!private)|public-read|[Oo]wnership|x-amz-acl",
    "several accounts": r"get_alt_client|get_tenant_client|ExpectedBucketOwner",
    "anonymous listings": r"test_list_buckets_anonymous",
    "Signature V2": r"get_v2_client|auth_aws2",
    "extensions of Ceph's gateway": r"(?i)x-rgw|usage|unordered|read-stats|AppendObject",
    "torrents": r"torrent",
}


def classify_tests(path: Path) -> dict[str, Optional[str]]:
    """Returns, for each test, the other feature that it needs, if any."""
    module = ast.parse(path.read_text())
    sources = {node.name: ast.unparse(node) for node in module.body if isinstance(node, ast.FunctionDef)}

    def find_feature(test: str) -> Optional[str]:
        names = [test]
        for name in names:
            names += sorted(set(re.findall(r"\w+", sources[name])) & sources.keys() - set(names))
        source = "\n".join(sources[name] for name in names)
        return next((feature for feature, pattern in OTHER_FEATURES.items() if re.search(pattern, source)), None)

    return {name: find_feature(name) for name in sources if name.startswith("test_")}


def format_config(endpoint: Endpoint) -> str:
    host, port = endpoint.get_address()
    sections = ["s3 main", "s3 alt", "s3 tenant", "iam", "iam root", "iam alt root"]
    return (
        f"[DEFAULT]\nhost = {host}\nport = {port}\nis_secure = False\nuser_id = kaskade\ndisplay_name = kaskade\n"
        f"email = test@example.com\ntenant = test\napi_name = default\naccess_key = {endpoint.access_key}\n"
        f"secret_key = {endpoint.secret_key}\n[fixtures]\n" + "".join(f"[{section}]\n" for section in sections)
    )


def main(checkout: str, python: str, *pytest_arguments: str) -> int:
    features = {
        f"{file}::{test}": feature
        for file in TEST_FILES
        for test, feature in classify_tests(Path(checkout, file)).items()
    }
    for feature, count in Counter(features.values()).most_common():
        print(f"{count:4} {feature or 'selected'}", flush=True)
    with Cluster() as cluster:
        cluster.start(nodes=6, racks=3, groups=48, s3=True)
        endpoint = Endpoint.from_cluster(cluster)
        config_path = cluster.directory / "s3tests.conf"
        config_path.write_text(format_config(endpoint))
        command = [python, "-m", "pytest", "-q", *pytest_arguments, *(test for test in features if not features[test])]
        environment = {**endpoint.get_environment(), "S3TEST_CONF": str(config_path)}
        environment["BOTO_DISABLE_CRT"] = "true"  # That signer fails on the headers that some tests change.
        with run_gateway(cluster, f"--lifecycle-day-s={DAY_S}", "--sweep-interval-s=1"):
            return subprocess.run(command, cwd=checkout, env=environment).returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
