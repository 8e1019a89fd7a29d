# thin-victim-names-nobody: a liar whose first victim was thin stayed unnamed for minutes

**State:** fixed.

**How it showed.** The gate failed twice in `test_the_attack_that_the_labs_guide_suggests_ends_in_a_conviction`, which had passed 16 reruns. Of 196 more labs on a loaded machine, three had no conviction after 10 s.
In each the ingress had made five to eight copies. One of 300 simulations showed the same.

**Cause.** Only the victim's packets were copied. The first packet that a liar drops may belong to a customer of a packet a second, and the accusation then takes all other traffic off the liar.
Fifty copies are needed for one strike at 2%. The link was excluded at once, and nobody was harmed, but the router was not named. A first guess, that `avoid` had begun to hold copies back, was wrong.

**Fix.** An accused suspect's 750 quick copies are the victim's alone for 2 s. After that the packets of any customer to the same egress make those that are left.
To copy everybody's from the start, or from the whole allowance, would let a busy customer use up the copies that a liar which picks on the thin one would have dropped.

**Test.** `ALiarWithAThinVictim.IsNamedByTheCopiesOfOtherCustomers`: named 5.4 s after the first harm at the latest, where it took over 10 s on seven seeds of ten, and once never.
`IsStillNamedIfItHarmsNobodyElse` holds the other side.

**Cost.** Up to 750 more copies for each accused suspect that is not convicted within 2 s, where the victim is thin. A busy victim always caused those.
An ingress that sends little at all to that egress still needs long.
