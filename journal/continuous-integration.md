# Keeping the checks within their time limit

## Problem

`.ci/run` must finish in 90 minutes on 2 cores, and should take under 20 on 32. Each stage had only run by itself.

## What each stage costs

Sums of the wall time of each file or test, on a 32-core machine with a load average between 20 and 60, so they overstate.

| Stage | Seconds | Longest piece |
|---|---|---|
| clang-tidy, 263 files | 3,738 | Over 50 s for three command files; CLI11 is header-only |
| Build with ASan, 283 steps | 2,483 | The same files |
| Build with TSan, 283 steps | 1,560 | |
| GoogleTest programs: release, TSan | 63, 382 | Under ASan `gateway_test` alone takes 47 s |
| pytest, without the S3, deployment and clone tests | 530 | 32 s |
| Simulator, in CPU seconds | 87 | |
| Model, in CPU seconds | about 220 | |

On 2 cores clang-tidy alone would take about 30 minutes, next to a release build of about the same cost. Like the sanitizer stages,
it is therefore skipped with fewer than 8 jobs. Checking each module as one translation unit would save the repeated parsing of
headers; it was not tried, because files of one module reuse names in anonymous namespaces.

## What repeating the tests found

`test_corrupted_payloads_are_never_returned_and_are_repaired` timed out in 4 of 5 runs. The cause was in the store. Damage starts a
scrub pass, which reads the index. A follower learns of a group's last commit only seconds later, so that entry was still in the
log tail, the pass missed it, and no read reached it because the primary serves the payloads. It stayed damaged for 10 minutes.

- Repeating the pass after a fixed 3 s: 2 of 6 runs still failed, since the commit notice itself is delayed by at least 3 s.
- Repeating it when the tails of that moment are applied: 8 of 8 runs passed. Chosen.

Real clusters under TSan (benchmarks with faults, power loss, S3 with TLS) and under ASan (a fault campaign, S3 with TLS) gave no
report.

## Building the last release

The tests of an upgrade need the program of 0244dab, and CI skipped them as long as it had to be supplied. Committing that program would add
megabytes to every clone, and tie the tests to one architecture. So the cluster stage extracts the commit from the history and builds it, through
the same ccache. That is one more release build without tests, and keeps RocksDB among the packages of the tests. A source tree without the history still
skips those tests, except in CI.

## A fresh system

In a new minimal Debian 12 root, `scripts/test` as the only command passed on 2 cores in 44 minutes (release 0.1.0). `scripts/demo` passed the same way on
16 cores with disk format 2.
