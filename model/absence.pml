/* Vouching: three routers in a line, of which each may be stopped, restarted, wiped or cut off, any number of times.
 * Once, a verdict is stored by all that run, two at least. Does a router then get a history that lacks it?
 * See src/core/control/sync/absence.h and refusals.h. Records cross a link at once here: history.pml has their delay.
 *
 * Each of these takes a guard away:
 * SHORT_STOP    a start may pass for no absence, as by a clock, or after a second restart
 * CUTS          a link may be down between running routers when the verdict comes: journal/bugs/open/empty-pair-votes.md
 * HEAD_COUNT    routers without a history count toward half of the mesh
 * ANY_MESH      a store that is whole in another mesh is whole in this one
 * NO_REFUSALS   a link on which a record was refused counts like any other
 * NEVER         asserts that no wiped router gets the verdict with a history: it must fail, or the rule would do nothing
 */
#define N 3

bit running[N], holds[N], history[N], absent[N];
bit refuses[N]; /* its operator.pub is too old for the verdict */
bit up[N - 1];  /* link i joins routers i and i + 1 */
bit is_stored;

#define vouches(r) (history[r] && !absent[r])
#ifdef CUTS
#define may_store(r) up[r > 0]
#else
#define may_store(r) (up[r > 0] && up[0] == running[0] && up[1] == running[2])
#endif
#ifdef NO_REFUSALS
#define hears(to, from, link) up[link]
#else
#define hears(to, from, link) (up[link] && holds[to] >= holds[from])
#endif
#ifdef HEAD_COUNT
#define counts(r) true
#else
#define counts(r) history[r]
#endif

inline pass(to, from, link) { holds[to] = holds[to] | (up[link] && holds[from] && !refuses[to]) }
inline flood() { pass(1, 0, 0); pass(1, 2, 1); pass(0, 1, 0); pass(2, 1, 1) }

proctype direction(byte from; byte to; byte link) {
end:
  do
  :: d_step { !up[link] && running[from] && running[to] -> up[link] = 1; flood() }
  :: d_step { up[link] -> up[link] = 0 }
  :: d_step { absent[to] && hears(to, from, link) && vouches(from) ->
#ifdef NEVER
       assert(history[to] || !is_stored);
#endif
       assert(holds[to] == is_stored); history[to] = 1; absent[to] = 0 }
  /* Two are over half of the mesh. */
  :: d_step { history[to] && absent[to] && hears(to, from, link) && counts(from) ->
       assert(holds[to] == is_stored); absent[to] = 0 }
  od
}

proctype host(byte r) {
end:
  do
  :: d_step { running[r] -> running[r] = 0; up[r > 0] = 0; up[r > 1] = 0 }
  :: d_step { !running[r] -> holds[r] = 0; history[r] = 0 }
  :: d_step { !running[r] -> holds[r] = 0; history[r] = 0; refuses[r] = is_stored } /* an old image */
#ifdef ANY_MESH
  :: d_step { !running[r] -> holds[r] = 0; history[r] = 1 }
#endif
#ifdef SHORT_STOP
  :: d_step { !running[r] -> running[r] = 1; absent[r] = !history[r] }
#endif
  :: d_step { !running[r] -> running[r] = 1; absent[r] = 1 }
  :: d_step { !is_stored && may_store(r) -> is_stored = 1; holds[r] = 1; flood() }
  od
}

init {
  byte r;
  atomic {
    for (r : 0 .. N - 1) { running[r] = 1; history[r] = 1; run host(r) }
    for (r : 0 .. N - 2) { up[r] = 1; run direction(r, r + 1, r); run direction(r + 1, r, r) }
  }
}
