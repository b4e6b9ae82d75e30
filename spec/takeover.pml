/*
 * One placement group under rule T and the trust rule (O) of docs/protocol.md, with as much of rules B, W, P, V and R as
 * they depend on, and with a restored etcd (E) and the fence of rule X. spec/README.md lists the abstractions.
 *
 * Entries are numbered in the order of their creation, and a log is named by its last entry. A term is
 * FIRST_TERM(epoch) + ballot. Sets of nodes and of entries are bit masks. A macro named DROP_* removes one clause.
 */

#ifndef NODES
#define NODES 3
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef OFFERS
#define OFFERS 1
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0 /* If 1, one of the restarts may follow a rollback of the disk. */
#endif
#ifndef APPOINTMENTS
#define APPOINTMENTS 0
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef EDITS
#define EDITS 0 /* Epochs that only raise the row version: new targets, or the abort of a voter change. */
#endif
#ifndef DOWN_MARKS
#define DOWN_MARKS 0 /* Epochs that mark a node down, or up again. */
#endif
#ifndef WAIVERS
#define WAIVERS 0 /* If 1, a primary may once waive the confirmed down marks. */
#endif
#ifndef RESTORES
#define RESTORES 0 /* If 1, etcd loses the first appointment, which only a down mark of its primary may precede. */
#endif
#ifndef BALLOTS
#define BALLOTS 1 /* If 0, an upgrade from 0244dab is unfinished. Requires: no offers. */
#endif
#ifndef WIDE_EPOCH
#define WIDE_EPOCH 0 /* The first epoch with STRIDE. Earlier ones have NARROW_STRIDE, and so run out of ballots. */
#endif
#ifndef FENCES
#define FENCES 0 /* If 1, an operator may fence two voters, to restart the group from the higher of their logs. */
#endif
#ifndef OFFERING
#define OFFERING 15
#endif
#ifndef WINNING
#define WINNING 15
#endif
#ifndef APPOINTED
#define APPOINTED 15
#endif
#ifndef CRASHING
#define CRASHING 15
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS 0 /* If not 0, the only voter set other than the first that a change may ask for. */
#endif
#ifndef READS
#define READS 1
#endif
#ifndef EARLY_COMMITS
#define EARLY_COMMITS 0 /* Whether a primary may commit inherited entries before its no-op. */
#endif

#define STRIDE 16
#define NARROW_STRIDE 4
#define EPOCHS (1 + RESTARTS + APPOINTMENTS + CHANGES + EDITS + DOWN_MARKS + RESTORES)
#define ENTRIES (1 + WRITES + OFFERS + APPOINTMENTS + CHANGES + (1 - BALLOTS) * RESTARTS)
#if ENTRIES > 8 || EPOCHS > 8 || OFFERS > 4 || NODES > 4
#error "A set holds at most 8 entries or 4 nodes, and a term an epoch below 8 and the ballots of 4 offers"
#endif
#define FIRST_VOTERS 7
#define NONE 255

#include "sets.pml"

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#if WIDE_EPOCH
#define STRIDE_OF(term) ((term) < STRIDE * WIDE_EPOCH -> NARROW_STRIDE : STRIDE)
#else
#define STRIDE_OF(term) STRIDE
#endif
#define FIRST_TERM(epoch) (STRIDE_OF(STRIDE * (epoch)) * (epoch))
#define BALLOT(term) ((term) % STRIDE_OF(term))
#define MAP_TERM(term) ((term) - BALLOT(term))
#define OWNS(node, voters, term) (HAS(voters, node) && COUNT((voters) & (BIT(node) - 1)) == BALLOT(term) % 3)

/* The map, by epoch. A row is stored under its version. */
byte newest_epoch;
byte node_epochs; /* The set of those with a boot or a down mark. */
byte map_version[EPOCHS];
byte map_down[EPOCHS];
byte row_term[EPOCHS];
byte row_primary[EPOCHS];
byte row_voters[EPOCHS] = FIRST_VOTERS;

/* What the primaries have sent. Any of it may arrive at any later time, or never. Entry 0 is committed in term 0. */
byte entry_count = 1;
byte entry_term[ENTRIES];
byte entry_log[ENTRIES] = 1; /* The entry and its predecessors. */
byte entry_version[ENTRIES];
byte writes;                 /* The entries that are neither no-ops nor barriers. */
byte pending_voters[EPOCHS];
byte barrier[EPOCHS];

byte waiver_primary = NONE, waiver_term, waiver_epoch; /* The last is 1 + its epoch, like `confirmed_epoch`. */

