/*
 * One placement group: rules B, W, P, V and R of docs/protocol.md. spec/README.md lists the abstractions.
 *
 * A position is the byte 8 * term + index, so positions compare as (term, index) does. The log of a term only grows,
 * which makes a position name a whole log: `base` links each term to the log that its primary adopted.
 * Sets of nodes are bit masks. A macro named DROP_* removes one clause of the protocol.
 */

#ifndef NODES
#define NODES 3
#endif
#ifndef INITIAL_VOTERS
#define INITIAL_VOTERS 7
#endif
#ifndef APPOINTMENTS
#define APPOINTMENTS 1
#endif
#ifndef CHANGES
#define CHANGES 1
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef CRASHING
#define CRASHING 15 /* The set of nodes that crash, any number of times. */
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS 0 /* If not 0, the only voter set that a change may ask for. */
#endif
#ifndef PAIR_READS
#define PAIR_READS 0
#endif
#ifndef PENDING_READS
#define PENDING_READS 0 /* With PAIR_READS: the primary may answer with `pending_index`. */
#endif
#ifndef PRIMARY_READS
#define PRIMARY_READS 0
#endif

#define TERMS (APPOINTMENTS + 1)
#define ROWS (APPOINTMENTS + CHANGES + 1)
#define MAX_INDEX (APPOINTMENTS + CHANGES + WRITES)
#if MAX_INDEX > 7 || NODES > 4
#error "A position holds an index of at most 7, and a set at most 4 nodes"
#endif
#define NO_REPORT 255

#define POSITION(term, index) (8 * (term) + (index))
#define TERM_OF(position) ((position) / 8)
#define INDEX_OF(position) ((position) % 8)

#include "sets.pml"

/* The map, by row version. */
byte newest_version;
byte row_term[ROWS];
byte row_voters[ROWS] = INITIAL_VOTERS;
byte primary[TERMS];

/* What the primaries have sent. Any of it may arrive at any later time, or never. */
byte base[TERMS];
byte term_last[TERMS];
byte peered = 1;               /* Set of terms. Term 0 starts as serving, with a committed write at position 0. */
byte writes[TERMS];            /* Set of the indexes that are writes of the key, not no-ops or barriers. */
byte entry_version[8 * TERMS]; /* The primary's row version when it appended the entry. */
byte pending_voters[ROWS];
byte barrier[ROWS];
byte committed[TERMS];         /* With PENDING_READS: the highest index that the primary has committed by count. */

/* What the members have sent. */
byte acknowledged[TERMS * NODES]; /* The highest index of the term's own entries. */
byte marked[ROWS];                /* Set of the members that acknowledged the mark. */
byte report[TERMS * NODES] = NO_REPORT;

/* The members. Only `durable` survives a crash. */
byte version[NODES];
byte last[NODES];
byte durable[NODES];
byte accepted = BIT(NODES) - 1; /* Set of those that accepted an append of their term since they booted. */
byte leading = 1;               /* Set of the primaries that have peered. */

/* The longest log of which a client may have seen the end, through an acknowledged write or a read. */
byte decided;

byte change_count, write_count;

#define TERM(node) row_term[version[node]]
#define VOTERS(node) row_voters[version[node]]
#define MARK(node) ((HAS(marked[version[node]] & accepted, node)) -> pending_voters[version[node]] : 0)

/* Scratch variables, dead between steps. */
hidden byte cursor, result, member, holders, entry_index, candidate, best, chosen, other_term, entry;

/* result = whether the log `outer` starts with the log `inner`. */
inline check_contains(outer, inner) {
  cursor = outer;
  do
  :: TERM_OF(cursor) > TERM_OF(inner) -> cursor = base[TERM_OF(cursor)]
  :: else -> break
  od;
  result = (TERM_OF(cursor) == TERM_OF(inner) && cursor >= inner)
}

/* cursor = the first `length` entries of `log`. */
inline find_prefix(log, length) {
  cursor = log;
  do
  :: TERM_OF(cursor) > 0 && INDEX_OF(base[TERM_OF(cursor)]) >= length -> cursor = base[TERM_OF(cursor)]
  :: else -> break
  od;
  cursor = POSITION(TERM_OF(cursor), length)
}

