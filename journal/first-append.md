# A small first append

## Problem

Map to write for a silent node misses its 30 ms in some runs. [copysets.md](copysets.md) guessed why: the successor sends the held writes of three groups,
about 300 KB, over one connection, so that the last group misses the follower's first sync.

## Option

A term's first append carries at most 8 KiB, and the rest follows at the next timer tick. The oldest held writes of every group then arrive first.
The commit "Limit a term's first append to 8 KiB" has the code.

1,000 nodes, 40,000 operations a second, 1 ms messages and 8 ms syncs. Three alternating runs of each build, with four power losses and two kills in each.
Map to write p99 in ms:

| | Whole append | Mean | 8 KiB first | Mean |
|---|---|---|---|---|
| Power loss | 31, 24, 25, 30; 35, 28, 28, 24; 28, 30, 29, 28 | 28.3 | 24, 28, 29, 31; 29, 31, 23, 26; 27, 26, 24, 24 | 26.8 |
| Kill | 26, 29; 26, 29; 23, 26 | 26.5 | 25, 27; 23, 25; 27, 34 | 26.8 |

## Decision

Reverted. A gain of 1.5 ms is within the noise of 12 samples, and both builds still exceed 30 ms at times. So the guess was mostly wrong: a kill holds a
sixth as many writes, and takes nearly as long.

Nearly all samples lie between 23 and 31 ms, which is the length of one sync. That fits another cause, which I did not trace. A failed-over group needs both
survivors' syncs, and each waits for the one in progress. The p99 of 20 groups is their maximum, so it is the longest of about 14 such waits.

A side finding: the first power loss of each run, 6 s after the preload, took 219 to 228 ms to the map, and the later ones 121 to 135. The detector's timeouts
were probably still stretched by the preload ([failure-detector.md](failure-detector.md)).
