"""The lines of `kaskade changes` without `--json` name no bucket ID, so their order must give each name's state."""

KEYS = [f"clip-{index}" for index in range(40)]


def test_last_line_of_each_name_is_its_state(s3_cluster, s3, bucket, tmp_path):
    last_kinds = {}

    def put_objects_and_read_changes(keys):
        for key in keys:
            s3.put_object(Bucket=bucket, Key=key, Body=b"value")
        output = s3_cluster.run("changes", f"s3://{bucket}", "--cursor", tmp_path / "cursor").stdout.decode()
        last_kinds.update((url.rsplit("/", 1)[1], kind) for kind, url in map(str.split, output.splitlines()))

    put_objects_and_read_changes(KEYS)
    for key in KEYS:
        s3.delete_object(Bucket=bucket, Key=key)
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    put_objects_and_read_changes(KEYS[10:])
    assert last_kinds == {key: "put" if key in KEYS[10:] else "delete" for key in KEYS}
