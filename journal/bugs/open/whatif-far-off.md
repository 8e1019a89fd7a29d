# whatif-far-off: on a busy mesh, `tally whatif` can miss a link's load by 60 points

**State:** not reached.
**Known issue:** On a busy mesh, `tally whatif` missed 118 of 504 changed links by over 10 points, and the worst by 61. It missed the fullest link by up to 54.

**How it showed.** [Eight drains of `room-to-spare`](../../decisions/what-if.md), with 15 s to settle, on three cores of a busy host.

**Cause.** Not traced. The forecast only approximates steering, which may not have settled. [Headers](whatif-omits-datagram-headers.md) explain a part.

**To try.** Repeat `bench/whatif.py` on quiet cores, with a longer wait. If the misses stay, give each forecast a range.

**Test.** None: it is a rate over many drains of a lab on quiet cores, which `bench/whatif.py` measures.
