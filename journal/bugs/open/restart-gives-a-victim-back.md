# restart-gives-a-victim-back: a restarted ingress tries its dropper once more

**State:** tried and failed.
**Known issue:** After its ingress restarts, a victim can go back to a silent dropper for about 3 s.

**Found by** a tester who tried to break [the guess](../../decisions/stretches.md), on real routers. It shows in 2 of 60 plain attacks. 0.4.0 harms more packets in the same run.

**Cause,** by reading. The stretches are on disk, but not the way that worked. Before the restart the guess spared that way's routers, and afterwards nothing does.

**Tried.** A restart used to turn the stretches' weights upside down, and to forget that a router's trouble had come again. Both are mended, and the victim still goes back.

**Next.** Store the working way beside the stretches, and begin on it.

**Test.** `AVictimWhoseIngressRestarts.StaysAwayFromItsDropper` is expected to fail.
