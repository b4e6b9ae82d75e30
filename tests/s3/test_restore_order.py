"""`quarantine restore` keeps the order of writes across a lost enabling of versioning and a re-created bucket."""

from cluster.status_codes import CONDITION_FAILED
from s3.recovery import enable_versioning, lose_writes, read_object, replace_gateway, return_disk, run_restore


def test_put_after_a_lost_enabling_stays_current(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    keys = ("overwritten", "deleted")
    with replace_gateway(cluster) as s3:
        s3.create_bucket(Bucket="clips")
        with lose_writes(cluster):
            enable_versioning(s3, "clips")
            s3.put_object(Bucket="clips", Key="overwritten", Body=b"lost")
            s3.delete_object(Bucket="clips", Key="deleted")
    with replace_gateway(cluster) as s3:
        for key in keys:
            assert "VersionId" not in s3.put_object(Bucket="clips", Key=key, Body=b"later")
        return_disk(cluster, 2)
        for options in ([], ["--create"]):
            assert run_restore(cluster, "--all", *options)[0] == CONDITION_FAILED
            assert [read_object(s3, "clips", key) for key in keys] == [b"later"] * len(keys)


def test_delete_in_a_predecessor_does_not_follow_the_restored_put(start_cluster):
    """The random IDs of each pair of buckets are in either order."""
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    buckets = [f"export-{index}" for index in range(10)]
    with replace_gateway(cluster) as s3:
        for bucket in buckets:
            s3.create_bucket(Bucket=bucket)
            s3.put_object(Bucket=bucket, Key="table", Body=b"old")
        with lose_writes(cluster):
            for bucket in buckets:
                s3.delete_object(Bucket=bucket, Key="table")
                s3.delete_bucket(Bucket=bucket)
                s3.create_bucket(Bucket=bucket)
                s3.put_object(Bucket=bucket, Key="table", Body=b"new")
        return_disk(cluster, 2)
        run_restore(cluster, "--all", "--overwrite")
    with replace_gateway(cluster) as s3:
        assert [read_object(s3, bucket, "table") for bucket in buckets] == [b"new"] * len(buckets)
