/*
 * A voter that holds only the log from its start index: rule C's backfill, with rules R, P and V. spec/README.md lists
 * the abstractions. group.pml and takeover.pml show that the committed entries form one log, which this model assumes.
 *
 * Nodes 0, 1 and 3 are the first voters, and node 2 replaces node 3. With SKIPS=1, node 2 is a voter from the start,
 * and becomes log-only for lack of space. A macro named DROP_* removes one clause.
 */

#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef READS
#define READS 0
#endif
#ifndef FORMER
#define FORMER 0
#endif
#ifndef SKIPS
#define SKIPS 0
#endif
#define STAND_IN 2
#define NO_ANSWER 255

#include "sets.pml"

#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* The committed log of one key. An index in neither set is an entry of another key. */
byte last_index;
byte puts, deletes;
byte voters = BIT(0) | BIT(1) | BIT(3 - SKIPS);

/* The copies. `record` is the index of the key's put or tombstone, or 0. */
byte applied[4], record[4], horizon[4];

/* The stand-in. */
bool has_joined = SKIPS, has_page, is_copied;
byte log_only_index; /* 0 once it holds every record. */
byte required_index, source_horizon;
byte page_record, page_applied; /* With `source_horizon`, a page in flight. */

/* A pair read. */
bool is_reading;
byte read_floor, first_reader, first_answer = NO_ANSWER, first_value;

hidden byte newest, member, count, answer, value;

#define IS_LOG_ONLY(node) (node == STAND_IN && log_only_index != 0)
#define EXISTS(node) (node == STAND_IN -> has_joined : node != 3 || !SKIPS)
#define VALUE_OF(index) (HAS(puts, index) -> index : 0)

/* newest = the key's newest write through `index`. */
inline find_newest(index) {
  newest = index;
  do
  :: newest != 0 && !HAS(puts | deletes, newest) -> newest--
  :: else -> break
  od;
  skip
}

/* Property: a copy that counts as whole has the key's newest write, or has purged it as a tombstone. */
inline check_copies() {
  for (member : 0 .. 3) {
    find_newest(applied[member]);
    assert(!EXISTS(member) || IS_LOG_ONLY(member) || record[member] >= newest ||
           (record[member] == 0 && HAS(deletes, newest) && newest <= horizon[member]))
  }
  /* Property: after any one failure, a whole copy can get every committed entry from the other voter. */
  assert(!HAS(voters, STAND_IN) || READS || (applied[0] >= log_only_index && applied[1] >= log_only_index))
}

inline apply_entry(node) {
  applied[node]++;
  record[node] = (HAS(puts | deletes, applied[node]) -> MAX(record[node], applied[node]) : record[node])
}

/* Rule W. `node` and `other` are a pair with the whole log. */
#define MAY_COMMIT(node, other)                                                          \
  (last_index < ENTRIES && node < other && HAS(voters, node) && HAS(voters, other) &&   \
   applied[node] == last_index && applied[other] == last_index)

inline commit_entry(node, other, put_bit, delete_bit) {
  last_index++;
  puts = puts | (put_bit << last_index);
  deletes = deletes | (delete_bit << last_index);
  apply_entry(node);
  apply_entry(other)
}
inline commit_put(node, other) { commit_entry(node, other, 1, 0) }
inline commit_delete(node, other) { commit_entry(node, other, 0, 1) }
inline commit_other_key(node, other) { commit_entry(node, other, 0, 0) }

/* Rule C. No horizon passes a voter, or a learner that follows. */
#ifdef DROP_KEPT_TOMBSTONES
#define KEEPS_TOMBSTONES(node) false
#else
#define KEEPS_TOMBSTONES(node) (IS_LOG_ONLY(node) && !SKIPS)
#endif
#define IS_PAST_HORIZON(member, node) (applied[member] > horizon[node])
#define MAY_PURGE(node)                                                                                    \
  (EXISTS(node) && !KEEPS_TOMBSTONES(node) && IS_PAST_HORIZON(0, node) && IS_PAST_HORIZON(1, node) &&      \
   IS_PAST_HORIZON(node, node) && (!HAS(voters, 3) || IS_PAST_HORIZON(3, node)) &&                         \
   (!has_joined || IS_PAST_HORIZON(STAND_IN, node)))

inline raise_horizon(node, index) {
  horizon[node] = MAX(horizon[node], index);
  record[node] = (HAS(deletes, record[node]) && record[node] <= horizon[node] -> 0 : record[node])
}

