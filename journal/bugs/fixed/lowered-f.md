# lowered-f: after f was lowered, routers convicted on evidence that did not verify

**State:** fixed.

**How it showed.** A tester lowered `max_compromised` from 2 to 1 while two links of one router were accused. All routers convicted it, but `tally-verify` called the evidence invalid, and `tally pardon` refused.

**Cause.** Routers judged by the new f. The finding carried the certificates that its accusations had come with, and an outsider takes f from those.

**Fix.** A finding that does not follow by its own certificates is given the present ones, or is refused if they are missing or do not fit it; the router then tries again every 4 s. One that does follow by them is trimmed no further than they allow.

**Test.** `ARollingRestartThatLowersF.SplitsNoEpochAndConvictsAtItsEnd` reads the certificates in the evidence. The tester's case now convicts, verifies and pardons.

**Cost.** Such a finding's signatures are checked twice. An accusation from before the change counts toward none if its link is no longer certified. A finding that an earlier version stored is not mended.

**Second reader.** A tester ran the first case again, which held, and then removed a witness as f was lowered. With real processes the attacker was then never convicted, however many new accusations came, as the finding always took the earliest.
A router now tries again with those that can take the present certificates. That case convicts and verifies, and `AnAccusationThatCannotTakeThePresentCertificates.*` failed before.
