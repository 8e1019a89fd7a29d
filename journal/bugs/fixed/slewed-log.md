# slewed-log: a slew of the clock could make the packet log forget a second that was still to come

**State:** fixed.

**How it showed.** It was suspected from reading, and a test showed it. One neighbour sends a stamp from 3.75 s ahead, just as that second opens, and the clock is then slewed back by 5 ms. Four seconds later the router is blind to that second for every neighbour.

**Cause.** `PacketLog::poll` forgot, for good, any page beyond the newest second.
It could not blame a correct router, since a statement about a forgotten second is `blind` on both sides and contradicts nothing. But by the code it hides that second from traces, and a neighbour that asks counts a strike against the sound link.

**Fix.** A page is forgotten only if it is more than a second beyond. No slew goes so far, and a step clears the log anyway.

**Test.** `APacketLog.KeepsASecondThoughTheClockIsSlewedBackJustAsItOpens` fails without the fix.

**Cost.** None.

**Second reader.** By reading only: the change keeps one more page and forgets none sooner, so it cannot make a router deny a packet that it took. Nothing was found.
