/*
 * Rule C: any of 3 voters becomes log-only for lack of space, under a permit that rests on reports of any age.
 * log_only.pml assumes the property of this model. A macro named DROP_* removes one clause.
 */

#define ENTRIES 4
#define NEXT(node, step) ((node + step) % 3)

byte last_index;
byte applied[3];
byte log_only_index[3]; /* 0 for a whole copy. */
byte reported_index[3]; /* The highest index that each has reported as durably applied by a whole copy. */

#ifdef DROP_WHOLE_REPORT
#define MAY_REPORT(node) true
#else
#define MAY_REPORT(node) (log_only_index[node] == 0)
#endif

#define IS_WHOLE_THROUGH(node, index) (log_only_index[node] == 0 && applied[node] >= index)

active [3] proctype Voter() {
  byte node = _pid;
  do
  :: d_step {
       last_index < ENTRIES && applied[node] == last_index && applied[NEXT(node, 1)] == last_index ->
       last_index++;
       applied[node]++;
       applied[NEXT(node, 1)]++
     }
  :: d_step { applied[node] < last_index -> applied[node]++ }
  :: d_step { MAY_REPORT(node) -> reported_index[node] = applied[node] }
  :: d_step { log_only_index[node] != 0 -> log_only_index[node] = 0 } /* Its backfill ends. */
  :: d_step {
       reported_index[NEXT(node, 1)] > applied[node] && reported_index[NEXT(node, 2)] > applied[node] ->
       applied[node]++;
       log_only_index[node] = applied[node];
       /* Property: both other voters are whole, and have what this one lacks. */
       assert(IS_WHOLE_THROUGH(NEXT(node, 1), applied[node]) && IS_WHOLE_THROUGH(NEXT(node, 2), applied[node]))
     }
  od
}
