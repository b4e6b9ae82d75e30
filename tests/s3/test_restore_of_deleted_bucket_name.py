"""P27: `quarantine restore` undoes no DeleteBucket that followed the fork, whichever bucket had the name then."""

from cluster.harness import wait_until
from cluster.status_codes import CONDITION_FAILED, OK
from s3.endpoint import get_outcome
from s3.recovery import list_s3_names, lose_writes, read_object, replace_gateway, return_disk, run_restore


def test_lost_bucket_stays_absent_after_the_deletion_of_its_successor(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    with replace_gateway(cluster) as s3:
        with lose_writes(cluster):
            for bucket in ("deleted", "absent"):
                s3.create_bucket(Bucket=bucket)
                s3.put_object(Bucket=bucket, Key="key", Body=b"lost")
        wait_until(lambda: get_outcome(s3.head_bucket, Bucket="deleted") == "404", "the bucket is absent")
        s3.create_bucket(Bucket="deleted")
        s3.delete_bucket(Bucket="deleted")
        return_disk(cluster, 2)

        exit_code, versions = run_restore(cluster, "--all")
        assert (exit_code, list_s3_names(versions, "conflict")) == (CONDITION_FAILED, {"s3://deleted/key"})
        assert read_object(s3, "deleted", "key") == "NoSuchBucket"
        assert read_object(s3, "absent", "key") == b"lost"
        assert run_restore(cluster, "--prefix", "s3://deleted", "--create")[0] == OK
        assert read_object(s3, "deleted", "key") == b"lost"
