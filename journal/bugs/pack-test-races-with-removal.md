# A test of packs raced with the removal of a blob

**Found by** continuous integration. `PackTest.BlobThatWasDeletedWhileItsPackWasUnreadableBecomesUnused` failed there once, and in 60 of 400 runs on a loaded machine.

**Cause.** The test deletes a blob while its pack is unreadable, and expects the next start to list the blob as unused. That needs the store to have
forgotten the release. The test waited for three changes of the index directory, but the removal runs on another thread, and one checkpoint alone changes
several files. A start that still knows the release removes the blob instead, which is right: in all 28 failures that were inspected, the blob was gone.

**Fix.** The product is unchanged, and so is the assertion. The test now waits until two later removals have started in turn, which proves that the first has been
forgotten, and then for four new manifests. It passed 1,500 runs under the same load, as did the other test that shared the wait.
