# After a salvage, a get by ID denied an unproven S3 version

**Found by** the model that wrote [the unresolved keys](salvage-serves-older-values.md), by reading. Reproduced on real processes.

**Symptom.** Two disks were destroyed, and the third lost its index and the proof of a put's commit. A get of that version gave `NoSuchVersion`, although the quarantine held its bytes.

**Cause.** Of the gateways' records, only an object's own key became unresolved. A version has a routed key of its own, which a get by ID reads directly.

**Fix.** The keys of versions become unresolved too. Gateways already refuse to read a version without metadata, and let no older version expire behind it.

- `quarantine restore` takes such a record for a free ID, so the version keeps its ID and its rank.
- A write first removes the unresolved record of the object's key. If it then failed, or restored only an older version, the key read as absent. While the newest version is unresolved, the record now becomes a pointer to it.

Rejected: refusing, in the gateway, each absent ID that is older than the group's lineage. It cannot tell an unproven version from one that was deleted or destroyed, so those would give status 500 for ever.

**Cost.** One record for each unproven version, which ListObjectVersions shows as empty until it is restored or deleted. One listing of a group when a write replaces an unresolved record or a placeholder.

**Test.** `tests/s3/test_unproven_version.py`.
