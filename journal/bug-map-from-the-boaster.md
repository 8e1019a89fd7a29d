# map-from-the-boaster: a liar drew the operator's map, or set the date of a verdict

**State:** partly fixed.
**Known issue:** The map of `tally show links` and the page, and the dates of verdicts, go by most of the routers asked: if half of those lie, links can be shown as down that are not. Ask 2f + 1 routers.

**How it showed.** A router that claimed to reach most others had healthy links shown as accused or down, blanked the page's map,
or froze it with 30,000 routers. One liar could set the date in "Since".

**Cause.** One router's map was used, and the earliest date.

**Fix.** Up to 2f + 2 routers are asked for their maps, and each router, link and state goes by their majority
(`src/cli/incident/map.cc`). A split is `disputed`, and `accused` needs proof. The f earliest and the f latest dates are left out.

**Tried.** Nothing more. Certificates could prove which routers and links exist, but a liar can withhold them, and a link's state
is no one's but its ends' word. A check of signed link states was not attempted.

**Test.** `test_liars_that_come_first_do_not_draw_the_map` and `test_a_liar_sets_neither_the_date_nor_the_reason_of_a_verdict`, in
`tests/e2e/test_proven_blame.py`, fail with only the first fix. The former's last check, two liars of three, is expected to fail.
The first case, in `test_lying_router.py`, passes.

**Cost.** Up to 2f + 2 routers write out a full status, where one did. For a running mesh, "Since" and the spread leave out up to
f correct routers at each end.

**Second reader.** The first fix chose by the commonest claim, so a liar that made that claim and came first still drew the map.
The vote is that reader's.