/* cursor = the key's newest entry in `log`. */
inline find_newest_write(log) {
  cursor = log;
  do
  :: cursor != 0 && !HAS(writes[TERM_OF(cursor)], INDEX_OF(cursor)) ->
     cursor = (TERM_OF(cursor) > 0 && INDEX_OF(cursor) == INDEX_OF(base[TERM_OF(cursor)]) + 1
               -> base[TERM_OF(cursor)] : cursor - 1)
  :: else -> break
  od;
  skip
}

/* holders = the members that acknowledged `position` in its own term. */
inline find_holders(position) {
  holders = 0;
  for (member : 0 .. NODES - 1) {
    holders = holders | (acknowledged[TERM_OF(position) * NODES + member] >= INDEX_OF(position) -> BIT(member) : 0)
  }
  skip
}

/* Safety property 1: whatever a client has seen lies on one log, so nothing that was seen is ever lost. */
inline decide(position) {
  check_contains(decided, position);
  if
  :: !result ->
     check_contains(position, decided);
     assert(result);
     decided = position
  :: else
  fi
}

/* Whether `set` is a commit quorum in the eyes of the primary `node`. */
#ifdef DROP_JOINT_QUORUM
#define IS_QUORUM(set, node) HAS_PAIR(set, VOTERS(node))
#elif defined(DROP_SECOND_COPY)
#define IS_QUORUM(set, node) (((set) & VOTERS(node)) != 0)
#elif defined(DROP_LEARNER_EXCLUSION)
#define IS_QUORUM(set, node) (COUNT(set) >= 2 && (MARK(node) == 0 || HAS_PAIR(set, MARK(node))))
#else
#define IS_QUORUM(set, node) (HAS_PAIR(set, VOTERS(node)) && (MARK(node) == 0 || HAS_PAIR(set, MARK(node))))
#endif

/* Rule W. The primary of `term`, if it still leads, commits all that it can. */
inline commit_entries(term) {
  if
  :: HAS(leading, primary[term]) && TERM(primary[term]) == term ->
     for (entry_index : INDEX_OF(base[term]) + 1 .. INDEX_OF(term_last[term])) {
       entry = POSITION(term, entry_index);
       find_holders(entry);
       if
       :: IS_QUORUM(holders, primary[term]) -> decide(entry); committed[term] = PENDING_READS * entry_index
       :: else
       fi
     }
     skip
  :: else
  fi
}

/* Sooner is never safer, except for an answer with `pending_index`. With those, the commit is a step of its own. */
inline commit_eagerly(term) {
  if
  :: !PENDING_READS -> commit_entries(term)
  :: else
  fi
}

inline append_entry(node) {
  term_last[TERM(node)]++;
  last[node] = term_last[TERM(node)];
  entry_version[last[node]] = version[node]
}

/* Rule P. A voter pushes its report to the primary of a new term. */
inline send_report(node) {
  if
  :: !HAS(peered, TERM(node)) && HAS(VOTERS(node), node) && primary[TERM(node)] != node ->
     report[TERM(node) * NODES + node] = last[node]
  :: else
  fi
}

inline leave_term(node) {
  leading = leading & ~BIT(node);
  accepted = accepted & ~BIT(node)
}

/* Resets the variables that no later step can read, so that equivalent states merge. */
inline forget_dead_state() {
  best = newest_version;
  for (member : 0 .. NODES - 1) {
    best = (version[member] < best -> version[member] : best)
  }
#ifndef DROP_BOOT_EPOCH
  for (entry_index : 1 .. best) {
    pending_voters[entry_index - 1] = 0;
    barrier[entry_index - 1] = 0;
    marked[entry_index - 1] = 0
  }
#endif
#ifndef DROP_FENCING
  for (other_term : 0 .. TERMS - 2) {
    result = HAS(peered, TERMS - 1) && !(HAS(leading, primary[other_term]) && TERM(primary[other_term]) == other_term);
    for (member : 0 .. NODES - 1) {
      acknowledged[other_term * NODES + member] = (result -> 0 : acknowledged[other_term * NODES + member])
    }
  }
#endif
  skip
}

#define MAY_LEARN(node, new_version) (new_version > version[node] && new_version <= newest_version)
inline learn_row(node, new_version) {
  if
  :: row_term[new_version] != TERM(node) -> leave_term(node); version[node] = new_version; send_report(node)
  :: else -> version[node] = new_version; commit_eagerly(TERM(node))
  fi;
  forget_dead_state()
}

