# events-lost-in-a-crash: with `batch_ms`, the event log lacked a verdict that the router had passed on

**State:** fixed.

**How it showed.** A tester killed a router as soon as its neighbour had an accusation from it.

**Cause.** Events were handed to their writer only at the end of a turn, and blame is passed on between two turns.

**Fix.** They are handed over when the disk confirms, and before anything is relayed, as they are without `batch_ms`.

**Test.** `tests/e2e/test_relayed_events.py` holds the router's loop for good as the record leaves. It fails with the programs of a01601c2.

**Cost.** The writer wakes once more for a commit that has events.
