/*
 * Rule R, for group.pml. One read runs at a time. It starts when its first request arrives, which is the worst case
 * for staleness.
 */

#define IDLE 0
#define VOTER_REPLIED 1   /* Pair read: one reply has arrived. */
#define PRIMARY_REPLIED 2
#define PRIMARY_WAITS 3   /* Pair read: the primary waits for the commit of `read_entry`. */
#define CONFIRMING 4      /* Primary read: it collects confirmations. */

byte read_state;
byte read_floor;   /* The newest write that a client had seen when the read started. */
byte read_node;    /* The first to reply, or the primary that waits. */
byte read_entry;
byte read_term;
byte read_version; /* With `read_mark`, from the first reply. */
byte read_mark;
byte read_set;     /* The members that have replied or confirmed. */
byte read_index;   /* With PENDING_READS: the first reply's `durable_index` or `pending_index`. */
bit read_committed, read_acknowledged;

hidden byte reply_entry, reply_index, visible, reply_committed, reply_acknowledged, pair;

inline start_read(state, node) {
  read_state = state;
  find_newest_write(decided);
  read_floor = cursor;
  read_node = node;
  find_newest_write(last[node]);
  read_entry = cursor
}

inline reset_read() {
  read_state = IDLE;
  read_floor = 0; read_node = 0; read_entry = 0; read_term = 0; read_version = 0; read_mark = 0; read_set = 0;
  read_index = 0; read_committed = 0; read_acknowledged = 0
}

/* Safety property 2: a read returns nothing older than what any client saw before it started. */
inline return_entry(position) {
  assert(INDEX_OF(position) >= INDEX_OF(read_floor));
  decide(position)
}

/*
 * Drops a read that can neither be stale nor reveal a new entry: `log` and the first reply both hold `read_floor` or a
 * newer write, and the first reply is no part of a proof that an undecided entry is committed.
 */
inline prune_read(log) {
  find_newest_write(log);
  result = INDEX_OF(cursor) >= INDEX_OF(read_floor) && INDEX_OF(read_entry) >= INDEX_OF(read_floor) &&
           (read_committed || !read_acknowledged);
#if !defined(DROP_COMMIT_PROOF) && !defined(DROP_PRIMARY_COMMIT_WAIT)
  if
  :: result -> reset_read()
  :: else
  fi
#endif
}

inline record_row(node) {
  read_version = version[node];
  read_mark = MARK(node);
  read_set = BIT(node)
}

/* visible = the longer of `visible` and the longest prefix that the log of `node` shares with `log`. */
inline extend_visible(node, log) {
  for (entry_index : INDEX_OF(visible) + 1 .. INDEX_OF(last[node])) {
    find_prefix(last[node], entry_index);
    entry = cursor;
    check_contains(log, entry);
    visible = (result -> entry : visible)
  }
  skip
}

/* A replica shows its durable and inherited entries and, with `has_applied`, the other committed ones. */
inline make_reply(node, has_applied) {
  visible = 0;
  extend_visible(node, base[TERM(node)]);
#ifndef DROP_DURABLE_ANSWER
  extend_visible(node, durable[node]);
#endif
  if
  :: has_applied -> extend_visible(node, decided)
  :: else
  fi;
  reply_index = PENDING_READS * INDEX_OF(visible);
  find_newest_write(visible);
  reply_entry = cursor;
  check_contains(decided, reply_entry);
  reply_committed = result;
  check_contains(durable[node], reply_entry);
  reply_acknowledged = (result && TERM_OF(reply_entry) == TERM(node))
}

/* result = whether the row and mark of `node` form a valid pair with the first reply. */
inline check_pair(node) {
  pair = read_set | BIT(node);
  result = HAS_PAIR(pair, row_voters[read_version]);
#ifndef DROP_EQUAL_VERSIONS
  result = result && version[node] == read_version;
#endif
#ifndef DROP_PENDING_CHECK
  result = result && (read_mark == 0 || HAS_PAIR(pair, read_mark)) && (MARK(node) == 0 || HAS_PAIR(pair, MARK(node)));
#endif
}

#ifdef DROP_PENDING_INDEX_CHECK
#define IS_BELOW_PENDING(durable_index, pending_index) true
#else
#define IS_BELOW_PENDING(durable_index, pending_index) (pending_index == 0 || durable_index < pending_index)
#endif

inline finish_pair_read(node, has_applied) {
  make_reply(node, has_applied);
  check_pair(node);
  if
  :: result && read_state == PRIMARY_REPLIED && IS_BELOW_PENDING(reply_index, read_index) -> return_entry(read_entry)
  :: result && read_state == VOTER_REPLIED ->
     chosen = (INDEX_OF(reply_entry) > INDEX_OF(read_entry) -> reply_entry : read_entry);
     /* Of two entries at one index, the client may take the one that is known to be committed. */
     chosen = (INDEX_OF(reply_entry) == INDEX_OF(chosen) && reply_committed -> reply_entry : chosen);
#ifdef DROP_COMMIT_PROOF
     result = true;
#else
     result = (chosen == read_entry && read_committed) || (chosen == reply_entry && reply_committed) ||
              (read_entry == reply_entry && read_acknowledged && reply_acknowledged);
#endif
     if
     :: result -> return_entry(chosen)
     :: else
     fi
  :: else
  fi;
  reset_read()
}

