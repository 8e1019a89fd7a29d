# stale-pardon: pardoning one router lifted another's conviction

**State:** partly fixed; the rest is impossible.
**Limit:** A pardon still lifts a conviction that rests on the pardoned key if no router asked has told of it, and it came in the moment before the pardon, is held only by routers of which no three are linked, convicts aside, or `--despite-partition` was given; if all that are asked lie, and the operator's folder is not at hand, they can also hide routers by showing old certificates. The routers that held it then call it `lapsed`, raise an alarm and avoid the convict, until `tally pardon --uphold` brings it back or `--lift` gives it up. Other routers may send traffic through it meanwhile.

**How it showed.** y was convicted with x as a witness. The operator pardoned x through a router that was behind, or lied, or with a
file from `keygen --replace`. Every router then lifted y's conviction. It broke row 16 of the promise check in 7 runs of 7.

**Cause.** A dead key is no witness, so a conviction falls with it unless the pardon lists it as upheld. The tool made that list from whatever it
heard, and checked no list at all in a `--file`.

**Fix.** The first mend stopped believing routers that are catching up, and refused when the routers asked disagree. Now also:

- `--file` is refused unless it upholds every conviction in force, at the generation that is convicted, or the operator names that router with `--lift`.
- Nothing is signed or handed over while three or more linked routers, or one whose certificate is unknown, are out of touch (`out_of_touch`). Each must be asked itself, or sign in
  [a muster](paused-answers.md) that it holds no conviction of which the tool has not heard; or the operator must say `--despite-partition`. The tool checks those answers and the certificates itself.
  So neither a relay nor the routers asked can hide a conviction or a partition, unless the operator's public key is not at hand.
  If at most f are asked, all may show certificates from before the hidden routers were linked, so the links in the operator's folder count too. Without that folder the tool sees just what it would have seen before those links were made, when it had to sign.
  The pardoned router counts like any other while it is silent. A known convict joins those around it, but is not counted: beside it, two routers convict a third only if over f are compromised.
  A certificate that no router shows is taken from the operator's folder. That only adds links and routers: it makes known only a suspect and those behind it, and none if it leaves one of its routers unlinked.
  One or two routers that are down stop nothing, or a large mesh would need the flag every day. Rows 28 and 41 also pardon while two neighbours are out of touch.
- The routers are asked again afterwards. If the pardon has lifted a conviction that came meanwhile, the command fails, and says how to bring it back.

**Why no rule in the routers closes it.** Take f = 1, and a mesh that is split into sides A and B of any size. x's pardon is signed and reaches all of A.
Then B receives accusations of the links x - y and w - y, and convicts y. Then the split heals.

1. In one world y is compromised, and x's key signed the truth. The conviction must stay.
2. In the other y is correct and w is compromised, and holds x's dead key too. A has had the pardon all along, so by its count only one key is compromised. It must not convict y.

Every correct router but y, whose word is worth nothing here, receives the same bytes at the same times in both. So A convicts in neither, and B must give
the conviction up, or differ from A for good. No number of words from B helps, as its routers are correct and say the same in both worlds.
Never blaming a correct router comes first, so the conviction falls, and the evidence is kept. The only way out is to sign nothing until B has been heard, which is what the tool does.

That leaves the conviction that is older than the *signature*. The ledger cannot show that: nobody signs an accusation's date, the
accused could lie about it, and an old statement can be contradicted at any later time. Only other routers' dated word can.

**Considered, and not built.** Each router signs "I held this finding before that pardon's epoch", and f + 1 such words from living keys uphold it. That would cover
`--despite-partition` where f + 1 routers hold the conviction. But blame would then rest on clocks. One correct router that lacks the
pardon, and whose clock is early or has been lured, would complete the f words of the attackers, and a correct router would be convicted everywhere and for
good. Nor do 2f + 1 words help, or any number. In the second world above, let all of B's clocks be an hour early, as a site's are that has one bad source of time, and be set right while its routers are down, before the split heals.
In the first, let B's clocks be right, and the conviction really come an hour sooner. Each router of B signs the same dated word in both, and A receives the same bytes. Promise 1 holds whatever the clocks, so the words can uphold nothing.
The same goes for one or two silent routers: the tool cannot tell whether they are dead or hold a conviction, and promises 28 and 41 have it pardon while two are down.
Keeping a conviction only at the routers that held it splits the excluded set. Letting such a finding suspend the pardon lets a dead key revive itself.

**Test.** In `test_pardons.py`: `test_it_does_so_too_if_the_router_asked_is_behind_a_partition` and
`test_a_pardon_that_was_signed_offline_lifts_a_conviction_only_if_the_operator_names_it` fail with the first mend alone, and the three other `test_it_does_so_too` without it.
`test_the_only_router_asked_cannot_hide_a_conviction_from_a_pardon`, in `test_pardon_reach.py`, fails without the muster, and `-k before_it_was_linked` there without the folder's links.
`AConviction.OutlastsAPardonThatWasSignedWithoutKnowingOfItOrComesBackOnceItIsUpheld` is the expected failure. Rows 16, 28 and 41 to 43 hold in the plays `stale`, `liars` and `split`; in `liars` [only with `--despite-partition`](paused-answers.md).

