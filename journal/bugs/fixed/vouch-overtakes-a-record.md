# vouch-overtakes-a-record: an empty disk answered without a conviction for one round trip

**State:** fixed.

**How it showed.** A tester wiped two routers in a line, and let them meet before their uplink came back. The convict was off. In three tries of five, the farther one said `running` without the conviction, for up to 7 ms.

**Cause.** On a link that is up, a record goes without its certificates, and a router that lacks them asks for the whole. The word that vouches came right behind the abridged record, and so ahead of the whole one.

**Fix.** A neighbour that has said that it cannot vouch gets records whole, as it does while the link is syncing.

**Test.** `AnEmptyDiskBehindAnother.*` asks after every poll. It was seen to fail before the fix.

**Cost.** Until a router vouches, records for it carry the certificates that its session has not yet carried.
