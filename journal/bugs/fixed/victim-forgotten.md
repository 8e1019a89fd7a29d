# victim-forgotten: after its ingress had restarted, `tally explain` named no victim

**State:** fixed.

**How it showed.** `promise-check liars`, row 39: after a loss of power, "No ingress that was heard reports damage" of a conviction that hurt acme.

**Cause.** Only an ingress knows whom it hurt, and it knew that only in memory.

**Fix.** `router/harm_book` writes the 256 worst entries to the disk, at most once a second and only when the ledger has nothing to write. After a restart they are added to what is new, until they are a day old.
The last second before a crash can be lost, and a lost disk forgets everything; `explain` says so of the disk.

**Test.** `test_behind.py -k victim`. Row 39 of `promise-check liars` holds.

**Cost.** One more entry on the disk, `harm`, and a write each second while harm goes on. After a restart, "path now" is the route of the first bucket to that egress, which need not be the victim's own.

**Second reader.** The book was written again whenever the clock had been slewed, as that moves its times: up to once a second, for a day after the harm. Now only new harm is written (`AnIngressWhoseCustomerWasHurt`: 23 needless writes in 30 s without the mend).
By reading, an attacker can cause no more than one write a second, of 256 entries under one key, and a verdict waits for at most that one.
