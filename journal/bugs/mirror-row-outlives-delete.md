# The mirror took a deleted object for copied

**Found by** the consumers' campaign.

**Symptom.** The mirror was killed while it deleted objects, and a restore of the source brought them back. The target lacked them for ever, and the mirror named none.

**Cause.** A row was deleted only after the target's object, and committed with its batch. After a crash it still said that the target held its version, so the scan after the loss confirmed it.

**Fix.** The row's ETag becomes null, in a commit, before the delete. That already meant that the target may lack the version.

**Cost.** One SQLite commit for each deleted object, as for each copied one. It was not timed.

**Test.** `test_object_is_copied_again_if_the_source_loses_its_interrupted_delete`.
