# `trust-disks` could not release a group whose voters all ran

**Found by** a simulator seed. It has not been shown on real processes.

**Symptom.** One voter had the newest log but a damaged index, and the best of the two others had a damaged entry. The group waited for `trust-disks`, which refused it for ever.

**Cause.** The command leaves out a group whose best log has a damaged entry, since an absent voter may hold that entry. Here none was absent.

**Fix.** Without an absent voter that log is the source, and peering judges its entry as after any damage. **Cost:** that key may be unreadable until it is restored from the damaged copy's quarantine or with `restore-previous`.

**Test.** `GroupReleaseTest.ReleasesADamagedLogIfNoVoterIsAbsent`.