/* What the members have sent. */
byte holders[ENTRIES];               /* Those that acknowledged the entry in its own term. */
byte mark_holders[EPOCHS];
byte confirmed_epoch[NODES * NODES]; /* By primary and voter: 1 + the epoch of the newest EpochReply, or 0. */

typedef Offer {
  byte sender, owner, ballot_term, row_version, report;
  byte next_boot = NONE;   /* The epoch in which the sender has booted again. */
  byte won_version = NONE; /* The map version of the ballot's row. */
}
Offer offers[OFFERS + 1];

/* The members. A restart keeps only `durable` and the stop record. */
byte epoch[NODES], incarnation[NODES], version[NODES], term[NODES];
byte promise[NODES];        /* 0 unless it is above the term. */
byte superseded_promise[NODES];
byte previous_term[NODES] = NONE; /* With EARLY_COMMITS: the highest other term that it has known or promised. */
byte last[NODES], durable[NODES];
byte catch_up_entry[NODES]; /* NONE while the member may not follow its term. */
byte stop_record[NODES] = NONE; /* The incarnation that last stopped gracefully and was trusted. */
byte leading = 1;
byte accepted = BIT(NODES) - 1; /* Those that accepted an append of their term since they booted. */
byte marked, restarted, admitted, untrusted, waived;

/* Rule E. */
byte restore_epoch = NONE; /* The first one after the restore. */
byte lost_epochs;
byte witnesses;            /* The members that have a lost epoch on disk. */
byte reported;             /* The members that have claimed no lost epoch since the restore. */

/* Rule X. */
byte fenced, fenced_version, source;

byte decided; /* The longest log of which a client may have seen the end. */
byte proven;  /* The newest write that two replicas have proven, of which the primary may not know. */

byte write_count, offer_count, restart_count, rollback_count, appointment_count, change_count, edit_count, down_count;

/* Scratch variables, dead between steps. */
hidden byte member, other, third, entry, best, cursor, result, pair, new_term;

#define VOTERS(node) row_voters[version[node]]
#define MARK(node) (HAS(marked, node) -> pending_voters[version[node]] : 0)
#define IS_QUORUM(set, node) (HAS_PAIR(set, VOTERS(node)) && (MARK(node) == 0 || HAS_PAIR(set, MARK(node))))
#define CONTAINS(log, entry) HAS(entry_log[log], entry)
#define IS_NEWER(left, right) (entry_term[left] * 8 + left > entry_term[right] * 8 + right)
#define BOOTED_BEFORE_TERM(node) (FIRST_TERM(incarnation[node]) <= term[node])
#ifdef DROP_PROMISE
#define IS_UNBOUND(node) true
#else
#define IS_UNBOUND(node) (promise[node] == 0)
#endif
#ifdef DROP_FENCE
#define IS_FENCED(node) false
#else
#define IS_FENCED(node) (HAS(fenced, node) && version[node] == fenced_version)
#endif
#define MAY_FOLLOW(node) (!HAS(leading, node) && IS_UNBOUND(node) && catch_up_entry[node] != NONE)

/* Safety property 1: whatever a client has seen lies on one log. */
inline decide(log) {
  assert(CONTAINS(decided, log) || CONTAINS(log, decided));
  decided = MAX(decided, log)
}

inline append_entry(node) {
  entry_term[entry_count] = term[node];
  entry_log[entry_count] = entry_log[last[node]] | BIT(entry_count);
  entry_version[entry_count] = (CHANGES > 0 -> version[node] : 0);
  last[node] = entry_count;
  entry_count++
}

inline enter_term(node, entered_term) {
#if EARLY_COMMITS
  result = (promise[node] == entered_term -> superseded_promise[node] : promise[node]);
  previous_term[node] = (HAS(restarted, node) -> NONE : MAX(term[node], result));
#endif
  term[node] = entered_term;
  promise[node] = (promise[node] > term[node] -> promise[node] : 0);
  REMOVE(leading, node); REMOVE(accepted, node); REMOVE(marked, node); REMOVE(waived, node);
  /* A member that was admitted once needs only an entry of a later term. */
  catch_up_entry[node] = (BOOTED_BEFORE_TERM(node) || HAS(admitted, node) -> 0 : NONE);
  for (other : 0 .. NODES - 1) { confirmed_epoch[node * NODES + other] = 0 }
  skip
}

/* Rule T, step 1: the members come from the higher map version, and the primary from the higher term. */
inline merge_row(node, new_version, merged_term) {
  new_term = MAX(term[node], merged_term);
  if
  :: new_version > version[node] ->
#ifdef DROP_ROW_MERGE
     new_term = merged_term;
#endif
     version[node] = new_version;
     REMOVE(marked, node)
  :: else
  fi;
  if
  :: new_term != term[node] -> enter_term(node, new_term)
  :: else
  fi
}

