/* The mark, at one router: can a start take its store for whole, though it lacks a write that was confirmed?
 * See src/daemon/store/mark.h.
 *
 * Between two starts the store may be put back from a copy, emptied, or lose its last commit, and the host may reboot.
 * A snapshot brings back the mark as well, and the wall clock is then put right, which voids that mark.
 *
 * Each of these takes a guard away:
 * MARK_LATE       a write is confirmed before the mark has it
 * NO_RUN          the mark holds only the count of commits
 * SAME_RUN        a start that is whole keeps the id of the run before it
 * MARK_ALWAYS     the mark is kept while the router has no history
 * NO_CLOCK        the mark does not hold the clock's offset, or the clock of a restored host is not put right
 * MARK_FIRST      a router that gains a history sets its mark before it has stored the note that it must still wait
 * NO_MESH         the store does not name the mesh whose history it has
 */
#define STARTS 4
#define WRITES 3
#define NOTE (1 << WRITES)    /* among the records: see src/core/control/sync/witness_wait.h */
#define FOREIGN (2 << WRITES) /* likewise: the history is another mesh's */

typedef Store { byte id; byte commits; byte records };
Store store, before, copy;
byte mark_id, mark_commits, copied_id, copied_commits;
bit clock_moved;  /* since the mark was set */
byte id = 1;  /* of this run of tallyd */
byte confirmed;   /* a bit for each write. Neighbours with a history hold these too */
byte starts = 1, writes;
bit running = 1, history = 1, must_wait;
mtype = { IDLE, SYNCED, HALF_DONE };
mtype step = IDLE;

inline assign(to, from) { to.id = from.id; to.commits = from.commits; to.records = from.records }
inline commit(added) {
  assign(before, store); store.id = id; store.commits++; store.records = store.records | added; step = SYNCED
}
inline erase_mark() { mark_id = 0; mark_commits = 0; clock_moved = 0 }
inline set_mark() {
#ifdef MARK_ALWAYS
  mark_id = store.id; mark_commits = store.commits
#else
  if :: history -> mark_id = store.id; mark_commits = store.commits :: else fi
#endif
}
inline confirm() { if :: history -> confirmed = confirmed | store.records & ~NOTE :: else fi }
inline gain_history(note) { /* from a neighbour */
  commit(confirmed | note); store.records = store.records & ~FOREIGN; history = 1; must_wait = 1
}

#ifdef NO_RUN
#define fits (mark_id != 0 && store.commits >= mark_commits)
#else
#define fits (mark_id != 0 && store.id == mark_id && store.commits >= mark_commits)
#endif
#ifdef NO_CLOCK
#define is_whole fits
#else
#define is_whole (fits && !clock_moved)
#endif

inline start() {
  starts++; running = 1;
#ifdef NO_MESH
  history = is_whole;
#else
  history = is_whole && !(store.records & FOREIGN);
#endif
  if :: !is_whole -> erase_mark() :: else fi;
#ifdef SAME_RUN
  id = (history -> store.id : starts);
#else
  id = starts;
#endif
  assert(!history || (confirmed & ~store.records) == 0);
  assert(!history || !must_wait || store.records & NOTE)
}

active proctype router() {
end:
  do
  :: d_step { running && step == IDLE && writes < WRITES -> commit(1 << writes); writes++ }
#ifdef MARK_FIRST
  :: d_step { running && step == IDLE && !history -> gain_history(0) }
  :: d_step { running && step == IDLE && history && must_wait && !(store.records & NOTE) -> commit(NOTE) }
#else
  :: d_step { running && step == IDLE && !history -> gain_history(NOTE) }
#endif
#ifdef MARK_LATE
  :: d_step { running && step == SYNCED -> confirm(); step = HALF_DONE }
  :: d_step { running && step == HALF_DONE -> set_mark(); step = IDLE }
#else
  :: d_step { running && step == SYNCED -> set_mark(); step = HALF_DONE }
  :: d_step { running && step == HALF_DONE -> confirm(); step = IDLE }
#endif
  :: d_step { running -> running = 0; history = 0; step = IDLE }
  :: d_step { assign(copy, store); copied_id = mark_id; copied_commits = mark_commits }
  :: d_step { !running -> assign(store, copy); assign(before, copy) }
  :: d_step { !running -> assign(store, copy); assign(before, copy); /* a snapshot */
              mark_id = copied_id; mark_commits = copied_commits; clock_moved = 1 }
  :: d_step { !running -> assign(store, before) }
  :: d_step { !running -> store.id = 0; store.commits = 0; store.records = 0; assign(before, store) }
  :: d_step { !running -> erase_mark() }
  :: d_step { !running && starts < STARTS - 1 -> /* a run in another mesh */
              starts++; store.id = starts; store.commits = 1; store.records = FOREIGN; assign(before, store);
              mark_id = starts; mark_commits = 1; clock_moved = 0 }
  :: d_step { !running && starts < STARTS -> start() }
  od
}
