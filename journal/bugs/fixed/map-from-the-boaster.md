# map-from-the-boaster: a liar drew the operator's map, or set the date of a verdict

**State:** fixed.

**How it showed.** A router that claimed to reach most others had healthy links shown as accused or down, blanked the page's map,
or froze it with 30,000 routers. One liar could set the date in "Since".

**Cause.** One router's map was used, and the earliest date.

**Fix.** Up to 2f + 2 routers are asked for their maps (`src/cli/incident/map.cc`). Where these differ, each hands over the
certificates and signed advertisements in question, by the new command `advertisement`, and the latest that verify decide which
routers and links there are, which are down, and each router's generation (`signed_map.cc`). So one correct router is enough. The
rest goes by majority, as all does without the operator's key. A split is `disputed`, and `accused` needs proof. The f earliest and
the f latest dates are left out.

If 2f routers or fewer are asked, and they differ on what is `lossy` or `unstable`, each hands over the signed declarations of those links' and segments' ends, liftings included, by the new command `declarations` (`declarations.cc`).
The tool draws the excluded set from those, the pardons and the proven blame. That decides the link's state, whether the verdict is doubted, and its epoch and reason. So one correct router is enough here too.
If so few give dates that are over 6 s beyond those shown, `tally explain` gives the whole range and calls the date disputed. Of 2f + 1 or more, a majority includes a correct router, and nothing changes.

**Tried.** To check a map on which all agree would not help. An advertisement is signed only when something changes, so liars can
replay one from when a link was down, and nothing but a later one shows it to be old. Dates and `full` are signed by no one, and signing
them would not help: each is one router's own experience. A correct router may have been told of a verdict late, or have heard of no overflow, so two liars
beside one correct router can say exactly what two correct routers say beside one liar.
That routers now [prove their names](harm-on-anothers-route.md) does not end it: liars hold their real keys, and the router whose old advertisement they show is not asked.
Nor does [a muster](../open/paused-answers.md), though its answers are fresh: liars can leave them out, and are then just like correct routers that were cut off while that link was down. Those must be believed, so for links that are shown as down no fix is possible.
The same holds for a declaration that was lifted later. One that was never signed could be caught, but is not looked for if all agree: liars that are alone would only have to
pass for routers of the last release, which have no such command and must be believed during an upgrade.

**Test.** Both tests of `tests/e2e/test_declarations.py` fail without the last fix.
`test_one_correct_router_is_enough_for_the_map` and `test_an_old_or_forged_advertisement_counts_for_nothing_beside_the_latest`,
in `tests/e2e/test_weighed_words.py`, fail with the vote alone. The latter's last check, of liars only, is expected to fail.
`test_liars_that_come_first_do_not_draw_the_map` and `test_a_liar_sets_neither_the_date_nor_the_reason_of_a_verdict`, in
`test_proven_blame.py`, fail with only the first fix. The former's checks of the vote now also run without the key. The first case,
in `test_lying_router.py`, passes.

**Cost.** Few routers that differ are asked once more for each end in question, for at most 10 s. If none of them has that command yet, the verdicts are doubted, and the links in dispute are shown as up or down.
A compromised router among those few can show a declaration of its own, or a lifting, that it has sent to no one else. The page and `show exclusions` give the middle date without the range.
Up to 2f + 2 routers write out a full status, where one did. Each is asked once more for each router in dispute, for at
most 10 s. For a running mesh, "Since" and the spread leave out up to f correct routers at each end.

**Second reader.** The first fix chose by the commonest claim, so a liar that made that claim and came first still drew the map.
The vote is that reader's. Another found that two liars of three won it, and that one of two could add routers and links, double
each link by swapping its ends, and set generations. The check of signatures is that reader's.
A third cut one of two correct routers off before a real `unstable` verdict: the links were `disputed` before the last fix, and are now `unstable`. If both routers still run a release without the command, they are shown as up, which is worse than before. One liar of four could not hide a declaration by putting a dead certificate in it.

**Narrowed.** A link is now shown as down, `lossy` or `unstable` only if more than f routers [sign that they hold that now](../../decisions/signed-answers.md), and otherwise as `unproven`. So correct routers that were cut off are no longer simply believed: their answer may be behind.
The expected failure demands `up`, and gets `unproven`. Signers are asked only about what is to be shown, so liars can still leave things out. `test_signed_answers.py -k only_f_routers` fails without this.

A second reader found two more things that lone liars can do. One gave a true convict a namesake that does not exist: the conviction is then `unproven`, and the exit status 0, although the signers hold it.
A correct router that lacks a certificate of the operator's folder looks much the same. Another logged a verdict that its status lacked, and `watch` printed it without signers, as it does one that has been replaced. The second is an expected failure in `test_thinned_answers.py`.

**Narrowed again.** A conviction that is given under a namesake's name no longer counts as shown, so the answer may be behind. A signer's own list of convicts counts, even if the asker has left the item out of its query.
And each signer signs how many verdicts it holds: if at most f routers are heard and they show fewer, the answer may be behind. So a lone liar can no longer have "Nothing is excluded" said with status 0.
See `test_a_liar_cannot_hide_an_accusation_in_silence` and `test_a_liar_cannot_have_a_true_conviction_doubted_by_giving_it_a_namesake`. It costs an answer at one router its status 0 if new verdicts come between its status and the signatures at every try for 3 s.
Links that are down were not counted likewise, as that would cost each signer a walk of the map for each query.

**Last fix.** "Impossible" overlooked that the tool may refuse. Signers also sign how many links are down and how many routers are `congested`, and status 0 takes [a quorum](../../decisions/most-of-the-mesh.md) that holds no more than is shown.
The count of links is kept until the map changes. Blame without evidence is put to the signers too, so it stands in for nothing. If lone liars call a sound link down, the status is 3.
`watch` calls a verdict `unproven` if at most f routers have logged it, none holds it, and nothing accounts for its end.
See `test_a_liar_cannot_hide_an_order_or_a_link_that_is_down`, `test_blame_that_is_made_up_does_not_stand_in_for_what_the_signers_hold`, and the two tests that were expected to fail.
Dates, `full` and past events stay each router's own experience, as argued above, and [the manual](../../../docs/operate/incident.md#when-routers-lie) gives them as that.
