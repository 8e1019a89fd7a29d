# rollback-forgets-a-conviction: the guide's way back to 0.2.0 lost all verdicts since the upgrade

**State:** fixed.

**Found by.** A tester.

**How it showed.** The guide had every state folder replaced by its copy from before the upgrade. A conviction and an order were gone, with no word.

**Cause.** The step was written for 0.1.0, which erases entries that it does not know. It lost far more than it saved.

**Fix.** The guide keeps the state folders, and copies them only as a precaution.

**Test.** `test_upgrades.py -k way_back` checks the guide's step, and that a later conviction and order are whole in the one table that 0.2.0 reads. The suite has no programs of 0.2.0, so today's read it. The tester's script has the old steps written in. Its control is the new steps, and keeps both the conviction and the order.

**Cost.** None. What 0.2.0 makes of later customers' counts was not tried.

**A second reader.** With the guide's new steps, the script holds on the programs of 0.2.0.
