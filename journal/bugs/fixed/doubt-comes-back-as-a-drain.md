# doubt-comes-back-as-a-drain: a router that lost its disk drained a link that nobody had drained

**State:** fixed.

**Found by.** A second reader, on real routers.

**How it showed.** A link lost large datagrams while the operator gave `drain --keep`. The link was mended and the router's disk replaced. It came back with that link drained for good.

**Cause.** An advertisement lists links in doubt among the drained ones. The fix for [lost-disk-ends-a-drain](../open/lost-disk-ends-a-drain.md) took the whole list for the operator's.

**Fix.** `lasting_links` says how many of them are the operator's.

**Test.** `test_a_link_that_lost_large_datagrams_does_not_come_back_as_drained` in `test_lost_disk.py`.

**Cost.** 3 bytes in each advertisement of a router that has drained a link.
