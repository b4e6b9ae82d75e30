"""Scopes, policies and reloads hold for every way to name an object or to present a key."""

import json
import os
import signal
import time
from urllib.parse import quote, urlsplit

import pytest

from cluster.harness import wait_until
from s3.endpoint import Endpoint, add_key, format_public_policy, get_outcome, run_gateway, start_upload
from s3.test_browsers import post_form
from s3.test_public_reads import REVOCATION_LIMIT_S, get_status

DOMAIN = "s3.kaskade.test"
SECRET = b"classified"
SECRET_KEYS = ["a-classified", "team", "team.classified", "team0/classified", "Team/classified", "/team/classified"]


@pytest.fixture
def limited(s3_cluster, s3, bucket):
    """Yields an endpoint whose key reaches only "team/" in `bucket`. Afterwards, all else must be unchanged."""
    def read_other_objects():
        objects = s3.list_objects_v2(Bucket=bucket)["Contents"] + s3.list_multipart_uploads(Bucket=bucket)["Uploads"]
        return [entry for entry in objects if not entry["Key"].startswith("team/")]

    for key in [*SECRET_KEYS, "team/clip", "team/directory/clip"]:
        s3.put_object(Bucket=bucket, Key=key, Body=SECRET if key in SECRET_KEYS else b"data")
        s3.create_multipart_upload(Bucket=bucket, Key=key)
    expected_objects, key = read_other_objects(), add_key(s3_cluster, "--bucket", f"{bucket}/team/")
    with run_gateway(s3_cluster, "--domain", DOMAIN, thread_count=4) as (gateway, _):
        yield Endpoint(gateway.url, *key)
    assert read_other_objects() == expected_objects


def get_target(url):
    return "{0.path}?{0.query}".format(urlsplit(url))


def test_encoded_and_virtual_hosted_names_are_checked_as_decoded(limited, bucket):
    virtual_host = {"Host": f"{bucket}.{DOMAIN}"}
    for target, headers, expected in [
        (f"/{bucket}/team%2Fclip", {}, 200),
        (f"/{bucket}%2F%74eam/clip", {}, 200),
        ("/team/clip", virtual_host, 200),
        (f"/{bucket}/team/../a-classified", {}, 404),
        (f"/{bucket}/team/%2E%2E%2Fa-classified", {}, 404),
        (f"/{bucket}/team/clip%00", {}, 404),
        (f"/{bucket}/team%252Fclip", {}, 403),
        (f"/{bucket}/team%5Cclip", {}, 403),
        (f"/{bucket}/./team/clip", {}, 403),
        (f"/{bucket}//team/classified", {}, 403),
        (f"/{bucket}/a-classified?prefix=team%2F", {}, 501),
        (f"/{bucket}/team/clip", virtual_host, 403),
        (f"/{bucket}/team/clip", {"Host": f"other.{DOMAIN}"}, 403),
        ("/a-classified", virtual_host, 403),
        *((f"/{bucket}/{key}", {}, 403) for key in SECRET_KEYS),
    ]:
        assert limited.send_signed("GET", target, headers)[0] == expected, target
        if expected == 403:
            assert {limited.send_signed(method, target, headers)[0] for method in ("HEAD", "PUT", "DELETE")} == {403}


def test_copy_source_is_checked_in_any_form(limited, s3, bucket):
    other_bucket = f"{bucket}-other"
    s3.create_bucket(Bucket=other_bucket)
    s3.put_object(Bucket=other_bucket, Key="team/clip", Body=SECRET)
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="team/copy")["UploadId"]
    for target in (f"/{bucket}/team/copy?x-label=1", f"/{bucket}/team/copy?partNumber=1&uploadId={upload_id}"):
        for source, expected in [(f"{bucket}%2Fteam%2Fclip", 200), (f"{bucket}%2Fa-classified", 403),
                                 (f"{bucket}/a-classified?versionId=null", 403), (f"{other_bucket}/team/clip", 403),
                                 (f"/{bucket}//team/classified", 403), (f"{bucket}/team/../a-classified", 404)]:
            assert limited.send_signed("PUT", target, {"x-amz-copy-source": source})[0] == expected, source
            target_with_source = f"{target}&X-Amz-Copy-Source={quote(source, safe='')}"
            assert limited.send_signed("PUT", target_with_source, {})[0] == expected, source
        two_sources = f"{target}&x-amz-copy-source={bucket}%2Fa-classified"
        assert limited.send_signed("PUT", two_sources, {"x-amz-copy-source": f"{bucket}/team/clip"})[0] == 400
    assert s3.get_object(Bucket=bucket, Key="team/copy")["Body"].read() == b"data"


