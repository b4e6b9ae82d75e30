/*
 * Rule K: full targets evict a payload, beside the voter changes and releases of rule V. spec/README.md lists the
 * abstractions. Nodes 0 to 2 are the first targets and voters. A macro named DROP_* removes one clause.
 */

#ifndef ROWS
#define ROWS 1 /* The first row, and those that change the targets or the voters. */
#endif
#ifndef FULL
#define FULL 15 /* The nodes that evict. */
#endif
#ifndef SLOW_SYNCS
#define SLOW_SYNCS 0
#endif
#ifndef DAMAGED
#define DAMAGED 0
#endif
#define ALL_NODES 15

#include "sets.pml"

/* The map. The latest voter change started under `barrier_row`. */
byte last_row, barrier_row;
byte targets[ROWS] = 7, voters[ROWS] = 7;
byte known_row[4];

/* The copies of one payload, as sets of nodes. Nobody has noticed that those in `damaged` are unreadable. */
byte stored = 7, durable = 7, damaged = DAMAGED;

/* The evictions that have sent their requests, with their rows and the nodes that have sent a confirmation. */
byte evicting;
byte eviction_row[4], confirmations[4];

/* The nodes that have reported a complete copy since the latest barrier, and the rows that have released the others. */
byte complete, releasing_rows;

hidden byte member;

#ifdef DROP_TARGET_CHECK
#define HOLDERS(node, row) (voters[row] & ~BIT(node))
#else
#define HOLDERS(node, row) (HAS(targets[row], node) -> targets[row] & voters[row] & ~BIT(node) : 0)
#endif

#ifdef DROP_EXCLUSION
#define IS_IDLE(holder) true
#else
#define IS_IDLE(holder) !HAS(evicting, holder)
#endif

#ifdef DROP_HOLDER_ROW
#define HAS_ROW(holder, node) true
#else
#define HAS_ROW(holder, node) known_row[holder] == eviction_row[node]
#endif

#ifdef DROP_SYNC
#define HOLDS(holder) HAS(stored, holder)
#else
#define HOLDS(holder) HAS(durable, holder)
#endif

#ifdef DROP_READ
#define IS_READABLE(holder) true
#else
#define IS_READABLE(holder) !HAS(damaged, holder)
#endif

#ifdef DROP_SECOND_HOLDER
#define HOLDER_COUNT 1
#else
#define HOLDER_COUNT 2
#endif

/* Reports and releases only permit more, so each happens as soon as it can. No eviction withdraws a report. */
inline update_releases() {
  for (member : 0 .. 3) {
    complete = complete | (known_row[member] >= barrier_row -> durable & BIT(member) : 0)
  }
  releasing_rows = releasing_rows |
      (voters[last_row] == targets[last_row] && (voters[last_row] & ~complete) == 0 -> BIT(last_row) : 0)
}

inline end_eviction(node) {
  REMOVE(evicting, node);
  eviction_row[node] = 0;
  confirmations[node] = 0
}

/* Property: two disks hold the payload durably and intact. The removal may reach the disk at once. */
inline remove_copy(node) {
  end_eviction(node);
  REMOVE(stored, node);
  REMOVE(durable, node);
  REMOVE(damaged, node);
  assert(COUNT(durable & ~damaged) >= 2)
}

#define MAY_CONFIRM(node, holder)                                                                             \
  HAS(evicting, node) && HAS(HOLDERS(node, eviction_row[node]), holder) && IS_IDLE(holder) &&                 \
      HAS_ROW(holder, node) && HOLDS(holder) && IS_READABLE(holder)

inline confirm(node, holder) { ADD(confirmations[node], holder) }

active [4] proctype Node() {
  byte node = _pid;
  do
  :: d_step {
       known_row[node] < last_row ->
       known_row[node]++;
#ifndef DROP_OWN_ROW
       end_eviction(node);
#endif
       update_releases()
     }
  :: d_step {
       HAS(FULL & stored & ~evicting, node) && COUNT(HOLDERS(node, known_row[node])) >= 2 ->
       ADD(evicting, node);
       eviction_row[node] = known_row[node]
     }
  FOUR_OPTIONS(MAY_CONFIRM, confirm)
  :: d_step { COUNT(confirmations[node]) >= HOLDER_COUNT -> remove_copy(node) }
  :: d_step { HAS(evicting, node) -> end_eviction(node) } /* A refusal, a timeout or a restart. */
  :: d_step {
       !HAS(stored, node) && HAS(targets[known_row[node]] | voters[known_row[node]], node) ->
       ADD(stored, node);
       durable = (SLOW_SYNCS -> durable : stored);
       update_releases()
     }
  :: d_step { HAS(stored & ~durable, node) -> ADD(durable, node); update_releases() }
  :: d_step { HAS(stored & ~durable, node) -> REMOVE(stored, node); end_eviction(node) } /* A power loss. */
  :: d_step {
       HAS(stored & ~voters[known_row[node]], node) && HAS(releasing_rows, known_row[node]) -> remove_copy(node)
     }
  od
}

inline add_row(new_targets, new_voters) {
  targets[last_row + 1] = new_targets;
  voters[last_row + 1] = new_voters;
  last_row++;
  update_releases()
}

inline change_voters(new_set) {
  barrier_row = last_row;
  complete = 0;
  add_row(targets[last_row], new_set)
}

/* The new set is all nodes but `omitted`. A learner may be promoted before it has the payload. */
#define MAY_RETARGET(unused, omitted) last_row + 1 < ROWS && targets[last_row] != (ALL_NODES & ~BIT(omitted))
#define MAY_SWAP(unused, omitted) last_row + 1 < ROWS && voters[last_row] != (ALL_NODES & ~BIT(omitted))
#define MAY_DROP(unused, voter) last_row + 1 < ROWS && COUNT(voters[last_row]) == 3 && HAS(voters[last_row], voter)

inline retarget(unused, omitted) { add_row(ALL_NODES & ~BIT(omitted), voters[last_row]) }
inline swap(unused, omitted) { change_voters(ALL_NODES & ~BIT(omitted)) }
inline drop(unused, voter) { change_voters(voters[last_row] & ~BIT(voter)) }

active proctype Monitor() {
  byte node; /* Unused; FOUR_OPTIONS passes it. */
  do
  FOUR_OPTIONS(MAY_RETARGET, retarget)
  FOUR_OPTIONS(MAY_SWAP, swap)
  FOUR_OPTIONS(MAY_DROP, drop)
  od
}
