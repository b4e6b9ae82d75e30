# A test of the salvage derived a payload from a time that was lost

**Found by** continuous integration under the thread sanitizer, and with other seeds in the release build.

**Cause.** The test's oracle generates each payload from its record's time. A survivor whose record is lost gets one with term 0 and no time, so the oracle expected other bytes. Whether garbage collection has made a survivor depends on timing.

**Failed attempt.** For those records the test compared only the checksum. The salvage computed that from the bytes that it found, so the check could not fail, and hid [a wrong answer](salvage-serves-damaged-survivor.md).

**Fix.** The workload records its puts by group, key and index, and the test compares every byte.
