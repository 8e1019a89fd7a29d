# complainers-deferred: two floods got correct routers left out of the seal

**State:** fixed.

**How it showed.** Suspected by a second reader, and then shown. Two keys flooded declarations, 6 s apart. Three correct routers of seven were then deferred, and 10 of the next 25 epochs were skipped.

**Cause.** A relay whose budget is spent complains with a date in the past, so its complaint is itself a late record. A second one made that a habit, of which the others complained.

**Fix.** An author is forgiven one late record for each discredited source that it complains of. Lateness is counted over the life of a complaint, and no longer adds up for good.

**Test.** `TwoKeysThatFloodInTurn.GetNoCorrectRouterDeferred` failed before. Agreement does not depend on who complains, so the models are unchanged.

**Cost.** A faulty author is forgiven as much: up to four more epochs in 60`f` s for each source that is discredited anyway.

**Second reader.** A tester read it, and found no fault. It was not tried on real processes.