/* Rule E: a member drops a row that its map has skipped, and defers one from beyond a skip. */
#if !BALLOTS
#define IS_OWN_HISTORY(node, value) true
#else
#define IS_OWN_HISTORY(node, value) (epoch[node] >= restore_epoch -> !HAS(lost_epochs, value) : value < restore_epoch)
#endif
#define MAY_LEARN_ROW(node, value) \
  (value <= newest_epoch && value > version[node] && map_version[value % EPOCHS] == value && IS_OWN_HISTORY(node, value))
inline learn_row(node, value) { merge_row(node, value, row_term[value % EPOCHS]) }

/* An epoch that changes only a row has the effect of learn_row, so a map advances to the next one that changes a node. */
#define MAY_APPLY_MAP(node) (node_epochs >> epoch[node] > 1)
inline apply_next_map(node) {
  epoch[node]++;
  do
  :: !HAS(node_epochs, epoch[node]) -> epoch[node]++
  :: else -> break
  od;
  cursor = map_version[epoch[node]];
  learn_row(node, cursor)
}

#define OFFER(value) offers[value % (OFFERS + 1)]
#define MAY_LEARN_BALLOT(node, value) \
  (value < offer_count && OFFER(value).won_version != NONE && OFFER(value).ballot_term > term[node] && \
   IS_OWN_HISTORY(node, OFFER(value).won_version))
inline learn_ballot(node, value) { merge_row(node, OFFER(value).won_version, OFFER(value).ballot_term) }

/* Rule P. */
inline start_serving(node, adopted_log) {
  last[node] = adopted_log;
  append_entry(node);
  ADD(leading, node); ADD(accepted, node)
}

#define IS_APPOINTED(node) (BALLOT(term[node]) == 0 && row_primary[version[node]] == node && BOOTED_BEFORE_TERM(node))
#define MAY_REPORT(voter, node) \
  (voter < NODES && term[voter % NODES] == term[node] && promise[voter % NODES] == 0 -> BIT(voter) : 0)
#define REPORTERS(node) (VOTERS(node) & (MAY_REPORT(0, node) | MAY_REPORT(1, node) | MAY_REPORT(2, node) | MAY_REPORT(3, node)))
/* The reports of the voters other than `absent`, which may be no node. */
#define REPORTS(node, absent) (REPORTERS(node) & ~BIT(absent))
#define MAY_PEER(node, absent)                                                          \
  (IS_APPOINTED(node) && !HAS(leading, node) && absent <= NODES && absent != node &&    \
   (IS_BLOCKING(REPORTS(node, absent) & ~untrusted, VOTERS(node)) || REPORTS(node, absent) == VOTERS(node)))
inline adopt_log(node, absent) {
  best = last[node];
  for (member : 0 .. NODES - 1) {
    best = (HAS(REPORTS(node, absent), member) && IS_NEWER(last[member], best) -> last[member] : best)
  }
  start_serving(node, best)
}

/* Rule T, step 2. */
#ifdef DROP_UNMARKED_VOTERS
#define IS_UNMARKED(node) true
#else
#define IS_UNMARKED(node) !HAS(marked, node)
#endif
#ifdef DROP_CAUGHT_UP_VOTERS
#define HAS_CAUGHT_UP(node) true
#else
#define HAS_CAUGHT_UP(node) !HAS(restarted, node)
#endif
#ifdef DROP_LIVE_VOTERS
#define SEES_AS_UP(node, peer) true
#else
/* A down mark binds only followers, until a waiver. */
#define SEES_AS_UP(node, peer) (!HAS(map_down[epoch[node]], peer) || HAS(leading | waived, node) || IS_APPOINTED(node))
#endif
#define IS_ELIGIBLE(node, peer)                                                            \
  (COUNT(VOTERS(node)) == 3 && HAS_PAIR(BIT(node) | BIT(peer), VOTERS(node)) &&            \
   IS_UNMARKED(node) && HAS_CAUGHT_UP(node) && SEES_AS_UP(node, peer))

/* Step 3. An offer to the owner of an open promise repeats that ballot, under the current row. */
#define MAY_OFFER(node, peer)                                                                       \
  (offer_count < OFFERS && HAS(OFFERING, node) && HAS(WINNING, peer) && !HAS(leading, node) &&      \
   !IS_APPOINTED(node) && IS_ELIGIBLE(node, peer))