#ifdef DROP_SOURCE_RANGE
#define COVERS(source, node) true
#else
#define COVERS(source, node) (!IS_LOG_ONLY(source) || applied[node] >= log_only_index)
#endif
#define MAY_CATCH_UP(node, source) \
  (EXISTS(node) && EXISTS(source) && applied[source] > applied[node] && COVERS(source, node))

/* A page of a catch-up that does not finish. */
inline copy_record(node, source) {
  record[node] = (record[source] > applied[node] -> MAX(record[node], record[source]) : record[node])
}

inline catch_up(node, source) {
  if
  :: horizon[source] > applied[node] -> assert(!HAS(voters, node)); record[node] = record[source] /* A rebuild. */
  :: else -> copy_record(node, source)
  fi;
  applied[node] = applied[source];
  if
  :: !KEEPS_TOMBSTONES(node) -> raise_horizon(node, horizon[source])
  :: else
  fi;
  check_copies()
}

/* A copy without a record of the key may leave out a tombstone that all others have applied. */
#ifdef DROP_OTHERS_AT_TOMBSTONE
#define HAS_APPLIED(member, index, node) true
#else
#define HAS_APPLIED(member, index, node) (member == node || applied[member] >= index)
#endif
#define MAY_OMIT(node, source)                                                                           \
  (MAY_CATCH_UP(node, source) && horizon[source] <= applied[node] &&                                     \
   record[node] == 0 && !KEEPS_TOMBSTONES(node) && HAS(deletes, record[source]) &&                       \
   record[source] > applied[node] && record[source] <= applied[source] &&                                \
   HAS_APPLIED(0, record[source], node) && HAS_APPLIED(1, record[source], node) &&                       \
   (!HAS(voters, 3) || HAS_APPLIED(3, record[source], node)) &&                                          \
   (!has_joined || HAS_APPLIED(STAND_IN, record[source], node)))

inline omit_tombstone(node, source) {
  applied[node] = applied[source];
  raise_horizon(node, horizon[source]);
#ifndef DROP_OMITTED_HORIZON
  raise_horizon(node, record[source]);
#endif
  check_copies()
}

/* The stand-in takes the position of a voter, and no record. */
#define MAY_JOIN(node, source)                                                       \
  (node == STAND_IN && !has_joined && HAS(voters, source) && applied[source] != 0 && \
   applied[source] >= record[node])

/* Before that, it may have been a member, and keep a record of that time. */
#define MAY_KEEP(node, source) (FORMER && MAY_JOIN(node, source) && record[source] <= applied[source])
inline keep_former_record(node, source) { record[node] = record[source] }

inline join_log(node, source) {
  has_joined = true;
  applied[node] = applied[source];
  log_only_index = applied[source];
  horizon[node] = horizon[source]
}

/* A voter takes the position of a source, and only the records that follow the index of its permit. */
#define PERMIT_INDEX (applied[0] < applied[1] -> applied[0] : applied[1])
#define MAY_SKIP(node, source) (SKIPS && node == STAND_IN && source < 2 && PERMIT_INDEX > applied[node])

inline skip_records(node, source) {
  log_only_index = PERMIT_INDEX;
  record[node] = (record[source] > log_only_index -> MAX(record[node], record[source]) : record[node]);
  applied[node] = applied[source];
  raise_horizon(node, horizon[source]);
  has_page = false;
  is_copied = false;
  required_index = 0;
  source_horizon = 0;
  page_record = 0;
  page_applied = 0;
  check_copies()
}

/* Such a voter purges tombstones, so an older page could bring a deleted put back. */
#ifdef DROP_PAGE_HORIZON
#define IS_PAGE_USABLE true
#else
#define IS_PAGE_USABLE (!SKIPS || page_applied >= horizon[STAND_IN])
#endif

#ifdef DROP_SOURCE_APPLIED
#define HAS_REACHED_START(source) true
#else
#define HAS_REACHED_START(source) (applied[source] >= log_only_index)
#endif
#define MAY_READ_PAGE(node, source) \
  (IS_LOG_ONLY(node) && !is_copied && source != node && EXISTS(source) && HAS_REACHED_START(source))

inline read_page(node, source) {
  has_page = true;
  page_record = (record[source] <= log_only_index -> record[source] : 0);
#ifdef DROP_COPIED_RECORD_INDEX
  page_applied = applied[source];
#else
  page_applied = MAX(applied[source], record[source]);
#endif
  source_horizon = horizon[source]
}

