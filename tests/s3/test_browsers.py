"""CORS rules and form uploads, by their protocol and in Chromium."""

import base64
import contextlib
import http.client
import http.server
import json
import os
import queue
import signal
import subprocess
import threading
from urllib.parse import quote

import boto3
import pytest
from botocore.config import Config
from urllib3 import encode_multipart_formdata

from cluster.harness import TIMEOUT_S
from s3.endpoint import MIB, REGION, Endpoint, add_key, expect_error, format_public_policy, generate_bytes, run_gateway

ORIGIN = "https://www.example.com"
RULES = [
    {"AllowedOrigins": ["https://*.example.com"], "AllowedMethods": ["GET", "PUT"], "AllowedHeaders": ["X-Amz-*"],
     "ExposeHeaders": ["ETag"], "MaxAgeSeconds": 60},
    {"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]},
]


def send_unsigned(endpoint, method, target, headers, body=b""):
    """Returns the status, the headers and the body."""
    with contextlib.closing(http.client.HTTPConnection(*endpoint.get_address(), timeout=TIMEOUT_S)) as connection:
        connection.request(method, target, body, headers)
        response = connection.getresponse()
        return response.status, response.headers, response.read()


def post_form(endpoint, bucket, fields, data=b"data", file_name="clip.mp4"):
    body, content_type = encode_multipart_formdata([*fields.items(), ("file", (file_name, data)), ("submit", "OK")])
    return send_unsigned(endpoint, "POST", f"/{bucket}", {"Content-Type": content_type}, body)


def test_cors_rules_answer_preflights_and_requests(endpoint, s3, bucket):
    def send_preflight(origin, method, headers=""):
        return send_unsigned(endpoint, "OPTIONS", f"/{bucket}/a?uploadId=1&X-Amz-Algorithm=x", {
            "Origin": origin, "Access-Control-Request-Method": method, "Access-Control-Request-Headers": headers})

    assert send_preflight(ORIGIN, "GET")[0] == 403
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": RULES})
    assert s3.get_bucket_cors(Bucket=bucket)["CORSRules"] == RULES
    status, headers, _ = send_preflight(ORIGIN, "PUT", "x-amz-date, x-amz-meta-a")
    assert status == 200 and {name: value for name, value in headers.items() if name.startswith("Access-")} == {
        "Access-Control-Allow-Origin": ORIGIN, "Access-Control-Allow-Credentials": "true",
        "Access-Control-Allow-Methods": "GET, PUT", "Access-Control-Allow-Headers": "x-amz-date, x-amz-meta-a",
        "Access-Control-Expose-Headers": "ETag", "Access-Control-Max-Age": "60"}
    for arguments in [(ORIGIN, "DELETE"), (ORIGIN, "PUT", "content-type"), (ORIGIN + ".test", "PUT")]:
        status, headers, _ = send_preflight(*arguments)
        assert status == 403 and "Access-Control-Allow-Origin" not in headers

    status, headers, _ = send_unsigned(endpoint, "GET", f"/{bucket}/a", {"Origin": "https://other.test"})
    assert (status, headers["Access-Control-Allow-Origin"]) == (403, "*")
    assert "Access-Control-Allow-Credentials" not in headers
    assert send_unsigned(endpoint, "GET", f"/{bucket}/a", {})[1]["Vary"] == "Origin"
    s3.delete_bucket_cors(Bucket=bucket)
    assert send_preflight(ORIGIN, "GET")[0] == 403
    with expect_error("NoSuchCORSConfiguration"):
        s3.get_bucket_cors(Bucket=bucket)


@pytest.mark.parametrize("change, code", [
    ({"AllowedMethods": ["PATCH"]}, "InvalidRequest"),
    ({"AllowedOrigins": ["*.*"]}, "InvalidRequest"),
    ({"AllowedOrigins": []}, "MalformedXML"),
    ({"ExposeHeaders": ["a\nSet-Cookie: b"]}, "InvalidArgument"),
])
def test_invalid_cors_rule_is_refused(s3, bucket, change, code):
    with expect_error(code):
        s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [{**RULES[0], **change}]})


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
@pytest.mark.parametrize("size", [0, 3 * MIB])
def test_form_stores_its_file_and_fields(endpoint, s3, bucket, signature_version, size):
    signer = boto3.Session(endpoint.access_key, endpoint.secret_key).client(
        "s3", REGION, endpoint_url=endpoint.url, config=Config(signature_version=signature_version))
    fields = {"Content-Type": "video/mp4", "x-amz-meta-title": "a b", "success_action_status": "201"}
    conditions = [{name: value} for name, value in fields.items()] + [["content-length-range", size, size]]
    form = signer.generate_presigned_post(bucket, "uploads/${filename}", fields, conditions)["fields"]
    status, headers, body = post_form(endpoint, bucket, form, generate_bytes(size), "directory/é <1>.mp4")
    assert status == 201 and "<Key>uploads/é &lt;1&gt;.mp4</Key>".encode() in body
    assert headers["Location"] == f"{endpoint.url}/{bucket}/" + quote("uploads/é <1>.mp4")
    stored = s3.get_object(Bucket=bucket, Key="uploads/é <1>.mp4")
    assert (stored["ContentType"], stored["Metadata"]) == ("video/mp4", {"title": "a b"})
    assert (stored["Body"].read(), stored["ETag"]) == (generate_bytes(size), headers["ETag"])


