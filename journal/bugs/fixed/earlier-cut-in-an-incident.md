# earlier-cut-in-an-incident: an incident is dated from a cut that came before it

**State:** fixed.

**How it showed.** A tester cut a link of GEANT for 12 s, and 86 s later let a router beside it drop. The page and `tally explain` began the story at the cut, said "Noticed within 88.0 s", and listed the cut's 811 packets under the victim.

**Cause.** Three rules joined harm by its route alone.

- An ingress has one count for a customer's unexplained loss on a route, until three minutes pass without any. A trace placed that whole count. A cut opens one if a report is overdue before the link is down, which takes a long dead time and a fast stream. That is why the tester saw it only once.
- `explain` added to a victim all its unreported packets on that route from the ten minutes before, whatever their cause.
- If no harm was tied to blame, the page took any move off the router in the minute before as the story's first step.

**Fix.** When a trace finds a new place, or the first contradiction, the losses from before the last pause of 5 s become a count of their own. Unreported packets go to a victim only if they were lost at the verdict's routers, or at the time of its harm. What was lost when a link between other routers failed is not listed. Blame has only the moves since its first sign.

| simulated, the attack at 91 s | before | after |
|---|---|---|
| a line of four, dead time 1 s, a cut at 5 s: noticed within | 87.2 s | 1.7 s |
| the same: unreported packets under the victim | 1,174 | 32 |
| GEANT, a cut and a partition: the same | 713 | 11 |

**Wrong guesses.** The tester's own steps did not move the date in 14 simulated runs. With a short dead time no report is overdue, and with a long one the stream left the route, and never met the attacker. It took a route with no other way.

To end every count at a pause was not built: in observe-only mode a barred route is not traced again, so a slight dropper's later victims would be tied to nothing.

**Test.** `test_an_earlier_cut_on_the_victims_route_is_not_counted_into_the_incident` in `test_who_was_hurt.py`, `AnInvestigation.PlacesNoLossFromBeforeAPause`, and `test_a_move_from_before_any_damage_is_not_put_down_to_the_verdict` in `test_page.py`.

**Cost.** 40 bytes for each count. An attacker's untraced packets from before such a pause are `Not tied`.
Unexplained loss within 5 s of the attack's, or after a trace has placed it, is still counted with it. A cut of a link still counts under a later `lossy` or `unstable` on that link, as it may have helped to earn that.
