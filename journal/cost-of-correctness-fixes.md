# What the fixes of the `bug-` files cost in speed

`kaskade bench workloads/peak-mix.json` ran on release 0244dab and on commit ec31b22 alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. No run had a violation or a failed request.

| Figure | 0244dab | ec31b22 | Change of the median |
|---|---|---|---|
| Thousand operations a second | 702, 850, 872 | 758, 806, 789 | −7% |
| Node CPU for each operation, µs | 27.5, 17.9, 16.5 | 19.5, 18.0, 18.3 | +3% |

Both medians lie within the release's range. The comparison includes takeover and the other changes of commit 2e7c44d, which had measured −7% and +7% by themselves. So the later fixes cost nothing that these runs can show.
S3 and the stalls at 1,000 nodes were not measured again.