/*
 * Rule W. An append that ends at index `length` carries a row and a mark at least as new as its last entry. A relayed
 * append is such an append too, to a member in `accepted`.
 */
#ifdef DROP_FENCING
#define APPEND_TERM(node) (TERM(node) * HAS(peered, TERM(node)))
#else
#define APPEND_TERM(node) TERM(node)
#endif
#define MAY_ACCEPT(node, length)                                                     \
  (HAS(peered, APPEND_TERM(node)) && primary[APPEND_TERM(node)] != node &&           \
   length <= INDEX_OF(term_last[APPEND_TERM(node)]) &&                               \
   entry_version[POSITION(APPEND_TERM(node), length)] <= version[node] &&            \
   !(HAS(accepted, node) && last[node] >= POSITION(APPEND_TERM(node), length)))
inline accept_append(node, length) {
  candidate = term_last[APPEND_TERM(node)];
  find_prefix(candidate, length);
  candidate = cursor;
  check_contains(last[node], candidate);
  last[node] = (result -> last[node] : candidate);
  accepted = accepted | BIT(node);
  if
  :: pending_voters[version[node]] != 0 && candidate >= barrier[version[node]] ->
     marked[version[node]] = marked[version[node]] | BIT(node)
  :: else
  fi
}

#define MAY_ACKNOWLEDGE(node)                                          \
  (HAS(accepted, node) && TERM_OF(last[node]) == APPEND_TERM(node) &&  \
   acknowledged[APPEND_TERM(node) * NODES + node] < INDEX_OF(last[node]))
inline sync_and_acknowledge(node) {
#ifndef DROP_SYNC
  durable[node] = last[node];
#endif
  if
  :: MAY_ACKNOWLEDGE(node) ->
     other_term = APPEND_TERM(node);
     acknowledged[other_term * NODES + node] = INDEX_OF(last[node]);
     commit_eagerly(other_term);
     forget_dead_state()
  :: else
  fi
}

/* Rule P. The primary `node` peers on its own log and the reports of `others`. */
#define REPORTED(term, node) (node < NODES && report[(term) * NODES + node % NODES] != NO_REPORT -> BIT(node) : 0)
#define REPORTERS(term) (REPORTED(term, 0) | REPORTED(term, 1) | REPORTED(term, 2) | REPORTED(term, 3))
#ifdef DROP_BLOCKING_SET
#define HAS_ENOUGH_REPORTS(node, set) true
#else
#define HAS_ENOUGH_REPORTS(node, set) IS_BLOCKING(set, VOTERS(node))
#endif
#define MAY_PEER(node) (primary[TERM(node)] == node && !HAS(peered, TERM(node)))
inline adopt_log(node, others) {
  best = last[node];
  for (member : 0 .. NODES - 1) {
    candidate = report[TERM(node) * NODES + member];
#ifdef DROP_TERM_ORDER
    best = (HAS(others, member) && INDEX_OF(candidate) > INDEX_OF(best) -> candidate : best);
#else
    best = (HAS(others, member) && candidate > best -> candidate : best);
#endif
    report[TERM(node) * NODES + member] = NO_REPORT
  }
  /* Entries that two reporters acknowledged in the entry's own term are committed at once. */
  for (entry_index : 1 .. INDEX_OF(best)) {
    find_prefix(best, entry_index);
    entry = cursor;
#ifdef DROP_EARLY_COMMIT_PROOF
    holders = BIT(NODES) - 1;
#else
    find_holders(entry);
#endif
    if
    :: HAS_PAIR(holders, (others | BIT(node))) -> decide(entry)
    :: else
    fi
  }
  base[TERM(node)] = best;
  term_last[TERM(node)] = POSITION(TERM(node), INDEX_OF(best));
  append_entry(node);
  peered = peered | BIT(TERM(node));
  leading = leading | BIT(node);
  accepted = accepted | BIT(node);
  forget_dead_state()
}

/* Rule V, step 1. */
inline start_change(node, new_voters) {
  change_count++;
  append_entry(node);
  pending_voters[version[node]] = new_voters;
  barrier[version[node]] = last[node];
  marked[version[node]] = BIT(node)
}

