"""Two S3 keys whose native keys have one XXH3 remain different keys."""

import itertools

from s3.endpoint import get_outcome, start_upload

XXH3_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248e"
    "e03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
)


def make_keys_with_equal_hash(bucket):
    """Two stripes with equal upper factors in one lane can exchange a bit of their lower factors."""
    key_offset = len(f".s3/o/{bucket}/0123456789abcdef/")
    for first, second in itertools.combinations(range(2, 14), 2):
        difference = bytes(XXH3_SECRET[8 * first + byte] ^ XXH3_SECRET[8 * second + byte] for byte in range(8))
        if max(difference[4:]) < 0x80:
            break
    text = bytearray(b"x" * (key_offset + 960))
    for byte in range(4, 8):
        character = next(value for value in range(0x21, 0x7F) if 0x20 < value ^ difference[byte] < 0x7F)
        text[64 * first + byte], text[64 * second + byte] = character, character ^ difference[byte]
    for byte in range(4):
        text[64 * first + byte], text[64 * second + byte] = b"@_"
    key = text[key_offset:].decode()
    byte, bit = next((byte, bit) for byte in range(4) for bit in range(5) if not difference[byte] >> bit & 1)
    for stripe in (first, second):
        text[64 * stripe + byte] ^= 1 << bit
    return key, text[key_offset:].decode()


def test_completion_is_repeatable_only_for_its_own_key(s3, bucket):
    key, other_key = make_keys_with_equal_hash(bucket)
    _, completion = start_upload(s3, bucket, key, [b"part"])
    etag = s3.complete_multipart_upload(**completion)["ETag"]
    assert s3.complete_multipart_upload(**completion)["ETag"] == etag
    assert get_outcome(s3.complete_multipart_upload, **{**completion, "Key": other_key}) == "NoSuchUpload"