#ifdef DROP_BALLOT_LIMIT
#define LAST_BALLOT(node) (STRIDE - 2)
#else
#define LAST_BALLOT(node) (STRIDE_OF(term[node]) - 2)
#endif
inline offer_ballot(node, peer) {
  new_term = MAX(promise[node], term[node] + 1);
  do
  :: !OWNS(peer, VOTERS(node), new_term) -> new_term++
  :: else -> break
  od;
  if
  :: new_term <= MAP_TERM(term[node]) + LAST_BALLOT(node) ->
#if EARLY_COMMITS && !defined(DROP_SUPERSEDED_PROMISE)
     superseded_promise[node] = (OWNS(peer, VOTERS(node), promise[node]) -> superseded_promise[node] : promise[node]);
#endif
     promise[node] = new_term;
     offers[offer_count].sender = node;
     offers[offer_count].owner = peer;
     offers[offer_count].ballot_term = promise[node];
     offers[offer_count].row_version = version[node];
     offers[offer_count].report = last[node];
     offer_count++
  :: else
  fi
}

/* Step 4. */
#ifdef DROP_EQUAL_MAP_VERSIONS
#define HAS_ROW_OF(node, offer) (version[node] >= offer.row_version && MAP_TERM(term[node]) == MAP_TERM(offer.ballot_term))
#else
#define HAS_ROW_OF(node, offer) (version[node] == offer.row_version)
#endif
#if defined(DROP_INCARNATION_CHECK) || defined(SYNC_PROMISE_WITH_APPEND)
#define KNOWS_NEXT_BOOT(node, offer) false
#else
#define KNOWS_NEXT_BOOT(node, offer) (epoch[node] >= offer.next_boot)
#endif
#define MAY_WIN(node, value)                                                                              \
  (value < offer_count && OFFER(value).owner == node && IS_ELIGIBLE(node, OFFER(value).sender) &&         \
   OFFER(value).ballot_term > MAX(term[node], promise[node]) && HAS_ROW_OF(node, OFFER(value)) &&         \
   !KNOWS_NEXT_BOOT(node, OFFER(value)) && !IS_FENCED(node))
inline win_ballot(node, value) {
  assert(OFFER(value).won_version == NONE);
  OFFER(value).won_version = version[node];
  enter_term(node, OFFER(value).ballot_term);
  best = (IS_NEWER(OFFER(value).report, last[node]) -> OFFER(value).report : last[node]);
  start_serving(node, best)
}

/* Step 5. result = whether the primary `node` has the evidence to admit `applicant`. */
#define CONFIRMED(node, voter) confirmed_epoch[(node) * NODES + voter]
inline check_admission(node, applicant) {
  if
  :: COUNT(VOTERS(node)) == 3 && HAS(VOTERS(node), applicant) ->
     third = FIRST_NODE(VOTERS(node) & ~BIT(node) & ~BIT(applicant));
#ifdef DROP_CONFIRMED_DOWN_MARK
     result = HAS(map_down[epoch[node]], third);
#else
     result = CONFIRMED(node, applicant) != 0;
     for (cursor : MAX(CONFIRMED(node, applicant), 1) - 1 .. epoch[node]) {
       result = result && HAS(map_down[cursor], third)
     }
#ifndef DROP_WAIVER_VOIDS_DOWN_MARK
     result = result && (waiver_primary != node || waiver_term != term[node] || CONFIRMED(node, applicant) > waiver_epoch);
#endif
#ifndef DROP_SKIP_VOIDS_DOWN_MARK
     result = result && (epoch[node] < restore_epoch || CONFIRMED(node, applicant) > restore_epoch);
#endif
#endif
#ifdef DROP_RECENT_CONFIRMATION
     result = result || CONFIRMED(node, third) != 0
#else
     result = result || CONFIRMED(node, third) > incarnation[applicant]
#endif
  :: else -> result = true
  fi;
#if !BALLOTS || defined(DROP_ADMISSION) || defined(SYNC_PROMISE_WITH_APPEND)
  result = true
#elif !defined(DROP_PRIMARY_MAP)
  result = result && epoch[node] >= incarnation[applicant]
#endif
}

#ifdef DROP_ADMITTED_CONFIRMATION
#define MAY_CONFIRM(node) (!HAS(leading, node) && IS_UNBOUND(node))
#else
#define MAY_CONFIRM(node) MAY_FOLLOW(node)
#endif

/* A follower's next confirmation ends a waiver. That is a step of its own. */
#ifdef DROP_CONFIRMATION_ENDS_WAIVER
#define IS_WAIVED(node) false
#else
#define IS_WAIVED(node) HAS(waived, node)
#endif
#define MAY_TAKE_WAIVER(node) \
  (waiver_primary != NONE && term[node] == waiver_term && CONFIRMED(waiver_primary % NODES, node) <= waiver_epoch)