def test_no_marker_or_delimiter_leads_a_listing_out_of_its_prefix(limited, bucket):
    for query, marker_name in [("x-label=1", "marker"), ("list-type=2", "start-after"), ("versions=", "key-marker"),
                               ("list-type=2", "continuation-token"), ("uploads=", "key-marker")]:
        for marker in ("", "a", "team", "team/", "team/z", "team0"):
            for delimiter in ("", "%2F", "t", "m%2F", "%00"):
                value = marker.encode().hex() if marker_name == "continuation-token" else quote(marker, safe="")
                target = f"/{bucket}?{query}&prefix=team%2F&{marker_name}={value}&delimiter={delimiter}"
                status, body = limited.send_signed("GET", target + "&encoding-type=url", {})
                assert status == 200 and SECRET not in body and b"<Key>team</Key>" not in body, target
                assert (b"<Key>team/clip</Key>" in body) == (marker < "team/clip"), target
        for prefixes, expected in [("prefix=team%2F&prefix=", 400), ("prefix=&prefix=team%2F", 400), ("prefix=", 403),
                                   ("Prefix=team%2F", 501), (f"{marker_name}=team%2F", 403)]:
            assert limited.send_signed("GET", f"/{bucket}?{query}&{prefixes}", {})[0] == expected, prefixes


def test_upload_id_of_another_key_or_bucket_is_useless(limited, s3, bucket):
    client, other_bucket = limited.create_client(), f"{bucket}-other"
    s3.create_bucket(Bucket=other_bucket)
    for name in [(other_bucket, "team/clip"), (bucket, "a-classified")]:
        upload, completion = start_upload(s3, *name, [SECRET])
        for changes, expected in [({}, "AccessDenied"), ({"Bucket": bucket, "Key": "team/clip"}, "NoSuchUpload")]:
            target = upload | changes
            assert {
                get_outcome(client.upload_part, **target, PartNumber=1, Body=b"new"),
                get_outcome(client.upload_part_copy, **target, PartNumber=1, CopySource=f"{bucket}/team/clip"),
                get_outcome(client.list_parts, **target),
                get_outcome(client.complete_multipart_upload, **completion | changes),
                get_outcome(client.abort_multipart_upload, **target),
            } == {expected}
        assert [part["Size"] for part in s3.list_parts(**upload)["Parts"]] == [len(SECRET)]
        s3.abort_multipart_upload(**upload)


def test_large_batch_delete_checks_each_key(limited, bucket):
    keys = [*SECRET_KEYS, *(f"team/{index}" for index in range(200)), "team/../a-classified"]
    result = limited.create_client().delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
    assert {error["Key"]: error["Code"] for error in result["Errors"]} == dict.fromkeys(SECRET_KEYS, "AccessDenied")
    two_keys = b"<Delete><Object><Key>team/clip</Key><Key>a-classified</Key></Object></Delete>"
    assert limited.send_signed("POST", f"/{bucket}?delete=", {}, two_keys)[0] == 400


def test_presigned_url_reaches_only_its_object_within_the_scope(limited, bucket):
    client = limited.create_client()
    for method, operation in [("GET", "get_object"), ("PUT", "put_object"), ("DELETE", "delete_object")]:
        allowed, denied = (get_target(client.generate_presigned_url(operation, {"Bucket": bucket, "Key": key}))
                           for key in ("team/clip", "a-classified"))
        for target, headers in [(denied, {}), (allowed.replace("team/clip", "team/directory/clip"), {}),
                                (allowed + "&x-amz-meta-a=b", {}), (allowed, {"Host": f"other.{DOMAIN}"}),
                                (allowed, {"x-amz-copy-source": f"{bucket}/team/directory/clip"})]:
            assert limited.send_request(method, target, headers)[0] == 403, (method, target)
        assert limited.send_request(method, allowed, {})[0] in (200, 204)


def test_unsigned_request_gets_nothing_by_default(limited, bucket):
    for method in ("GET", "HEAD", "PUT", "POST", "DELETE"):
        for path in ("/", f"/{bucket}", f"/{bucket}/a-classified"):
            for query in ("", "?uploads", "?uploadId=1", "?policy", "?cors", "?delete", "?attributes", "?tagging",
                          "?location", "?versions", "?partNumber=1", "?X-Amz-Signature=0"):
                for headers in ({}, {"Authorization": ""}, {"x-amz-copy-source": f"{bucket}/team/clip"}):
                    status, body = limited.send_request(method, path + query, headers)
                    assert status in (400, 403, 501) and SECRET not in body.replace(b"a-classified", b"")


