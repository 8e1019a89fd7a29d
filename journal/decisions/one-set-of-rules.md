# One set of rules for all sizes

**State:** done for steering. Four rules elsewhere still follow the mesh's size.

## The problem

Fourteen of steering's rules changed above 64 routers. Random scenarios have 4 to 12, so they never tried the rules that Harrowgate runs.
The size was the highest router id, so a mesh that had shrunk to ten routers kept the rules of a large one.

## What was tried

[A switch for each rule](one-set-of-rules.patch) forced the large mesh's form on small ones, at fd27fd4a. We expected thin links to suffer, and were wrong.

| | each size its own | large everywhere |
|---|---|---|
| the 38 small example scenarios that hold on all of four seeds | 36 | 38 |
| 300 random scenarios from 8800000 that fail. One rule, below, was left alone | 2 | 0 |
| tests of the core that fail | 0 | 2 |

Neither count shows a gain: a redraw moves both as much. No rule was measured by itself, but for those two tests.

- **A queue that drops a victim and the packets beside it** was only shunned in small meshes, and suspected in large ones. A test demands the former, which mended [a bug](../bugs/open/loss-after-the-storm.md). So here the small mesh's rule stands for all.
- **Buckets of a quarter of a link** failed `ASuspectThatWasInsideALossySegment`. That test overloads a victim's detour with another ingress's traffic, and demands that the victim then goes back. With larger buckets the other ingress made room first, and after 12 s nothing was lost, so the victim rightly stayed.
  The test now keeps that ingress on its route, so that the victim does need to go back. Its checks are the same.

## What is left

| rule | above | why it stays |
|---|---|---|
| short forms of reports and summaries | 64, by the certificate | not tried |
| probes make no segments | the same | [forced on, it gave five failures where two are allowed](held-markers.md) |
| reports come half as often | 256, likewise | it delays a thin route's alarm, which a small mesh need not pay for |
| an ingress takes one of several equal routes, and [shares trunks](rails.md) | 1,000, by the highest id | memory. It should follow the number of egresses in use |
