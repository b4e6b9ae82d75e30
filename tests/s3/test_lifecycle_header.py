"""A get of lifecycle rules returns the header of their put, for which Terraform waits."""

from s3.endpoint import Endpoint, expect_error

HEADER_NAME = "x-amz-transition-default-minimum-object-size"
RULES = [{"ID": "previews", "Status": "Enabled", "Filter": {"Prefix": "previews/"}, "Expiration": {"Days": 30}}]


def put_rules(endpoint, header_value):
    s3 = endpoint.create_client()
    if header_value:
        s3.meta.events.register(
            "before-sign.s3", lambda request, **_: request.headers.add_header(HEADER_NAME, header_value)
        )
    return s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": RULES})


def test_minimum_object_size_is_returned(start_cluster):
    endpoint = Endpoint.from_cluster(start_cluster(nodes=3, groups=1, s3=True))
    s3 = endpoint.create_client()
    s3.create_bucket(Bucket="clips")
    for value in ("all_storage_classes_128K", "varies_by_storage_class", None):
        responses = [put_rules(endpoint, value), s3.get_bucket_lifecycle_configuration(Bucket="clips")]
        assert responses[1]["Rules"] == RULES
        for response in responses:
            assert response["ResponseMetadata"]["HTTPHeaders"][HEADER_NAME] == (value or "all_storage_classes_128K")
    with expect_error("InvalidArgument"):
        put_rules(endpoint, "unknown")