inline install_page() {
#ifndef DROP_ERASE_UNLISTED
  record[STAND_IN] = (record[STAND_IN] <= log_only_index -> 0 : record[STAND_IN]);
#endif
  record[STAND_IN] = MAX(record[STAND_IN], page_record);
#ifndef DROP_REQUIRED_INDEX
  required_index = page_applied;
#endif
  is_copied = true;
  has_page = false;
  page_record = 0;
  page_applied = 0
}

inline finish_backfill() {
#ifndef DROP_SOURCE_HORIZON
  raise_horizon(STAND_IN, source_horizon);
#endif
  log_only_index = 0;
  required_index = 0;
  source_horizon = 0;
  check_copies()
}

/* Rule V. The barrier puts the whole log on the stand-in and on one other voter. */
#ifdef DROP_VOTERS_AT_START
#define ARE_VOTERS_AT_START true
#else
#define ARE_VOTERS_AT_START (applied[0] >= log_only_index && applied[1] >= log_only_index)
#endif
#define MAY_SWAP                                                                   \
  (has_joined && !HAS(voters, STAND_IN) && applied[STAND_IN] == last_index &&      \
   (applied[0] == last_index || applied[1] == last_index) && ARE_VOTERS_AT_START)

/* Rule R. A pair read sees every write that was committed before it began. */
#ifdef DROP_ABSENT_AT_ZERO
#define ABSENT_INDEX(node) horizon[node]
#else
#define ABSENT_INDEX(node) (IS_LOG_ONLY(node) -> 0 : horizon[node])
#endif

inline check_value(result) {
  /* An absent key needs a delete from the floor on, or no write before the read. */
  assert((result != 0 -> result >= read_floor : read_floor == 0 || (deletes >> read_floor) != 0))
}

inline end_read() {
  is_reading = false;
  read_floor = 0;
  first_reader = 0;
  first_answer = NO_ANSWER;
  first_value = 0
}

inline answer_read(node) {
  answer = (record[node] != 0 -> record[node] : ABSENT_INDEX(node));
  value = VALUE_OF(record[node]);
  if
  :: first_answer == NO_ANSWER -> first_reader = node; first_answer = answer; first_value = value
  :: else ->
     /* Either answer may win a tie. */
     if
     :: answer >= first_answer -> check_value(value)
     :: else
     fi;
     if
     :: first_answer >= answer -> check_value(first_value)
     :: else
     fi;
     end_read()
  fi
}

/* Rule P. Any voter with the whole log may be the primary, which answers reads, conditions and listings alone. */
#ifdef DROP_WHOLE_PRIMARY
#define MAY_SERVE(node) true
#else
#define MAY_SERVE(node) !IS_LOG_ONLY(node)
#endif

#define node _pid
active [4] proctype Member() {
  do
  FOUR_OPTIONS(MAY_COMMIT, commit_put)
  FOUR_OPTIONS(MAY_COMMIT, commit_delete)
  FOUR_OPTIONS(MAY_COMMIT, commit_other_key)
  FOUR_OPTIONS(MAY_CATCH_UP, copy_record)
  FOUR_OPTIONS(MAY_CATCH_UP, catch_up)
  FOUR_OPTIONS(MAY_OMIT, omit_tombstone)
  FOUR_OPTIONS(MAY_KEEP, keep_former_record)
  FOUR_OPTIONS(MAY_JOIN, join_log)
  FOUR_OPTIONS(MAY_SKIP, skip_records)
  FOUR_OPTIONS(MAY_READ_PAGE, read_page)
  :: d_step { EXISTS(node) && applied[node] < last_index -> apply_entry(node); check_copies() }
  :: d_step { MAY_PURGE(node) -> raise_horizon(node, horizon[node] + 1) }
  :: d_step { node == STAND_IN && has_page && IS_PAGE_USABLE -> install_page() }
  :: d_step { IS_LOG_ONLY(node) && is_copied && applied[node] >= required_index -> finish_backfill() }
  :: d_step { node == STAND_IN && MAY_SWAP -> voters = BIT(0) | BIT(1) | BIT(STAND_IN); check_copies() }
  :: d_step {
       READS && node == 0 && HAS(voters, STAND_IN) && !is_reading ->
       is_reading = true;
       find_newest(last_index);
       read_floor = newest
     }
  :: d_step {
       is_reading && HAS(voters, node) && (first_answer == NO_ANSWER || first_reader != node) &&
       !(SKIPS && IS_LOG_ONLY(node)) ->
       answer_read(node)
     }
  :: d_step {
       HAS(voters, node) && applied[node] == last_index && MAY_SERVE(node) ->
       find_newest(last_index);
       assert(VALUE_OF(record[node]) == VALUE_OF(newest))
     }
  od
}
