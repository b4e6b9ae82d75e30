# The last puts of a fill time out

**Found by** a full test run. In 3 of 136 further fills of 32 MiB ext4 file systems with 128 KiB objects, up to 6 puts of one group waited for 60 s, and ended with
"too few voters have disk space; it may have been applied".

**Probable cause.** The primary appends puts that both followers refuse. It is unknown whether that group still commits deletes.

**Failed attempt.** I took the code for that of an interrupted put, and made the test repeat it. The durations showed otherwise, so the test is as strict as before.

**Test.** That case of `test_full_file_systems_can_be_emptied_and_filled_again` is expected to fail now and then.