/* EpochRequest and AdmissionRequest, with their replies. Each only permits more, so it happens as soon as it can. */
inline exchange_admissions(node) {
  for (other : 0 .. NODES - 1) {
    if
    :: term[other] == term[node] && MAY_CONFIRM(other) && !IS_WAIVED(other) -> CONFIRMED(node, other) = epoch[other] + 1
    :: else
    fi
  }
  for (other : 0 .. NODES - 1) {
    if
    :: term[other] == term[node] && catch_up_entry[other] == NONE && IS_UNBOUND(other) ->
       check_admission(node, other);
       if
       :: result ->
          ADD(admitted, other);
#ifdef DROP_LAST_INDEX
          catch_up_entry[other] = 0 /* The commit index, which stays low while replies are lost. */
#else
          catch_up_entry[other] = last[node]
#endif
       :: else
       fi
    :: else
    fi
  }
  skip
}

/* Rule O. This too only permits more. */
#ifdef DROP_DURABLE_CATCH_UP
#define REACHED(node) last[node]
#else
#define REACHED(node) durable[node]
#endif
inline check_caught_up(node) {
  if
  :: HAS(restarted & accepted, node) && entry_term[REACHED(node)] == term[node] &&
     (HAS(leading, node) -> entry_term[decided] == term[node] : CONTAINS(REACHED(node), catch_up_entry[node])) ->
     REMOVE(restarted, node); REMOVE(untrusted, node);
     catch_up_entry[node] = 0
  :: else
  fi
}

/* Rule W. A relayed append is such an append too, to a member in `accepted`. */
#ifdef SYNC_PROMISE_WITH_APPEND
/* Instead of any admission, a winner sends only to the incarnation that offered, until its no-op commits. */
#define IS_RECEIVER(node) \
  (BALLOT(term[node]) == 0 || entry_term[decided] == term[node] || (offers[0].sender == node && offers[0].next_boot == NONE))
#else
#define IS_RECEIVER(node) true
#endif
#define MAY_ACCEPT(node, value)                                                                          \
  (value < entry_count && entry_term[value % ENTRIES] == term[node] && MAY_FOLLOW(node) && IS_RECEIVER(node) &&  \
   !IS_FENCED(node) && entry_version[value % ENTRIES] <= version[node] && !(HAS(accepted, node) && CONTAINS(last[node], value)))
#define HAS_PENDING_MARK(node) (pending_voters[version[node]] != 0 && entry_term[barrier[version[node]]] == term[node])
inline accept_mark(node) { ADD(marked, node); ADD(mark_holders[version[node]], node) }
inline accept_append(node, value) {
  last[node] = (CONTAINS(last[node], value) -> last[node] : value);
  ADD(accepted, node);
  /* A mark that an earlier incarnation acknowledged is in every append to this one. */
  if
  :: HAS_PENDING_MARK(node) && (CONTAINS(last[node], barrier[version[node]]) || HAS(mark_holders[version[node]], node)) ->
     accept_mark(node)
  :: else
  fi
}

/* An entry is decided once its holders are a quorum in the eyes of one of them, as in a commit or in a pair read. */
inline sync_and_acknowledge(node) {
  durable[node] = last[node];
  witnesses = witnesses | HAS(lost_epochs, version[node]) * BIT(node);
  for (entry : 1 .. entry_count - 1) {
    if
    :: HAS(accepted, node) && IS_UNBOUND(node) && !IS_FENCED(node) &&
       entry_term[entry] == term[node] && CONTAINS(last[node], entry) ->
       ADD(holders[entry], node);
       if
       :: IS_QUORUM(holders[entry], node) ->
          result = READS && HAS(writes, entry) && !CONTAINS(decided, entry) && IS_QUORUM(holders[entry] & ~leading, node);
          proven = (result -> entry : proven);
          decide(entry)
       :: else
       fi
    :: else
    fi
  }
  for (entry : 1 .. entry_count - 1) {
    holders[entry] = (CONTAINS(decided, entry) && entry != barrier[map_version[newest_epoch]] -> 0 : holders[entry])
  }
  skip
}

/* Rule P. A member makes an inherited entry of its primary durable, but not yet the no-op. */
#define LEADS_WITH(primary, node, entry) \
  (HAS(leading, primary) && term[primary % NODES] == term[node] && CONTAINS(last[primary % NODES], entry))
#define MAY_INHERIT(node, value)                                                                                    \
  (value < entry_count && entry_term[value % ENTRIES] < term[node] && !CONTAINS(durable[node], value) &&            \
   (HAS(leading, node) || MAY_FOLLOW(node)) &&                                                                      \
   (LEADS_WITH(0, node, value) || LEADS_WITH(1, node, value) || LEADS_WITH(2, node, value) || LEADS_WITH(3, node, value)))
