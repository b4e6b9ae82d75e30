# If-Range continued a download in another version

**Found by** a model's review of the conditions on dates. With the date of a version that was replaced in the same second, a ranged GET
gave 206 and the bytes of the replacement.

**Cause.** The gateway took an equal date for a strong validator.

**Fix.** A date never matches, as RFC 9110 requires of a server that cannot rule out two versions in one second.

**Cost.** A client that resumes by date instead of ETag gets the whole object.

**Test.** `tests/s3/test_if_range.py`.
