# huge-inventory: with over 131,000 records, no link would come up

**State:** fixed.

**How it showed.** Suspected by reading. A test then showed that such a ledger's inventory is larger than the 1 MiB that a neighbour reads. It was not run in a mesh.

**Cause.** The inventory listed every record, and evidence is never erased.

**Fix.** It lists at most 120,000. A larger ledger leaves out what is void or replaced, which neighbours do not send either.

**Test.** `ASession.OpensWithAnInventoryThatFitsAMessageHoweverMuchIsReplaced` was seen to fail without the fix.

**Cost.** Records in force beyond 120,000 would be sent again in each session. All the slots of 640 routers hold 21,120.

**Second reader.** Read only, and found nothing. A record that is left out of the inventory can only be sent again, and is then refused before any signature is checked.