inline inherit_entry(node, value) {
  last[node] = (CONTAINS(last[node], value) -> last[node] : value);
  durable[node] = value
}

#ifdef DROP_PREVIOUS_TERM
#define KNEW_NO_TERM_AFTER(node, entry) true
#else
#define KNEW_NO_TERM_AFTER(node, entry) (previous_term[node] <= entry_term[entry])
#endif
inline commit_inherited_entries(node) {
  for (entry : 1 .. entry_count - 1) {
    pair = 0;
    for (other : 0 .. NODES - 1) {
      result = term[other] == term[node] && (other == node || MAY_FOLLOW(other)) && KNEW_NO_TERM_AFTER(other, entry) &&
               CONTAINS(durable[other], entry) && CONTAINS(last[other], entry);
      pair = pair | result * BIT(other)
    }
    if
    :: entry_term[entry] < term[node] && CONTAINS(last[node], entry) && MARK(node) == 0 && HAS_PAIR(pair, VOTERS(node)) ->
       decide(entry)
    :: else
    fi
  }
  skip
}

/* Rule V, step 1, and step 6 of rule T. */
#ifdef DROP_APPOINTED_CHANGES
#define MAY_CHANGE_IN(term) true
#else
#define MAY_CHANGE_IN(term) (BALLOT(term) == 0)
#endif
#define MAY_START_CHANGE(node, voters)                                                                      \
  (change_count < CHANGES && HAS(leading, node) && MAY_CHANGE_IN(term[node]) &&                             \
   pending_voters[version[node]] == 0 && voters < BIT(NODES) && HAS(voters, node) && voters != VOTERS(node) && \
   (NEW_VOTERS == 0 || voters == NEW_VOTERS || voters == FIRST_VOTERS))
inline start_change(node, voters) {
  change_count++;
  append_entry(node);
  pending_voters[version[node]] = voters;
  barrier[version[node]] = last[node];
  accept_mark(node)
}

/* The monitor. */
#define NEWEST_VERSION map_version[newest_epoch]
inline commit_epoch() {
  map_version[newest_epoch + 1] = NEWEST_VERSION;
  map_down[newest_epoch + 1] = map_down[newest_epoch];
  newest_epoch++
}

inline commit_node(node, is_down) {
  commit_epoch();
  ADD(node_epochs, newest_epoch);
  map_down[newest_epoch] = map_down[newest_epoch] & ~BIT(node) | is_down * BIT(node)
}

inline commit_row() {
  cursor = NEWEST_VERSION;
  commit_epoch();
  NEWEST_VERSION = newest_epoch;
  row_term[newest_epoch] = row_term[cursor];
  row_primary[newest_epoch] = row_primary[cursor];
  row_voters[newest_epoch] = row_voters[cursor]
}

/* Rule E. A claim of a lost epoch stops the monitors, so a member reports only while it has none, as soon as it can. */
#define MAY_RESTORE (lost_epochs != 0 && restore_epoch == NONE)
inline restore_epochs() {
  commit_epoch();
  restore_epoch = newest_epoch;
  NEWEST_VERSION = map_version[newest_epoch - 2];
  ADD(node_epochs, newest_epoch)
}

#define MAY_CLAIM(node) (restore_epoch != NONE && !HAS(lost_epochs, version[node]) && !HAS(witnesses, node))
#define MAY_CHANGE_ROW (lost_epochs == 0 || COUNT(reported) >= 2)
#define MAY_REGISTER(node) (!RESTORES || (restore_epoch != NONE && !HAS(witnesses, node)))

/* Rule X. The operator inspects the voters other than `absent`, and the monitor accepts the release until the row
 * changes or one of them boots. */
#define WAITS(voter) \
  (version[voter] == NEWEST_VERSION && term[voter] == row_term[NEWEST_VERSION] && \
   entry_term[last[voter]] < term[voter] && last[voter] == durable[voter])
#define MAY_FENCE(absent) (fenced == 0 && fenced_version == 0 && WAITS((absent + 1) % 3) && WAITS((absent + 2) % 3))
inline fence_voters(absent) {
  fenced = FIRST_VOTERS & ~BIT(absent);
  fenced_version = NEWEST_VERSION;
  source = (IS_NEWER(last[(absent + 1) % 3], last[(absent + 2) % 3]) -> (absent + 1) % 3 : (absent + 2) % 3)
}
#define MAY_RELEASE (COUNT(fenced) == 2 && fenced_version == NEWEST_VERSION)

