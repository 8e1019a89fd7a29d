# false-partition: `tally pardon` saw a partition behind links that were up

**State:** fixed.

**How it showed.** Found by a tester. A router had restarted a few times, so its links were `unstable`. They were up, but `tally pardon` said that it was out of touch, and pointed to `--despite-partition`.

**Cause.** In a router's map, a link with a verdict has that as its state, and only `up` and `full` counted as working.

**Fix.** The map also says whether a link is up. One that is `unstable` or `lossy` carries records, and counts. An accused link still does not, as one of its ends is known to lie.
A pardon has since ceased to read the map, and rests on [a muster](../open/paused-answers.md).

**Test.** `test_aftermath.py -k lossy`.

**Cost.** A field `is_up` in the links of a full status.

**Second reader.** A tester reran the first case on real routers, and the pardon went through. Through routers that were really cut off, one, two or four of them, it was still refused, but for the case in [paused-answers](../open/paused-answers.md).