def test_form_redirects_after_success(endpoint, s3, bucket):
    fields = {"success_action_redirect": f"{ORIGIN}/done?a=1#top"}
    form = s3.generate_presigned_post(bucket, "a&b", fields, [dict(fields)])["fields"]
    status, headers, _ = post_form(endpoint, bucket, form)
    assert (status, headers["Location"]) == (
        303, f"{ORIGIN}/done?a=1&bucket={bucket}&key=a%26b&etag={quote(headers['ETag'])}#top")


def test_form_outside_its_policy_stores_nothing(endpoint, s3, bucket):
    other_bucket = f"{bucket}-other"
    s3.create_bucket(Bucket=other_bucket)
    conditions = [["starts-with", "$Content-Type", "video/"], ["starts-with", "$acl", ""],
                  ["starts-with", "$x-amz-copy-source", ""], ["content-length-range", 2, 2 * MIB]]
    form = s3.generate_presigned_post(bucket, "uploads/${filename}", None, conditions)["fields"]
    form["Content-Type"] = "video/mp4"
    wider_policy = base64.b64encode(base64.b64decode(form["policy"]).replace(b"uploads/", b"")).decode()
    for (_, _, body), code in [
        (post_form(endpoint, bucket, {**form, "key": "other"}), "AccessDenied"),
        (post_form(endpoint, bucket, {**form, "key": "other", "policy": wider_policy}), "SignatureDoesNotMatch"),
        (post_form(endpoint, bucket, {**form, "KEY": "other"}), "InvalidArgument"),
        (post_form(endpoint, bucket, {**form, "x-amz-meta-a": "b"}), "AccessDenied"),
        (post_form(endpoint, bucket, {**form, "Content-Type": "video/mp4, text/html"}), "AccessDenied"),
        (post_form(endpoint, bucket, {**form, "Content-Type": "video/mp4\r\nSet-Cookie: a"}), "InvalidArgument"),
        (post_form(endpoint, bucket, {**form, "acl": "public-read"}), "NotImplemented"),
        (post_form(endpoint, bucket, {**form, "x-amz-copy-source": f"{bucket}/a"}), "NotImplemented"),
        (post_form(endpoint, bucket, {**form, "x-amz-checksum-crc32": "AAAAAA=="}), "BadDigest"),
        (post_form(endpoint, bucket, form, b"a"), "EntityTooSmall"),
        (post_form(endpoint, bucket, form, bytes(2 * MIB + 1)), "EntityTooLarge"),
        (post_form(endpoint, bucket, {"key": "uploads/a"}), "AccessDenied"),
        (post_form(endpoint, bucket, s3.generate_presigned_post(bucket, "a", ExpiresIn=-1)["fields"]), "AccessDenied"),
        (post_form(endpoint, other_bucket, form), "AccessDenied"),
        (post_form(endpoint, other_bucket, {**form, "bucket": bucket}), "AccessDenied"),
    ]:
        assert f"<Code>{code}</Code>".encode() in body
    assert [s3.list_objects_v2(Bucket=name)["KeyCount"] for name in (bucket, other_bucket)] == [0, 0]
    assert post_form(endpoint, bucket, form)[0] == 204


