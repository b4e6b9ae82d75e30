# Whole seconds made rclone omit a key

**Found by** an independent model tester who followed public reports about S3 clients.

**Symptom.** A key was deleted and written again within one second. `rclone copy --s3-version-at` for a later time restored nothing, and exited with 0.

**Cause.** rclone orders versions and markers by `LastModified`, which had the fraction `.000`.

**Fix.** ListObjectVersions gives milliseconds. Other listings keep whole seconds, since clients compare those with `Last-Modified`. The time in the condition of a delete may have a fraction, which is ignored. It costs nothing.

**Test.** `test_version_times.py`, which fails without the fix.
