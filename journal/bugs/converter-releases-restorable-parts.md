# The converter released the parts of an object that could still be restored

**Found by** an independent model tester of backup, restore and upgrade. The first case was suspected in `../upload-check.md`.

**Symptom.** A multipart object of 0.2.0 lost its parts in three cases: shortly after `restore-previous` had restored it; while it was retained from before `finish-upgrade`; and while it was quarantined, once a client had written its key again.

**Cause.** The converter took any later version of the key for a replacement. But that version may have lost its payload, or may follow a `declare-lost`. The collector's own check for retained values lists only
those of cluster version 3, and `restore-previous` deletes only a garbage record that the value names.

**Fix** (`ended_upload_converter.cc`). The converter writes no garbage record while a value is retained for the key's version, with or without the mark. It repeats the upload in each pass, so it converts a restored object, and releases the parts of a discarded one.
A later version proves a replacement only if it has the term of the version that the completion replaced.

Teaching the collector and `restore-previous` about unconverted objects was rejected: the restored object would stay unconverted, and its parts would leak.

**Cost.** Two listings of one group and a read for each replaced upload. The conversion, and so PutBucketVersioning, waits until such a key is restored, overwritten or deleted; the gateway logs the key.
After a loss, the parts of more replaced objects stay until their bucket is deleted. If the converter of 0.3.0 has already written a garbage record for a retained object, `restore-previous` deletes it, and names it in the restored object (`test_restore_previous_after_earlier_conversion.py`).

**Tests.** `RetainedObjectConversionTest` and `ConversionTest.PartsOfALostObjectStayIfItsKeyIsWrittenAgain`.
