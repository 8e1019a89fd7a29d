/* The exception to the epoch rule: a late link verdict does not spoil an epoch whose set is the same whether all the
 * late registers say `lossy` or all say `clean`. Do two routers that seal under it still agree?
 *
 * epochs.pml shows that flooding gives each router, by T + DELTA, whatever the other had by T. This model takes that as
 * given, and tries every such history of the registers on one router's links.
 *
 * ONE_AT_A_TIME    test each late register alone, with the others as they stand
 * LOSSY_ONLY       test only what happens if they all say `lossy`
 */
#define LINKS 3
#define F 1
#define LAST_VERSION 3 /* odd versions say `lossy` */

/* Sets of links are bits. A router with more than F lossy links is lossy as a whole, and its links are not listed. */
#define WHOLE 255
#define count(links) (((links) & 1) + ((links) >> 1 & 1) + ((links) >> 2 & 1))
#define excluded(links) (count(links) > F -> WHOLE : (links))

#define same_if_lossy(r, links) (excluded(lossy[r] | (links)) == excluded(lossy[r]))
#define same_if_clean(r, links) (excluded(lossy[r] & ~(links)) == excluded(lossy[r]))
#define harmless(r, links) (same_if_lossy(r, links) && same_if_clean(r, links))

#if defined(ONE_AT_A_TIME)
#define seals(r) (harmless(r, late[r] & 1) && harmless(r, late[r] & 2) && harmless(r, late[r] & 4))
#elif defined(LOSSY_ONLY)
#define seals(r) same_if_lossy(r, late[r])
#else
#define seals(r) harmless(r, late[r])
#endif

byte lossy[2]; /* at T + DELTA */
byte late[2];  /* registers that changed after T */

init {
  byte link, early0, early1, final0, final1;
  for (link : 0 .. LINKS - 1) {
    select(early0 : 0 .. LAST_VERSION);
    select(early1 : 0 .. LAST_VERSION);
    final0 = (early0 > early1 -> early0 : early1);
    final1 = final0;
    do
    :: final0 < LAST_VERSION -> final0++
    :: final1 < LAST_VERSION -> final1++
    :: break
    od;
    atomic {
      lossy[0] = lossy[0] | (final0 & 1) << link;
      lossy[1] = lossy[1] | (final1 & 1) << link;
      late[0] = late[0] | (final0 != early0) << link;
      late[1] = late[1] | (final1 != early1) << link
    }
  }
  if
  :: seals(0) && seals(1) && lossy[0] != lossy[1] -> assert(excluded(lossy[0]) == excluded(lossy[1]))
  :: else
  fi
}
