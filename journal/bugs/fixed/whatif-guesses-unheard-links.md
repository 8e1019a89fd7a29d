# whatif-guesses-unheard-links: `tally whatif` found room on links of which it knew nothing

**State:** fixed.

**Found by.** A tester.

**How it showed.** Given the sockets of both edges and of the router to be drained, it said "There is room", with status 0. The drain then lost 54%: a link of the detour was thin, or in another run drained.

**Cause.** Capacities and drains of links are their ends' word. An end that was not asked stood for an unlimited link with no drain, and only edges counted as missing.

**Fix.** One end's word now tells of a drain by the other. If a link would carry more and neither end was heard, the command names those ends, and exits with 3.

**Not taken.** To take capacities from the certificates. They show neither drains, nor circuits that are down, nor what was measured.

**Test.** `test_it_finds_no_room_on_a_link_that_it_has_not_heard_of` in `test_whatif.py`.

**Cost.** None from a NOC, which asks every router. With a few sockets the status is 3 more often.

**Tester.** Its script holds. Nothing else was tried.
