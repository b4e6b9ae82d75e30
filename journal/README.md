# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. A file describes its own
time, so a later one may replace its design; [docs/](../docs) describes the present. [bugs/](bugs) has one file for each
bug, named after its symptom. [patches/](patches) has code that is not in the product; the entry that rejected it names each patch.

## Replication and failover

- [Peering: where the serial steps come from, and why each can go](peering.md)
- [Replacing a primary without the monitors](takeover.md)
- [When a takeover starts](takeover-trigger.md)
- [Takeovers on noisy hosts](noisy-hosts.md)
- [Making a false takeover cheap for the map](false-takeovers.md)
- [The seven remaining stalls](remaining-stalls.md)
- [The range of ballots](ballot-range.md)
- [One rule for modification times](group-clock.md)
- [Two copies at the acknowledgement](acknowledgement.md)
- [Reads: pairs, confirmations and leases](reads.md)
- [Duplicate detection: timestamps instead of a commit index](duplicates.md)
- [Batch entries and routed keys](batch-entries.md)
- [A small first append](first-append.md)
- [Client latency while groups move](membership-changes.md)
- [A metadata-only third voter](third-voter.md)
- [A stand-in that votes before it has the records](log-only-voter.md)
- [The fork of a group in a node](split-in-the-node.md)
- [The fork of a group in the disk store](store-fork.md)
- [Who reads what before a past member is released](release-verification.md)
- [A damaged payload in a log tail](damaged-tail.md)
- [The baseline](baseline.md)
- [What the fixes of lost data cost](cost-of-loss-fixes.md)
- [The stall: what is in it, and what was taken out](stall.md)
- [Stalls before takeovers](stalls-before-takeovers.md)

## Failure detection

- [The failure detector: a short timeout without false verdicts](failure-detector.md)
- [Crash detection: from SIGKILL to the map](crash-detection.md)
- [Down marks off the critical path](down-marks.md)
- [Why one killed node stalled longer than a rack](descriptor-table.md)
- [Packet loss](packet-loss.md)
- [Status right after a failover](status-after-failover.md)

## The map and its history

