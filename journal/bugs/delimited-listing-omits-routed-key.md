# A delimited listing omitted a routed key

**Found by** an independent model tester of the clients and connectors.

**Symptom.** With the routed names `clip` and `clip/part`, and a hash that starts with `/`, `ListDelimited` returned one entry.

**Cause.** No delimiter matches in the hash, but nodes, index servers and `start_after` skipped all keys that start with the bytes of a common prefix.

**Fix.** Such keys can lie anywhere among those of the common prefix, so no seek finds them, and entries no longer sort like their keys, which every merge and cursor assumes.
The client therefore lists routed keys without the delimiter, and finds the entries itself (`routed_listing.h`). That also works with servers of 0.3.0.
S3's routed keys keep the seek, since a zero byte precedes each of their hashes.

**Cost.** The listing reads every key under the page's common prefixes. For 100 prefixes with 10 keys each it took 0.7 to 0.8 ms against 0.6 to 0.9 ms, and with 1,000 keys each 52 ms against 0.8 ms. Plain keys and S3 are unchanged.

**Tests.** `RoutedListingTest`, `ListTest.RoutedKeyWhoseHashStartsWithTheDelimiterIsAnEntryOfItsOwn`.
