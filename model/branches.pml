/* One slot of one author, whose disk is put back or emptied at one of its starts. Two other routers each get any of
 * its versions, in any order. Is a verdict ever gone, at a router that was sent it, although its author never ended it
 * knowingly? Do two routers that were sent the same versions hold the same?
 *
 * There are no dates here, as rank does not depend on them: tests/core/branches_test.cc covers the epochs. A slot keeps
 * KEEP branches. The author has FORGETFUL starts that may lack a verdict: the one that loses the disk, and each later
 * one that is not whole.
 *
 * Each switch takes away one part of the rule:
 * ONE_BRANCH    every start goes on in one branch
 * LIFT_BY_DATE  a lifting ranks above all that was signed before it, and not just above the version that it names
 * STALE_TAG     a start that is not whole leaves the earlier tag on the disk, for a whole one to take up
 * BY_CHANCE     branches rank by their tags alone
 * NO_REDECLARE  an author lets its evicted verdict go
 * FORGETFUL=2   as many forgetful starts as there are branches: this is the limit old-disk-lifts
 */
#define VERSIONS 5
#define KEEP 2
#ifndef FORGETFUL
#define FORGETFUL 1
#endif

/* Sets of versions are bits. A branch is 4 * number + tag. A verdict's rank is even, and its lifting's one higher. */
byte branch[VERSIONS], rank[VERSIONS], signed_so_far;
byte verdicts, ended;
byte disk, disk_tag, backup, backup_tag, tag, used_tags, forgetful;
byte owed; /* verdicts that the author has seen evicted, and is to declare again */
byte sent, kept;
hidden byte i, j, above, is_replaced, last, result, top, other, before;

#define in(set, v) ((set) >> (v) & 1)
#define is_above(a, b) (branch[a] > branch[b] || (branch[a] == branch[b] && \
                        (rank[a] > rank[b] || (rank[a] == rank[b] && a > b))))

/* The highest version of each branch. */
inline keep_heads(set) {
  result = 0;
  for (i : 0 .. VERSIONS - 1) {
    is_replaced = 0;
    for (j : 0 .. VERSIONS - 1) {
      is_replaced = is_replaced || (in(set, j) && branch[j] == branch[i] && is_above(j, i))
    }
    result = result | (in(set, i) && !is_replaced) << i
  }
  set = result
}

/* Of those, the KEEP highest. */
inline keep_highest(set) {
  result = 0;
  for (i : 0 .. VERSIONS - 1) {
    above = 0;
    for (j : 0 .. VERSIONS - 1) { above = above + (in(set, j) && branch[j] > branch[i]) }
    result = result | (in(set, i) && above < KEEP) << i
  }
  set = result
}

inline store(v) {
  disk = disk | 1 << v;
  keep_heads(disk);
  before = disk;
  keep_highest(disk);
  owed = owed | (before & ~disk & verdicts)
}

inline draw_tag() {
  if
  :: !in(used_tags, 1) -> tag = 1
  :: !in(used_tags, 2) -> tag = 2
  :: !in(used_tags, 3) -> tag = 3
  fi;
  used_tags = used_tags | 1 << tag
}

inline sign_verdict() {
  top = VERSIONS;
  for (i : 0 .. VERSIONS - 1) { top = (in(disk, i) && (top == VERSIONS || is_above(i, top)) -> i : top) }
  last = (top == VERSIONS -> 0 : branch[top]);
#ifdef ONE_BRANCH
  branch[signed_so_far] = 4;
  rank[signed_so_far] = 2 * signed_so_far;
#else
  if
  :: last % 4 == tag -> branch[signed_so_far] = last; rank[signed_so_far] = (rank[top] | 1) + 1
#ifdef BY_CHANCE
  :: else -> branch[signed_so_far] = 4 + tag; rank[signed_so_far] = 2 * signed_so_far
#else
  :: else -> branch[signed_so_far] = (last / 4 + 1) * 4 + tag
#endif
  fi;
#endif
  disk_tag = tag;
  verdicts = verdicts | 1 << signed_so_far;
  signed_so_far++;
  store(signed_so_far - 1)
}

proctype version(byte v) {
end:
  do
  :: d_step { in(disk & verdicts, v) && signed_so_far < VERSIONS -> /* the author lifts it */
       branch[signed_so_far] = branch[v];
#ifdef LIFT_BY_DATE
       rank[signed_so_far] = 2 * signed_so_far + 1;
#else
       rank[signed_so_far] = rank[v] + 1;
#endif
       ended = ended | 1 << v;
       signed_so_far++;
       store(signed_so_far - 1) }
  :: d_step { v < signed_so_far && !in(disk, v) -> store(v) } /* the author hears of it */
  :: d_step { v < signed_so_far && !in(sent, v) ->
       sent = sent | 1 << v;
       kept = kept | 1 << v;
       keep_heads(kept);
       keep_highest(kept);
       other = sent; /* the other router gets them all at once */
       keep_heads(other);
       assert((sent & verdicts & ~ended & ~other) == 0); /* none is replaced unseen */
       keep_highest(other);
       assert(kept == other);
       /* One is evicted only after a disk was lost, and only if its author has it, and so will declare it again. */
       assert((sent & verdicts & ~ended & ~kept & ~(forgetful > 0 -> disk | owed : 0)) == 0);
#ifdef NO_REDECLARE
       assert((sent & verdicts & ~ended & ~kept) == 0);
#endif
       other = 0 }
  od
}

inline start_not_whole() {
  draw_tag();
#ifndef STALE_TAG
  disk_tag = 0
#endif
}

init {
  atomic { draw_tag(); run version(0); run version(1); run version(2); run version(3); run version(4) }
end:
  do
  :: d_step { (disk & verdicts) == 0 && signed_so_far < VERSIONS -> sign_verdict() } /* the slot looks free */
  :: d_step { forgetful == 0 -> backup = disk; backup_tag = disk_tag }
  :: d_step { disk_tag != 0 -> tag = disk_tag } /* a start with a whole store */
  :: atomic { used_tags != 14 && forgetful < FORGETFUL -> /* a reboot */
       forgetful = forgetful + (forgetful > 0);
       start_not_whole() }
  :: atomic { used_tags != 14 && forgetful == 0 -> /* the disk is put back; before any backup, it is empty */
       forgetful = 1; disk = backup; disk_tag = backup_tag; backup = 0; backup_tag = 0;
       start_not_whole() }
  od
}