- [One map history, certified by witnesses](map-witnesses.md)
- [The witness file, and witnesses in the simulator](witness-file.md)
- [Quarantine, and a salvage that needs proof](quarantine.md)
- [Restoring S3 objects from a quarantine](s3-restore.md)
- [One cluster version](cluster-version.md)
- [An independent check of the upgrade and of a newcomer's path](upgrade-check.md)
- [Ending live operation beside release 0244dab](dropping-an-old-release.md)
- [Tests of restores, before and after the witnesses](restore-tests.md)
- [The return after a site-wide power cut](site-restart.md)
- [Committing the map: compare-and-swap, no lease](map-commit.md)
- [Publishing an epoch to 1,000 nodes](map-publication.md)
- [2,400 nodes on one machine: relays, beacons and starts](map-relays.md)
- [The map in pages](map-pages.md)
- [Placement: a stored table and one incremental balancer](placement.md)
- [Balancing bytes, and hosts as failure domains](balancing-bytes.md)
- [An independent check of the balancer, hosts, map relays and probation](placement-check.md)
- [Splits outside the node: the map of leaves, clients and consumers](split-routing.md)
- [When groups split by themselves](split-policy.md)
- [Splits under faults on real processes](split-campaigns.md)
- [Copysets: fewer peers for each node](copysets.md)
- [Choosing primaries](primary-policy.md)
- [Repeated rules in the control plane](control-plane-structure.md)
- [etcd's memory in a large cluster](etcd-memory.md)
- [Checking a node's address before it joins](address-check.md)
- [Answers that an operator acts on](operator-answers.md)
- [Restoring etcd together with the monitors' backups](held-groups.md)
- [A lost term meets the restored history](lost-terms.md)
- [Surviving the loss of etcd](map-rebuild.md)

## Old and damaged disks

- [A disk that goes back in time](rollback.md)
- [A disk that returns after a start on an empty directory](former-stores.md)
- [A store that keeps its ID but has lost history](lost-history.md)
- [Releasing the groups that wait for an absent voter](releasing-groups.md)
- [A failed start voids the proofs of an intact disk](proof-after-failed-start.md)
- [Three ways to drop a last copy](last-copy.md)
- [A restart after a failed sync](failed-sync.md)
- [Damage to the index and the journal](index-damage.md)
- [Read errors, damaged inodes and absent files](read-errors.md)
- [The pace of the scrub](scrub-pace.md)

## Recovery

- [Catch-up: pull the compacted log](catch-up.md)
- [Refilling an empty node in one pass](refill.md)
- [Recovery beside clients: pacing, and the reads that were slow](recovery-pacing.md)
- [The order in which a rebuild requests payloads](rebuild-order.md)
- [Bulk transfers: large objects and refilling a node](bulk-transfers.md)

## The store

- [The store's journal: what is written, and how damage is told from a crash](store-journal.md)
- [The journal on a real disk: reused segments, and no `O_DIRECT`](segment-reuse.md)
- [The store's index and caches](store-index.md)
- [The index: from RocksDB to sorted runs](store-sorted-runs.md)
- [Garbage collection and full disks](store-garbage-collection.md)
- [Credits, and a reserve that another program cannot take at once](space-credits.md)
- [Packed blobs](packed-blobs.md)
- [A model of the device](device-model.md)
- [The layout of cold payloads](cold-layout.md)
- [A start, and the flushes of a medium put](cold-paths.md)
- [Running out of inodes](inodes.md)
- [Sync latency at low load](sync-latency.md)
- [Prefetching the state of a message batch](prefetching.md)

## The client and transfers

- [Client: hedging, retries and truthful outcomes](client-hedging.md)
- [Client: one admission policy, with leases and lanes](admission.md)
- [Overload: queue in the client, newest first](overload.md)
- [Batching: when a busy client sends](batching.md)
- [The client's budgets in bytes](byte-budgets.md)
- [A client without CPU time sheds load](load-shedding.md)
- [Client: one load controller](one-load-controller.md)
- [Transfers: a window for each node](transfer-scheduler.md)
- [Hot keys that are also written](hot-keys.md)
- [Large objects: the client streams to the voters](large-objects.md)
- [Client: large transfers and the cost of each interface](client-transfers.md)
- [Uploads: each byte leaves the client once](upload-forwarding.md)
- [Transfers that outlive restarts and avoid silent nodes](surviving-uploads.md)
- [Leases of blobs](blob-leases.md)
- [Short queues in a slow link](short-queues.md)
- [Listings in bounded steps](listing-steps.md)
- [What a listing costs other requests](listing-cost.md)
- [Index servers](index-servers.md)
- [The backlog of listings after an outage](listing-backlog.md)
- [The run time of a command](command-line.md)

## Network and processes

- [Transport](transport.md)
- [Validation of messages](message-validation.md)
- [The cause of a failed connection](connection-errors.md)
- [A node's budget for its clients](node-budget.md)
- [Latency at low load: busy polling](busy-polling.md)
- [CPU for each small operation](cpu-per-operation.md)
- [The footprint of a node process](process-footprint.md)
- [1,000 nodes on one machine: the cost of a wake-up](wake-ups.md)
- [CPU for a request when nothing batches](unbatched-cpu.md)
- [The package under systemd](systemd.md)

## S3

- [Keys limited to buckets and prefixes](s3-access-keys.md)
- [The gateway's role, and the rotation of keys](gateway-role.md)
- [Multipart uploads on batch entries](s3-batch-uploads.md)
- [Form uploads and CORS](s3-browsers.md)
- [No group gates a bucket](s3-bucket-copies.md)
- [The bucket is off the write path](s3-bucket-fence.md)
- [S3 buckets without locks](s3-buckets.md)
- [A linearizable cache in the gateway](s3-cache.md)
- [Gateway: cancellation, one timeout, and slots for waiting requests](s3-cancellation.md)
- [What the gateway accepts](s3-compatibility.md)
- [A completion that takes effect once](s3-completion.md)
- [The change feed: polls that name a token](change-feed.md)
- [An independent check of listings, usage and changes](listing-check.md)
- [Delayed cursors, and lifecycle rules on them](delayed-cursors.md)
- [Fair queueing by access key](s3-fair-queue.md)
- [Garbage records in place of a sweep](s3-garbage-records.md)
- [The gateway's memory budget](s3-memory.md)
- [Why a gateway turned a lag of 12 ms into 528](gateway-heap.md)
- [Multipart uploads on compare-and-swap](s3-multipart.md)
- [What operators see of nodes and of each other](node-observability.md)
- [Readiness, the access log and `locate`](s3-operation.md)
- [S3 against the peers at every size](s3-peak.md)
- [Public reads](s3-public-reads.md)
- [The order of overlapping puts](s3-put-order.md)
- [A deterministic simulator for the S3 gateway](s3-simulator.md)
- [The gateway's CPU time](s3-speed.md)
- [The sweeper: proof, time and full disks](s3-sweeper.md)
- [S3 throughput for clips](s3-throughput.md)
- [Connections that a gateway's threads share](shared-connections.md)
- [Converting the uploads of earlier releases](s3-upload-conversion.md)
- [Versioning](s3-versioning.md)

## Testing and measurement

- [Earlier figures](earlier-figures.md)
- [A gate of 15 minutes](continuous-integration.md)
- [The simulator's design](simulator.md)
- [350,000 new seeds on commit fda548c](simulator-seeds-of-fda548c.md)
- [Making the Spin model small enough for CI](model-checking.md)
- [Checking linearizability on hot keys](history-checker.md)
- [The promise check](promise-check.md)
- [A check of the last changes to purges, discards and the feed](late-changes-check.md)
- [The promise checks up to release 0.2.0](earlier-promise-checks.md)
- [The reproductions of earlier releases, run again](earlier-reproductions.md)
- [An independent check of witnesses and quarantine](history-check.md)
- [An independent check of uploads, the bucket fence and lifecycle rules](upload-check.md)
- [An independent check of log-only voters, sorted segments and credits](full-node-check.md)
- [An independent check of the cache, versioning and shared MD5 lanes](gateway-check.md)
- [The fault campaign on real processes](fault-campaign.md)
- [Measuring stalls](measuring-stalls.md)
- [Probes, controls and slow links](probes.md)
- [Separate machines: what broke](scale.md)
- [Where the time goes at full size](where-time-goes.md)
- [The main job on 1,200 nodes, against release 0.3.0](full-size-runs.md)
- [What the fixes of the `bug-` files cost in speed](cost-of-correctness-fixes.md)
- [Final measurements: beside release 0.2.0 and other systems](final-measurements.md)