def test_file_name_cannot_lead_a_form_out_of_the_scope(limited, bucket):
    client = limited.create_client()
    form = client.generate_presigned_post(bucket, "${filename}")["fields"]
    for key, file_name, expected in [("${filename}", "team/clip", 403), ("team${filename}", ".classified", 403),
                                     ("team/${filename}", "../a-classified", 204)]:
        assert post_form(limited, bucket, {**form, "key": key}, file_name=file_name)[0] == expected


def test_revocation_reaches_every_thread_of_a_busy_gateway(limited, s3, bucket):
    s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "a-*"))
    client = limited.create_client()
    assert client.get_object(Bucket=bucket, Key="a-classified")["Body"].read() == SECRET
    assert get_outcome(client.put_object, Bucket=bucket, Key="a-classified") == "AccessDenied"
    with limited.connect(), limited.connect():  # A new connection goes to the thread that has the fewest.
        assert get_status(limited, bucket, "a-classified") == 200
    s3.delete_bucket_policy(Bucket=bucket)
    deadline_s = time.monotonic() + REVOCATION_LIMIT_S
    while time.monotonic() < deadline_s and get_status(limited, bucket, "a-classified") == 200:
        pass
    time.sleep(max(deadline_s - time.monotonic(), 0))
    with limited.connect(), limited.connect():
        assert get_status(limited, bucket, "a-classified") == 403
    assert get_outcome(client.get_object, Bucket=bucket, Key="a-classified") == "AccessDenied"


def test_reload_accepts_any_line_ending_and_keeps_the_keys_after_an_error(s3_cluster, bucket, tmp_path):
    path, log_path = tmp_path / "keys", tmp_path / "gateway.log"
    key = add_key(s3_cluster, "--credentials", path)
    line = f"{key[0]} {key[1]} read-write"
    with run_gateway(s3_cluster, "--credentials", path, thread_count=4, log_path=log_path) as (gateway, pid):
        client = Endpoint(gateway.url, *key).create_client()
        url = client.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "team/a"})
        form = client.generate_presigned_post(bucket, "team/a")["fields"]

        def reload_keys(expected_message):
            log_offset = log_path.stat().st_size
            os.kill(pid, signal.SIGHUP)
            wait_until(lambda: expected_message.encode() in log_path.read_bytes()[log_offset:], "the log")
            assert key[1].encode() not in log_path.read_bytes()
            return (gateway.send_request("PUT", get_target(url), {})[0], post_form(gateway, bucket, form)[0],
                    get_outcome(client.put_object, Bucket=bucket, Key="other"))

        limited_outcomes = (200, 204, "AccessDenied")
        for text in (f"\ufeff{line} {bucket}/team/\r\n", f"\ufeff# Keys\r{line}\t{bucket}/team%2F \r"):
            path.write_bytes(text.encode())
            assert reload_keys("loaded 1 S3 keys") == limited_outcomes
        for data in (line.encode("utf-16"), f"{line} # {bucket}".encode(), f"{line}\n{bucket}".encode(),
                     f"{line}\n{line} {bucket}".encode(), f"{line}\u00a0{bucket}".encode(), f"{line}\0".encode()):
            path.write_bytes(data)
            assert reload_keys("the previous file stays in use") == limited_outcomes
        path.unlink()
        assert reload_keys("the previous file stays in use") == limited_outcomes
        path.write_bytes(f"\ufeff#{line}\r\n".encode())
        assert reload_keys("loaded 0 S3 keys") == (403, 403, "InvalidAccessKeyId")


def test_request_cannot_forge_a_line_or_a_field_of_the_access_log(s3_cluster, s3, bucket, tmp_path):
    path, text = tmp_path / "access.log", '","key_id":"forged"}\r\n{"status":200,"a":"\x1b[2J\u2028\u0085\x7f\\'
    header_text, encoded_text = '","key_id":"forged\xff\xc2\\', quote(text, safe="")
    form = s3.generate_presigned_post(bucket, text)["fields"]
    with run_gateway(s3_cluster, "--access-log", path, "--domain", DOMAIN) as (gateway, _):
        gateway.send_request("GET", f"/{encoded_text}/{encoded_text}%00", {"X-Forwarded-For": header_text})
        gateway.send_request("PUT", f"/{bucket}/a?x-amz-copy-source={encoded_text}", {})
        gateway.send_request("PUT", "/a", {"x-amz-copy-source": header_text, "Host": f"{header_text}.{DOMAIN}"})
        assert post_form(gateway, bucket, form)[0] == 204
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    assert [line.get("key_id") for line in lines] == [None, None, None, gateway.access_key]
    assert [lines[0]["bucket"], lines[0]["object"][:-1], lines[1]["copy_source"], lines[3]["object"]] == [text] * 4
    assert path.read_text().replace("\n", "").isprintable()
