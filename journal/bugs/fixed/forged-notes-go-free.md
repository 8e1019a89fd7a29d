# forged-notes-go-free: above 64 routers, a dropper that forges a note on each report is never accused

**State:** fixed.

**How it showed.** A tester's dropper was convicted in 0.5 s among 60 routers, and had no verdict after 63 s among 70.

**Cause.** A short report had one tag, into which each note's writer mixed its own. One false note voided the report, so the ingress never learned which packets to trace.

**Fix.** The joint tag is deleted. Each note has its own in both forms, so a liar spoils only its own note. A needless confirmation is again taken off a short report, as off a long one. A dropper can still withhold whole reports, in a mesh of any size: see [excuses-are-not-named](../open/excuses-are-not-named.md).

**Test.** `ADropperThatForgesANoteOnEveryReport.IsAccused` failed among 70 routers before the fix, and passed among 10. Two tests of `AShortReport` demanded that the report be void. They now demand that the false or damaged part, and only that, is not believed.

**Cost.** Four bytes for each note in a mesh of over 64 routers, and a new version of the protocol.

**Second reader.** The two edited tests of `AShortReport` are as strict: every changed bit and every cut still loses the report or a note, and no note in another's name is believed. The dissector's and the version's tests changed only in their bytes.