**Cost.** While the folder has three linked routers that are not yet installed, a pardon needs f + 1 sockets. A pardon in a split mesh needs a socket on each side, or a flag. A router that is asked can stop a pardon by a lie, until it is left out. `--file` needs a router that has caught up, or the same flag. So does the pardon of a router that is off with three around it, or with two if it is not convicted; or whose certificate neither the routers nor the folder at hand have. The reply to `events` has a new field, `now`,
and the map leaves out a link that one end's certificate has dropped.

**Second reader.** Of the first mend: it signed through a router that had caught up and was then cut off, took any `--file`, and could be made to uphold a
false conviction ([dead-key-upheld](../fixed/dead-key-upheld.md)).
Another found no sound rule either, but the argument had let two compromised keys act before any router had the pardon, which f = 1 rules out. It is restated above.
That reader broke the check for a partition in three ways, all mended, with tests in `test_pardon_reach.py` that fail without the mends. One liar's map hid a partition that a correct router showed.
A host's clock that was set after the start made a new cut look old, and an old one new. And a removed site of three routers stopped every pardon for good.
The look afterwards is from that reader too. The muster has since replaced that check.
A tester of the muster had a conviction lifted without a word in two ways, each in 3 runs of 3. Both are older than the muster, and come from leaving the pardoned router out of the search for groups.
With f = 1, a witness, the convict and a second witness were cut off, and the first was given a new key: the other two counted as too few (with one router more it was refused). And with four routers behind a pardoned router that was off, all the others restarted, and so had no certificate that told of those four (with two left running it was refused).
Both are mended as above: `test_pardon_reach.py -k 'reached_through or joins_the_routers'`.
Another tester found that the folder is believed where it is ahead of the routers. A site of three was cut off, the rest restarted, and the mesh file moved one of the site's links, which no router had been given: the pardon passed and lifted a conviction. It was refused without that edit, and before this mend.
The folder now only adds to what the routers show: `test_pardon_reach.py -k has_moved` fails without that. So a single router that is off, and whose certificate no router has, stops another's pardon again. What lies behind a pardoned router that is off is still only as true as the folder.

A tester read the last mend, and ran `-k has_moved`, which only lost its mark and is as strict.
Another found that a removed router's folder, which the guide says to keep, made the folder seem not to fit, so sound pardons were refused. It is now left out once a router shows its retirement (`test_pardon_reach.py -k retired`).
A third found that counting the folder's links, where f routers or fewer are asked, also made the folder seem to fit. A site behind the pardoned router was off, the rest had restarted, and the mesh file had split the site: through one socket the pardon passed, and a conviction was lost. It was refused through three, without the edit, and before that change (`test_pardon_doubts.py -k has_split`).
The tool now looks for missing routers without those links first, and then with them, so they can only add a refusal.

**No longer silent.** The conviction still falls, but is [lapsed](../../decisions/lapsed.md) at each router that held it. `AFallenConviction.*` and `test_lapsed.py` test that; the expected failure is unchanged.

**Tried: the pardon waits for every router.** The argument above assumes that a pardon takes effect on one side of a split. A quorum of more than (n + `f`)/2 routers would add little: it is there when one or two are silent, and when a conviction comes in the last moment.
So [the patch](stale-pardon.patch) takes the largest quorum, and signs nothing while any router is out of touch. On real routers:

- It refused a pardon while two routers were cut off, which promises 28 and 41 need to pass (`test_pardon_reach.py -k two_that_are_down`). One dead or lying router could so keep a stolen key alive, or make the flag a habit.
- A conviction that came while the pardon was being signed still fell (`-k while_the_pardon_is_signed`).

To close that too, convictions by witnesses would have to wait for a quorum as well. A milder form of that wait [let `f` silent routers keep one back](dead-keys-convict.md). So the patch was not kept.

**The argument, checked.** It stands, for any conviction that the operator has not heard of. A second reader tried to have a quorum countersign each conviction. That fails when the pardon is on the smaller side of a split:
that side would have to accept the larger one's finding, which the dead key may have forged, and promise 42 says that the key is dead there.
The race alone could be closed, by a first step that stops new findings with that witness. But such a conviction would then never be drawn, which is worse: today the command fails, and prints the one that brings it back. Nothing is lost or misstated.
`test_lapsed.py -k unawares` asserts the lapse in each answer and through a restart, and that the same evidence verifies once it is upheld. `test_pardon_reach.py -k while_the_pardon_is_signed` has the race.