#define BARRIER_HOLDERS holders[barrier[NEWEST_VERSION]]
#define MAY_SWAP                                                                                              \
  (HAS(pending_voters[NEWEST_VERSION], row_primary[NEWEST_VERSION]) &&                                        \
   HAS_PAIR(BARRIER_HOLDERS, pending_voters[NEWEST_VERSION]) &&                                               \
   (pending_voters[NEWEST_VERSION] & ~row_voters[NEWEST_VERSION] & ~BARRIER_HOLDERS) == 0 &&                  \
   IS_BLOCKING(mark_holders[NEWEST_VERSION], row_voters[NEWEST_VERSION]))

/* Rules B and O. `has_proof_file` says that the machine kept its memory and the disk has reached the file's sequence. */
#ifdef DROP_PROOF_BOOT_COUNT
#define HAS_STOP_RECORD(node) (stop_record[node] != NONE)
#else
#define HAS_STOP_RECORD(node) (stop_record[node] == incarnation[node])
#endif
#define MAY_RESTART(node) (restart_count < RESTARTS && HAS(CRASHING, node) && MAY_REGISTER(node))
inline boot(node, has_proof_file) {
  restart_count++;
  REMOVE(fenced, node);
#ifndef DROP_TRUST
  untrusted = (has_proof_file || HAS_STOP_RECORD(node) -> untrusted : untrusted | BIT(node));
#endif
#ifdef DROP_INHERITED_DISTRUST
  untrusted = (has_proof_file -> untrusted & ~BIT(node) : untrusted);
#endif
  commit_node(node, false);
#if !BALLOTS && !defined(DROP_TERM_AT_BOOT)
  row_primary[newest_epoch] = row_primary[NEWEST_VERSION];
  row_term[newest_epoch] = FIRST_TERM(newest_epoch);
  NEWEST_VERSION = newest_epoch;
#endif
  for (cursor : 0 .. offer_count - 1) {
    result = offers[cursor].sender == node && offers[cursor].next_boot == NONE;
    offers[cursor].next_boot = (result -> newest_epoch : offers[cursor].next_boot)
  }
  incarnation[node] = newest_epoch;
  epoch[node] = newest_epoch;
  version[node] = NEWEST_VERSION;
  last[node] = durable[node];
  promise[node] = entry_term[last[node]];
  superseded_promise[node] = 0;
  ADD(restarted, node); REMOVE(admitted, node);
  enter_term(node, row_term[NEWEST_VERSION])
}

/* The disk returns to an older log of this boot, and so lacks its stop record. The monitors detect an older boot. */
#define MAY_ROLL_BACK(node, value) \
  (MAY_RESTART(node) && rollback_count < ROLLBACKS && value < entry_count && IS_NEWER(durable[node], value % ENTRIES))
inline roll_back(node, value) {
  rollback_count++;
  durable[node] = value;
  boot(node, false)
}

/* Safety property 2, for the reads that `node` and `other` could answer now. */
#define MAY_ANSWER(node) (HAS(leading, node) || (HAS(accepted & ~restarted, node) && entry_term[last[node]] == term[node]))
#define SHOWS(node, entry) (CONTAINS(last[node], entry) && (entry_term[entry] < term[node] || CONTAINS(durable[node], entry)))
#ifdef DROP_BALLOT_IN_VERSION
#define HAVE_ONE_VERSION(left, right) (version[left] == version[right])
#else
#define HAVE_ONE_VERSION(left, right) (version[left] == version[right] && BALLOT(term[left]) == BALLOT(term[right]))
#endif
inline check_reads(node, other) {
  pair = BIT(node) | BIT(other);
  if
  :: MAY_ANSWER(node) && MAY_ANSWER(other) && HAVE_ONE_VERSION(node, other) && IS_QUORUM(pair, node) && IS_QUORUM(pair, other) ->
     if
     :: HAS(leading, node) ->
        assert(CONTAINS(last[node], decided));
        /* The answer with `pending_index`. */
        assert(entry_term[proven] != term[node] || CONTAINS(durable[other], proven))
     :: else -> assert(HAS(leading, other) || SHOWS(node, decided) || SHOWS(other, decided))
     fi
  :: else
  fi;
  /* A primary read, which `other` confirms. */
  assert(!(HAS(leading, node) && term[other] == term[node] && MAY_FOLLOW(other) && IS_QUORUM(pair, node)) ||
         CONTAINS(last[node], decided))
}

