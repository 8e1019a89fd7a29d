# 20,000 random simulations

At c2b34c4: `tally sim fuzz --seed 2000000 --runs 16008`, and `--no-attack` with 4,000 runs. **72 fail a check**, where the aim is 10. None has wrong blame, a lost record or a split epoch.
`tally sim fuzz --seed N --runs 1` replays one. Those marked ° need `--no-attack`.

| what fails | runs | seeds |
|---|---|---|
| A victim goes on losing through an attacker, with another way at hand | 31 | 2000157 2000474 2000706 2000729 2000982 2001554 2002189 2005195 2005265 2005965 2006973 2006984 2008295 2008602 2008928 2009146 2009754 2010601 2010782 2011144 2011426 2011676 2012381 2013219 2014333 2014359 2014670 2014823 2015149 2015371 2015725 |
| A stream gets too little | 21 | 2001012 2001519 2002459 2003461 2003584 2003665 2004161 2005955 2006562 2008509 2008953 2009223 2009786 2010167 2011913 2012377 2015125 2000335° 2001410° 2001445° 2003403° |
| A sound link or segment is `lossy` or `unstable` | 8 | 2001808 2002569 2004489 2005437 2009070 2012549 2015368 2001628° |
| Lasting harm is not excluded within 60 s | 7 | 2003275 2003929 2010524 2010777 2011703 2012661 2013069 |
| A router is `congested` though its queues dropped next to nothing | 5 | 2001793 2004143 2010097 2011726 2014924 |

These are classed by the check, and were not traced. In as many runs from seed 1000000, at ecfe6ee, 70 failed, and we traced these:

| cause | seeds |
|---|---|
| A route that is slow from its first packet is [not left](../../decisions/gaps.md#what-remains) under 0.75 s. `27361cb` fails these too | 1001287 1002424 1003075 1011074 1011921 |
| A victim that starves on every detour goes back to its suspect, and stays while that loses less | 1004953 1008286 1010837 1014339 |
| An attacker loses a segment's packets, and a correct router in it has restarted. That one cannot say that its queues did not, so it says `congested` | 1001436 1003388 1009711 1009793 1011150 1014330 |
| One attacker that is accused but not convicted hands in accusations of itself late, and epochs go unsealed for 20 s | 1014718 |
| A pardon of a witness voids a finding, as it should, and the wider accusations return. The check takes that for a lost verdict | 1013590 |

## After the bug fixes

`tally sim fuzz --seed 8100000 --runs 1500 --keep-going` at `11ae3ac`, whose generator is harder. Six fail, and none with wrong blame, a lost record or a split epoch.
Each was then run on its own seed and on nine others.

| seed | check | fails, of 10 | at `3b1411c` |
|---|---|---|---|
| 8100094 | sound segments are `lossy`: [inquiries-crowd-summaries](../../bugs/fixed/inquiries-crowd-summaries.md) | 9 | 0 |
| 8100573, 8100577 | traffic keeps flowing. Not traced | 1, 2 | 0, 1 |
| 8100595, 8100603, 8101054 | lasting harm is excluded. Not traced | 1, 5, 10 | 1, 5, 10 |

## 5,000 more, with nearly all fixes

At `1ab3568`: `tally sim fuzz --seed 91000000 --runs 4000 --keep-going`, and `--no-attack --seed 92000000 --runs 1000` (°). **25 fail a check**, and none with wrong blame or a lost record.
Of the first 22, 21 fail at `3cf7df2` too, and so does 92000075. They were traced by reading their records, and by running them again with one thing changed.

| seeds | what fails | cause | traced |
|---|---|---|---|
| 92000075° | epochs are sealed twice | every disk is restored after the clocks went back: [empty-disk-seals-twice](../../bugs/open/empty-disk-seals-twice.md) | yes |
| 91001261 | two routers seal nothing | they have lost their disks, and reach only an attacker: [empty-pair-votes](../../bugs/open/empty-pair-votes.md) | yes |
| 91003046 | no exclusion in 60 s | a dropper on a full link takes what is not yet protected, twice for 4 s: [congestion-excuse](../../bugs/open/congestion-excuse.md) | yes |
| 91002808 | the same | a dropper pleads overflow for a few packets: [late-verdicts](../../bugs/open/late-verdicts.md) | from its counts alone |
| 91003216 | the same | a pardon before the verdict, which then takes 58 s more: [late-verdicts](../../bugs/open/late-verdicts.md) | in part |
| 91003402 | the same | the check is wrong, and is not mended: of the 58 altered packets that it counts, 57 came from one of the two attackers as their ingress, and one went to the other | yes |
| 91001543 | a victim stays | a delay begins as all routers restart: [slow-from-the-first-packet](../../bugs/open/slow-from-the-first-packet.md) | yes |
| 91001389 | the same | routes are first used after a delay has begun: the same bug | 3 of its 20 victims |
| 91003314 | the same | [driven-back-to-a-delayer](../../bugs/open/driven-back-to-a-delayer.md) | in part |
| 91002807 | the same | [silent-dropper-keeps-a-trickle](../../bugs/fixed/silent-dropper-keeps-a-trickle.md) | in part |
| 91001657, 91002772 | sound segments are `lossy`, and in the second a stream starves | [thin-links-are-lossy](../../bugs/fixed/thin-links-are-lossy.md) | in part |
| 91002446 | a needless `congested` | an empty disk beside an attacker: [needless-congested](../../bugs/open/needless-congested.md) | yes |
| 91000848 | the same | an empty disk beside an attacker too, but it also fails with the disk kept | in part |
| 91000914, 91000948, 91001124, 91001162, 91001443, 91001835, 91002010, 91002242, 91003008, 92000711°, 92000912° | a stream is out for 6 s | presumably [starving-streams](../../bugs/open/starving-streams.md): links carry 0.06 to 0.6 Mbit/s, queues drop 10 to 75% as many packets as are offered, and each holds with links four times as wide | no |

## 5,000 fresh ones on the last core

At `bd704a3`: `--seed 93000000 --runs 4000`, and `--no-attack --seed 94000000 --runs 1000` (°). **13 fail a check**, and none with wrong blame, a lost record or a split epoch. They are classed by the check, and were not traced.

| what fails | seeds |
|---|---|
| Lasting harm is not excluded within 60 s | 93002341 93002489 93002658 93003422 |
| A victim goes on losing through an attacker, with another way at hand | 93001733 93003142 |
| A stream is out for 6 to 11 s | 93000986 93002790 93002827 93003544 94000857° |
| A sound segment is `lossy` | 93001054 |
| A router is `congested` though its queues dropped nothing | 93003808 |