/* The primary replies once its entry is committed, with the row that it has by then. */
inline reply_from_primary(node) {
  check_contains(decided, read_entry);
#ifdef DROP_PRIMARY_COMMIT_WAIT
  result = true;
#endif
  if
  :: result && read_set == 0 -> read_state = PRIMARY_REPLIED; read_term = 0; record_row(node)
  :: result && read_set != 0 ->
     check_pair(node);
     if
     :: result -> return_entry(read_entry)
     :: else
     fi;
     reset_read()
  :: else
  fi
}

/*
 * The primary replies at once with the write before index `pending`, where it takes the key's oldest uncommitted write
 * to be. That may be any write that it has not committed by count, if all earlier ones are committed.
 */
#ifdef DROP_OWN_TERM_PENDING
#define FIRST_PENDING_INDEX(node) 1
#else
#define FIRST_PENDING_INDEX(node) (INDEX_OF(base[TERM(node)]) + 1)
#endif
#define MAY_REPLY_PENDING(node, pending)                                                                \
  (HAS(leading, node) && (read_state == IDLE || (read_state == VOTER_REPLIED && read_node != node)) && \
   pending > committed[TERM(node)] && pending >= FIRST_PENDING_INDEX(node) && pending <= INDEX_OF(last[node]))
inline reply_with_pending_index(node, pending) {
  find_prefix(last[node], pending);
  entry = cursor;
  find_prefix(last[node], pending - 1);
  candidate = cursor;
  find_newest_write(candidate);
  reply_entry = cursor;
  check_contains(decided, reply_entry);
  result = result && HAS(writes[TERM_OF(entry)], pending);
  if
  :: result && read_state == IDLE ->
     start_read(PRIMARY_REPLIED, node); record_row(node);
     read_entry = reply_entry; read_index = pending;
     prune_read(last[node])
  :: result && read_state == VOTER_REPLIED ->
     check_pair(node);
     if
     :: result && IS_BELOW_PENDING(read_index, pending) -> return_entry(reply_entry)
     :: else
     fi;
     reset_read()
  :: else
  fi
}

inline finish_primary_read(node) {
  check_contains(decided, read_entry);
  if
  :: result -> return_entry(read_entry); reset_read()
  :: else
  fi
}

#ifdef DROP_ACCEPT_BEFORE_ANSWER
#define MAY_ANSWER(node) (PAIR_READS && HAS(VOTERS(node), node) && primary[TERM(node)] != node)
#else
#define MAY_ANSWER(node) (PAIR_READS && HAS(VOTERS(node) & accepted, node) && primary[TERM(node)] != node)
#endif
#define STILL_LEADS(node) (read_node == node && HAS(leading, node) && TERM(node) == read_term)
#ifdef DROP_CONFIRMATION
#define IS_CONFIRMED(node) true
#else
#define IS_CONFIRMED(node) IS_QUORUM(read_set, node)
#endif

#define REPLICA_OPTIONS(has_applied)                                                                                  \
  :: d_step {                                                                                                         \
       read_state == IDLE && MAY_ANSWER(node) ->                                                                      \
       start_read(VOTER_REPLIED, node); record_row(node); make_reply(node, has_applied);                              \
       read_entry = reply_entry; read_index = reply_index;                                                            \
       read_committed = reply_committed; read_acknowledged = reply_acknowledged;                                      \
       prune_read(term_last[TERM(node)])                                                                              \
     }                                                                                                                \
  :: d_step {                                                                                                         \
       (read_state == VOTER_REPLIED || read_state == PRIMARY_REPLIED) && read_node != node && MAY_ANSWER(node) ->     \
       finish_pair_read(node, has_applied)                                                                            \
     }

/*
 * A primary read here does not wait for the term's no-op. The product does, and so answers in a subset of these cases.
 */
#define READ_OPTIONS                                                                                                  \
  REPLICA_OPTIONS(false) REPLICA_OPTIONS(true)                                                                        \
  :: d_step {                                                                                                         \
       PAIR_READS && read_state == IDLE && HAS(leading, node) -> start_read(PRIMARY_WAITS, node);                     \
       read_term = TERM(node); prune_read(last[node])                                                                 \
     }                                                                                                                \
  :: d_step {                                                                                                         \
       read_state == VOTER_REPLIED && read_node != node && HAS(leading, node) ->                                      \
       read_state = PRIMARY_WAITS; read_node = node; read_term = TERM(node);                                          \
       find_newest_write(last[node]); read_entry = cursor; read_index = 0; read_committed = 0; read_acknowledged = 0  \
     }                                                                                                                \
  :: d_step { read_state == PRIMARY_WAITS && read_set == 0 && read_node != node && MAY_ANSWER(node) ->                \
              record_row(node) }                                                                                      \
  :: d_step { read_state == PRIMARY_WAITS && STILL_LEADS(node) -> reply_from_primary(node) }                          \
  :: d_step {                                                                                                         \
       PRIMARY_READS && read_state == IDLE && HAS(leading, node) -> start_read(CONFIRMING, node);                     \
       read_term = TERM(node); read_set = BIT(node); prune_read(last[node])                                           \
     }                                                                                                                \
  :: d_step { read_state == CONFIRMING && TERM(node) == read_term && !HAS(read_set, node) ->                          \
              read_set = read_set | BIT(node) }                                                                       \
  :: d_step { read_state == CONFIRMING && STILL_LEADS(node) && IS_CONFIRMED(node) -> finish_primary_read(node) }      \
  :: d_step { read_state != IDLE -> reset_read() }
