# import-merges-in-silence: `topology import` dropped links of a directed map with no note

**State:** fixed.

**How it showed.** A tester drew two parallel links from b to a, and got no note. Drawn from a to b, they got one. Links of 1 and 10 Gbit/s that each said `directed="false"` became one of 1.

**Cause.** Only the direction from the earlier node was counted, and its capacity won. An edge's own `directed` was not read.

**Fix.** Every map is merged direction by direction, and a link that goes both ways counts in both. Neither direction is favoured: of two capacities the lower stands, with a note.

**Test.** `Import.WhatADirectedMapLosesIsNotedWhicheverWayItIsDrawn` and `Import.AnEdgeOfADirectedMapMaySayThatItGoesBothWays`. Both fail with the fix taken out.

**Cost.** None.