/* Rule B. The node loses what it has not synced, and boots with the newest row. It never resumes a term. */
inline crash_and_boot(node) {
  last[node] = durable[node];
  leave_term(node);
#ifdef DROP_BOOT_EPOCH
  version[node] = 0;
#else
  version[node] = newest_version;
#endif
  forget_dead_state()
}

inline add_row(term, voters) {
  row_term[newest_version + 1] = term;
  row_voters[newest_version + 1] = voters;
  newest_version++
}

#include "reads.pml"

/* Nodes 1 and 2 are interchangeable until a row or a mark tells them apart, so only node 1 needs to go first. */
#define IS_SYMMETRIC                                                                    \
  (INITIAL_VOTERS == 7 && NEW_VOTERS == 0 && HAS(CRASHING, 1) == HAS(CRASHING, 2) && \
   newest_version == 0 && change_count == 0)

#define node _pid
active [NODES] proctype Member() {
  byte set;
  do
  OPTIONS(MAY_LEARN, learn_row)
  OPTIONS(MAY_ACCEPT, accept_append)
  /* An append without entries carries the mark too. */
  :: d_step {
       HAS(accepted & ~marked[version[node]], node) && pending_voters[version[node]] != 0 ->
       marked[version[node]] = marked[version[node]] | BIT(node)
     }
  :: d_step { durable[node] != last[node] || MAY_ACKNOWLEDGE(node) -> sync_and_acknowledge(node) }
  :: d_step { PENDING_READS && HAS(leading, node) -> commit_entries(TERM(node)) }
  :: atomic {
       MAY_PEER(node) ->
       select (set : 0 .. BIT(NODES) - 1);
       d_step {
         if
         :: (set & ~REPORTERS(TERM(node))) == 0 && HAS_ENOUGH_REPORTS(node, set | BIT(node)) -> adopt_log(node, set)
         :: else
         fi;
         set = 0
       }
     }
  :: d_step {
       HAS(leading, node) && write_count < WRITES ->
       write_count++;
       append_entry(node);
       writes[TERM(node)] = writes[TERM(node)] | BIT(INDEX_OF(last[node]))
     }
  :: atomic {
       HAS(leading, node) && change_count < CHANGES && pending_voters[version[node]] == 0 ->
       select (set : 0 .. BIT(NODES) - 1);
       d_step {
         if
         :: HAS(set, node) && (COUNT(set) == 2 || COUNT(set) == 3) && set != VOTERS(node) &&
            (NEW_VOTERS == 0 || set == NEW_VOTERS) && !(IS_SYMMETRIC && HAS(set, 2) && !HAS(set, 1)) -> start_change(node, set)
         :: else
         fi;
         set = 0
       }
     }
  /* After a restart the primary may get the report from before it, or the new one. */
  :: d_step { HAS(CRASHING, node) -> crash_and_boot(node); send_report(node) }
  :: d_step {
       HAS(CRASHING, node) && report[row_term[newest_version] * NODES + node] != NO_REPORT -> crash_and_boot(node)
     }
  /* The monitor appoints any voter at any time, whether or not the primary has failed. */
  :: d_step {
       row_term[newest_version] < APPOINTMENTS && HAS(row_voters[newest_version], node) && !(IS_SYMMETRIC && node == 2) ->
       add_row(row_term[newest_version] + 1, row_voters[newest_version]);
       primary[row_term[newest_version]] = node
     }
  READ_OPTIONS
#if PENDING_READS
  OPTIONS(MAY_REPLY_PENDING, reply_with_pending_index)
#endif
  od
}
#undef node

/* Rule V, steps 2 and 3. */
active proctype Monitor() {
  do
  :: d_step {
       pending_voters[newest_version] != 0 ->
       chosen = pending_voters[newest_version];
       find_holders(barrier[newest_version]);
#ifdef DROP_BARRIER
       holders = chosen;
#endif
       result = HAS_PAIR(holders, chosen) && (chosen & ~row_voters[newest_version] & ~holders) == 0;
#ifndef DROP_MARK_QUORUM
       result = result && IS_BLOCKING(marked[newest_version], row_voters[newest_version]);
#endif
       if
       :: result -> add_row(row_term[newest_version], chosen)
       :: else
       fi
     }
  /* An abort or a refusal only raises the version. */
  :: d_step { pending_voters[newest_version] != 0 -> add_row(row_term[newest_version], row_voters[newest_version]) }
  od
}
