# A test of the salvage derived a payload from a time that was lost

**Found by** continuous integration under the thread sanitizer, and with other seeds in the release build.

**Cause.** The test's oracle generates each payload from its record's time. A survivor whose record is lost gets one with term 0 and no time, so the oracle expected other bytes. Whether garbage collection has made a survivor depends on timing.

**Fix.** For exactly those records the test compares the checksum. With that, 28 further seeds pass, so no other record had differed.

**Limit.** The salvage computes that checksum from the bytes that it finds, so neither it nor the test shows that they are the writer's. The test could record the payloads of each key instead.
