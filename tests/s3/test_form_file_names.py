"""The variable ${filename} of a form."""

import pytest

from s3.test_browsers import send_unsigned


def post_as_browser(endpoint, s3, bucket, fields, file_name):
    """Unlike urllib3, a browser escapes no backslash."""
    conditions = [["starts-with", f"${name}", ""] for name in fields]
    form = s3.generate_presigned_post(bucket, "in/${filename}", fields, conditions)["fields"]
    parts = [f'name="{name}"\r\n\r\n{value}' for name, value in form.items()]
    parts.append(f'name="file"; filename={file_name}\r\n\r\npayload')
    body = "".join(f"--boundary\r\nContent-Disposition: form-data; {part}\r\n" for part in parts) + "--boundary--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=boundary"}
    return send_unsigned(endpoint, "POST", f"/{bucket}", headers, body.encode())


def list_keys(s3, bucket):
    return [entry["Key"] for entry in s3.list_objects_v2(Bucket=bucket).get("Contents", [])]


@pytest.mark.parametrize("file_name, expected", [
    (r'"C:\Data\scan.pdf"', "scan.pdf"), (r'"C:\\Data\\scan.pdf"', "scan.pdf"), (r'"a\"b.txt"', 'a"b.txt'),
    (r'"directory\"', ""), ('"a; b=c.txt" ; size=7', "a; b=c.txt"), ("plain.txt", "plain.txt"),
    ('"${filename}"', "${filename}"), (r'"say \"hi\"; take 2.mp4"', 'say "hi"; take 2.mp4'),
])
def test_key_gets_the_last_component_of_the_name(endpoint, s3, bucket, file_name, expected):
    assert post_as_browser(endpoint, s3, bucket, {}, file_name)[0] == 204
    assert list_keys(s3, bucket) == [f"in/{expected}"]


def test_every_field_gets_the_name_as_text(endpoint, s3, bucket):
    fields = {"x-amz-meta-name": "${filename}", "Content-Disposition": 'attachment; filename="${filename}"',
              "success_action_redirect": "https://example.com/?name=${filename}"}
    status, headers, _ = post_as_browser(endpoint, s3, bucket, fields, r'"a\"&b#.txt"')
    assert status == 303 and headers["Location"].startswith("https://example.com/?name=a%22%26b%23.txt&bucket=")
    stored = s3.head_object(Bucket=bucket, Key='in/a"&b#.txt')
    assert stored["Metadata"] == {"name": 'a"&b#.txt'}
    assert stored["ContentDisposition"] == 'attachment; filename="a%22&b#.txt"'


@pytest.mark.parametrize("fields, file_name, code", [
    ({}, '"unclosed', b"MalformedPOSTRequest"), ({}, "n" * 2000, b"KeyTooLongError"),
    ({"x-ignore-a": "${filename}" * 1000}, "n" * 1000, b"MaxPostPreDataLengthExceeded"),
], ids=["unclosed", "long key", "long expansion"])
def test_unusable_name_stores_nothing(endpoint, s3, bucket, fields, file_name, code):
    status, _, body = post_as_browser(endpoint, s3, bucket, fields, file_name)
    assert status == 400 and code in body
    assert list_keys(s3, bucket) == []