inline finish_step() {
  for (member : 0 .. NODES - 1) {
    if
    :: RESTARTS > 0 && HAS(leading, member) -> exchange_admissions(member)
    :: else
    fi;
#if EARLY_COMMITS
    if
    :: HAS(leading, member) -> commit_inherited_entries(member)
    :: else
    fi;
#endif
    reported = reported | MAY_CLAIM(member) * BIT(member);
    check_caught_up(member)
  }
  for (member : 0 .. READS * NODES - 1) {
    for (other : 0 .. NODES - 1) { check_reads(member, other) }
  }
#if EARLY_COMMITS || RESTORES
  /* Any other log of a later term could be adopted. This shows a loss one term before property 1 does. */
  for (entry : 1 .. entry_count - 1) { assert(entry_term[entry] <= entry_term[decided] || CONTAINS(entry, decided)) }
#endif
  assert(!MAY_RELEASE || CONTAINS(last[source], decided))
}

#define MAY_WRITE (write_count < WRITES && (!RESTORES || restore_epoch != NONE))

#define node _pid
active [NODES] proctype Member() {
  do
  :: atomic {
       if
       OPTIONS(MAY_LEARN_ROW, learn_row)
       :: d_step { MAY_APPLY_MAP(node) -> apply_next_map(node) }
       FOUR_OPTIONS(MAY_LEARN_BALLOT, learn_ballot)
       FOUR_OPTIONS(MAY_OFFER, offer_ballot)
       FOUR_OPTIONS(MAY_WIN, win_ballot)
       OPTIONS(MAY_ACCEPT, accept_append)
       :: d_step { sync_and_acknowledge(node) }
       :: d_step { HAS(leading, node) && MAY_WRITE -> write_count++; append_entry(node); ADD(writes, last[node]) }
#if EARLY_COMMITS
       OPTIONS(MAY_INHERIT, inherit_entry)
#endif
#if CHANGES > 0
       OPTION(MAY_START_CHANGE, start_change, 3) OPTION(MAY_START_CHANGE, start_change, 5)
       OPTION(MAY_START_CHANGE, start_change, 6) OPTION(MAY_START_CHANGE, start_change, 7)
       OPTION(MAY_START_CHANGE, start_change, 9) OPTION(MAY_START_CHANGE, start_change, 11)
       OPTION(MAY_START_CHANGE, start_change, 13)
       /* An append without entries carries the mark too. */
       :: d_step { MAY_FOLLOW(node) && HAS_PENDING_MARK(node) && !HAS(marked, node) -> accept_mark(node) }
       :: d_step { node == 0 && MAY_SWAP -> best = pending_voters[NEWEST_VERSION]; commit_row(); row_voters[newest_epoch] = best }
#endif
#if RESTARTS > 0
       :: d_step { MAY_RESTART(node) -> boot(node, true) }
#endif
#if ROLLBACKS > 0
       OPTIONS(MAY_ROLL_BACK, roll_back)
       /* A graceful stop and a reboot. */
       :: d_step {
            MAY_RESTART(node) ->
            durable[node] = last[node];
            stop_record[node] = (HAS(untrusted, node) -> NONE : incarnation[node]);
            boot(node, false)
          }
#endif
#if APPOINTMENTS > 0
       FOUR_OPTIONS(MAY_PEER, adopt_log) OPTION(MAY_PEER, adopt_log, 4)
       :: d_step {
            appointment_count < APPOINTMENTS && MAY_CHANGE_ROW && HAS(row_voters[NEWEST_VERSION] & APPOINTED, node) ->
            appointment_count++;
            commit_row();
            lost_epochs = (RESTORES && lost_epochs == 0 -> BIT(newest_epoch) : lost_epochs);
            row_term[newest_epoch] = FIRST_TERM(newest_epoch);
            row_primary[newest_epoch] = node
          }
#endif
#if WAIVERS > 0
       :: d_step {
            HAS(leading, node) && waiver_primary == NONE && map_down[epoch[node]] != 0 ->
            waiver_primary = node; waiver_term = term[node]; waiver_epoch = epoch[node] + 1
          }
       :: d_step { MAY_TAKE_WAIVER(node) && !HAS(leading | waived, node) -> ADD(waived, node) }
       :: d_step { HAS(waived, node) -> REMOVE(waived, node) }
#endif
#if RESTORES > 0
       :: d_step { node == 0 && MAY_RESTORE -> restore_epochs() }
#endif
#if FENCES > 0
       :: d_step { MAY_FENCE(node) -> fence_voters(node) }
#endif
       :: d_step { node == 0 && edit_count < EDITS && MAY_CHANGE_ROW -> edit_count++; commit_row() }
       :: d_step {
            down_count < DOWN_MARKS && (!RESTORES || (lost_epochs == 0 && HAS(APPOINTED, node))) ->
            down_count++; result = !HAS(map_down[newest_epoch], node); commit_node(node, result)
          }
       fi;
       d_step { finish_step() }
     }
  od
}
