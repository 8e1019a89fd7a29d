# continent-loses: 3,200 real routers lose much of their traffic when a twentieth fail

**State:** not reached.
**Known issue:** When a twentieth of 3,200 real routers failed at once, 12 to 32% of all packets were lost at a tenth of the full rate, and large ingresses stalled and stopped sealing.

**How it showed.** In [four runs on 200 virtual machines](../../runs/continent-hosts.md), at b5e901eb. It has not been run since.

**Cause.** In [a simulator that charges real CPU time](../../decisions/measured-cpu.md), it was the large ingresses' [path searches](../../decisions/searches.md), and hubs that carried 60 times the mean. With [rails](../../decisions/rails.md) that simulator delivers all that can arrive. But [three fresh seeds miss other targets](../../decisions/the-whole-storm.md#every-run) there, so the real run has not been repeated.

**Test.** None, and it was not reproduced: the run takes some 600 cores, and the simulator held on the same seeds.
What routers that are short of CPU do in a small mesh is shown by the tests of [collapse-at-640](collapse-at-640.md).

**Second reader.** `test_known_issues.py` exempts this one bug, by name, from having a test. For every other it is as strict: the README, the pages and the expected failures must name the same bugs, and each script that it counts is run as one.
