# padded-findings: two rogues kept a router out of the mesh with large findings

**State:** fixed.

**How it showed.** Two rogues sent 96 findings, each padded with 131 accusations that it did not need. A router that was down meanwhile never got a link up again, even after both were pardoned. On Harrowgate's certificates one such finding held a ledger for 3 s.

**Cause.** A finding did not have to be minimal, so one verdict had any number of keys of up to 896 KiB. A newcomer refused most of them, so every session sent them again, and overran the control stream.

**Fix.** A finding is trimmed to the accusations that it needs. What a pending record replaces is refused. A session's opening leaves out what is void or replaced.

**Test.** `TwoRoguesThatPadTheirFindings.*`, the first case: no link came up without the fix, and both do with it. `HarrowgatesLedger.IsNotStalledByPaddedFindings` measured real time, and now counts search steps and stored bytes.
Without the trimming it was seen to fail, with a record of 908,066 bytes. The longest call now takes about 30 ms.

**Cost.** A router with an empty disk gets only the evidence that is in force.

**Second reader.** Found no way round the trimming, by reading. Leaving out what is replaced did harm when routers differ in f: see [mixed-f](mixed-f.md). Many small records in place of a few large ones are [endless-self-accusation](endless-self-accusation.md).
