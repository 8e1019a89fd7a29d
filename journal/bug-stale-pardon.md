# stale-pardon: pardoning one router lifted another's conviction

**State:** partly fixed.
**Known issue:** A pardon still lifts a conviction that rests on the pardoned key if no router asked tells of it: because those that know of it or of the partition lie, it is seconds old, only one or two routers that are cut off hold it, or `--despite-partition` was given. A later pardon with `--uphold` brings it back.

**How it showed.** y was convicted with x as a witness. The operator pardoned x through a router that was behind, or lied, or with a
file from `keygen --replace`. Every router then lifted y's conviction. It broke row 16 of the promise check in 7 runs of 7.

**Cause.** A dead key is no witness, so a conviction falls with it unless the pardon lists it as upheld. The tool made that list from whatever it
heard, and checked no list at all in a `--file`.

**Fix.** The first mend stopped believing routers that are catching up, and refused when the routers asked disagree. Now also:

- `--file` is refused unless it upholds every conviction in force, at the generation that is convicted, or the operator names that router with `--lift`.
- Nothing is signed or handed over while three or more linked routers, or one whose certificate is unknown, are out of touch with all routers asked
  (`cut_off`), unless the operator says `--despite-partition`. A link that failed in the last Δ counts as working, as news can be that late anyway.
  One or two routers that are down stop nothing, or a large mesh would need the flag every day.

**Why no rule in the routers closes it.** Take f = 1. The operator signs x's pardon, and it is held up: by a partition, in a file, or by the router that got it.
Routers then receive accusations of the links x - y and w - y, and convict y. Then the pardon arrives.

1. In one world y is compromised, and x's key signed the truth. The conviction must stay.
2. In the other y is correct and w is compromised, and holds x's dead key too. The conviction must not stay.

Every correct router but y, whose word is worth nothing here, receives the same bytes at the same times in both. So no rule keeps every true conviction and
lets no dead key convict. Never blaming a correct router comes first, so the conviction falls, and the evidence is kept.

That leaves the conviction that is older than the *signature*. The ledger cannot show that: nobody signs an accusation's date, the
accused could lie about it, and an old statement can be contradicted at any later time. Only other routers' dated word can.

**Considered, and not built.** Each router signs "I held this finding before that pardon's epoch", and f + 1 such words from living keys uphold it. That would cover
a lying router, and `--despite-partition` where f + 1 routers hold the conviction. But blame would then rest on clocks. One correct router that lacks the
pardon, and whose clock is early or has been lured, would complete the f words of the attackers, and a correct router would be convicted everywhere and for
good. With 2f + 1 words that takes f + 1 such routers, which is the lead. It needs a new record, a bound on how many one router can sign, and a new format of evidence.
Keeping a conviction only at the routers that held it splits the excluded set. Letting such a finding suspend the pardon lets a dead key revive itself.

**Test.** In `test_pardons.py`: `test_it_does_so_too_if_the_router_asked_is_behind_a_partition` and
`test_a_pardon_that_was_signed_offline_lifts_a_conviction_only_if_the_operator_names_it` fail with the first mend alone, and the three other `test_it_does_so_too` without it.
`AConviction.OutlastsAPardonThatWasSignedWithoutKnowingOfItOrComesBackOnceItIsUpheld` is the expected failure. Rows 16, 28 and 41 to 43 hold in the plays `stale`, `liars` and `split`.

**Cost.** A pardon in a split mesh needs a socket on each side, or a flag. `--file` needs a router that has caught up, or the same flag. No format changes.

**Second reader.** Of the first mend: it signed through a router that had caught up and was then cut off, took any `--file`, and could be made to uphold a
false conviction ([dead-key-upheld](bug-dead-key-upheld.md)).
