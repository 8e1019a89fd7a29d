/* Closed islands: four routers in a line have all started. Any of the disks may hold a conviction, and a store that is
 * proven whole does. Any link may stay cut. Does a router gain a history without it? See src/core/control/sync/history.h.
 *
 * The news of a link may overtake the records that crossed it. Time passes in rounds: in one, every record crosses each
 * link that is up, and the news of every failure arrives. DELTA rounds take a record across the line. The operator's word
 * comes, as `tally resume` waits for it to, when a router's map has shown every link up for that long, and begins a
 * history there. Only the first to do so matters, so only it has a map.
 *
 * Each of these takes a guard away:
 * MAJORITY   most of the routers are enough
 * NO_WAIT    it begins as soon as its map is closed
 * BARE_WORD  a neighbour's word that it has a history may overtake its records
 * NEVER      asserts that not all gain a history: it must fail, or the rule would be safe by doing nothing
 */
#define N 4
#define DELTA (N - 1)
#define ALL ((1 << (N - 1)) - 1)

bit holds[N], history[N], anyone_held;
byte up;     /* a bit for each link; link i joins routers i and i + 1 */
byte first;  /* the router that may begin a history */
byte map;    /* the links that it takes to be up */
byte closed; /* for so many rounds */

#define is_up(link) (up >> (link) & 1)
#ifdef MAJORITY
#define is_closed ((first < 3 && (map & 3) == 3) || (first > 0 && (map & 6) == 6))
#else
#define is_closed (map == ALL)
#endif
#ifdef NO_WAIT
#define may_begin is_closed
#else
#define may_begin (is_closed && closed >= DELTA)
#endif

inline gain_history(r) {
  history[r] = 1;
  assert(holds[r] == anyone_held);
#ifdef NEVER
  assert(!(history[0] && history[1] && history[2] && history[3]))
#endif
}

proctype direction(byte from; byte to; byte link) {
end:
  do
  :: d_step { !is_up(link) -> /* its ends exchange ledgers first */
       holds[to] = holds[to] | holds[from]; holds[from] = holds[to]; up = up | 1 << link }
  :: d_step { is_up(link) -> up = up & ~(1 << link) }
  :: d_step { is_up(link) && holds[from] -> holds[to] = 1 }
#ifdef BARE_WORD
  :: d_step { is_up(link) && history[from] -> gain_history(to) }
#else
  :: d_step { is_up(link) && history[from] -> holds[to] = holds[to] | holds[from]; gain_history(to) }
#endif
  od
}

proctype time() {
  byte r, held;
end:
  do
  :: d_step {
       for (r : 0 .. N - 1) { held = held | holds[r] << r }
       for (r : 0 .. N - 2) {
         if :: is_up(r) && (held >> r & 3) -> holds[r] = 1; holds[r + 1] = 1 :: else fi
       }
       map = map & up;
       closed = (!is_closed -> 0 : (closed < DELTA -> closed + 1 : DELTA));
       r = 0; held = 0
     }
  :: d_step { map = map | up } /* good news may come at once, from any distance */
  :: d_step { may_begin -> gain_history(first) }
  od
}

init {
  byte r;
  atomic {
    select (first : 0 .. N - 1);
    for (r : 0 .. N - 1) {
      if
      :: skip
      :: holds[r] = 1; anyone_held = 1
      :: holds[r] = 1; anyone_held = 1; history[r] = 1
      fi
    }
    for (r : 0 .. N - 2) { run direction(r, r + 1, r); run direction(r + 1, r, r) }
    run time()
  }
}