def test_form_reaches_no_more_than_its_key(s3_cluster, bucket):
    writer, reader = add_key(s3_cluster, "--bucket", f"{bucket}/team/"), add_key(s3_cluster, "--read-only")
    with run_gateway(s3_cluster) as (gateway, _):
        for key, object_key, expected in [(writer, "team/a", 204), (writer, "other", 403), (reader, "team/a", 403)]:
            form = Endpoint(gateway.url, *key).create_client().generate_presigned_post(bucket, object_key)["fields"]
            assert post_form(gateway, bucket, form)[0] == expected


PAGE = """<!DOCTYPE html><meta charset="utf-8">
<video muted crossorigin preload="metadata"></video><script type="module">
const settings = %s, result = {}, video = document.querySelector("video");
const waitForEvent = name => new Promise((resolve, reject) => {
  video.addEventListener(name, resolve);
  video.onerror = () => reject(video.error.message);
});
try {
  const clip = await (await fetch("/clip")).blob(), form = new FormData();
  for (const [name, value] of Object.entries(settings.form.fields)) form.append(name, value);
  form.append("file", clip, "é.webm");
  const upload = await fetch(settings.form.url, {method: "POST", body: form});
  result.formStatus = upload.status;
  result.putEtag = (await fetch(settings.putUrl, {method: "PUT", body: "data"})).headers.get("ETag");
  result.deleteIsBlocked = await fetch(settings.deleteUrl, {method: "DELETE"}).then(() => false, () => true);
  video.src = upload.headers.get("Location");
  await waitForEvent("loadedmetadata");
  video.currentTime = video.duration - 0.5;
  await Promise.all([waitForEvent("ended"), video.play()]);
  result.endTime = Math.round(video.currentTime);
} catch (error) {
  result.error = String(error);
}
await fetch("/result", {method: "POST", body: JSON.stringify(result)});
</script>"""


@contextlib.contextmanager
def serve_site(files, results):
    """Serves `files` by path, puts the JSON of each POST into the queue `results`, and yields the origin."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if self.path in files else 404)
            self.end_headers()
            self.wfile.write(files.get(self.path, b""))

        def do_POST(self):
            results.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.do_GET()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@contextlib.contextmanager
def run_chromium(url, profile_directory):
    command = ["chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
               "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
               "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", f"--user-data-dir={profile_directory}",
               *(["--no-sandbox"] if os.geteuid() == 0 else []), url]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.cores(2)
def test_chromium_uploads_a_clip_and_plays_its_end(s3_cluster, bucket, tmp_path):
    clip_path, log_path, files, results = tmp_path / "clip.webm", tmp_path / "access.log", {}, queue.Queue()
    source = "testsrc=d=30:s=320x240:r=5,noise=alls=60"  # Too large for the browser to load in one request.
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", source, "-c:v", "libvpx",
                    "-deadline", "realtime", "-g", "1", "-b:v", "5M", clip_path], check=True)
    files["/clip"] = clip_path.read_bytes()
    with run_gateway(s3_cluster, "--access-log", log_path) as (gateway, _), serve_site(files, results) as origin:
        s3, name = gateway.create_client(), {"Bucket": bucket, "Key": "note"}
        s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "clips/*"))
        s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [{
            "AllowedOrigins": [origin], "AllowedMethods": ["GET", "PUT", "POST"], "AllowedHeaders": ["*"],
            "ExposeHeaders": ["ETag", "Location"]}]})
        settings = {"form": s3.generate_presigned_post(bucket, "clips/${filename}"),
                    "putUrl": s3.generate_presigned_url("put_object", name),
                    "deleteUrl": s3.generate_presigned_url("delete_object", name)}
        files["/"] = (PAGE % json.dumps(settings)).encode()
        with run_chromium(origin, tmp_path / "profile"):
            result = results.get(timeout=TIMEOUT_S)
        assert result.pop("error", None) is None
        assert result == {"formStatus": 204, "putEtag": s3.head_object(**name)["ETag"], "deleteIsBlocked": True,
                          "endTime": 30}
        assert s3.get_object(Bucket=bucket, Key="clips/é.webm")["Body"].read() == files["/clip"]
    lines = map(json.loads, log_path.read_text().splitlines())
    assert any(line["status"] == 206 and line["response_bytes"] < len(files["/clip"]) / 2 for line in lines)
