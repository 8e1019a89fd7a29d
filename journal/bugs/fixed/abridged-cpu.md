# abridged-cpu: a neighbour took 75% of a core with findings that lacked their certificates

**State:** fixed.

**How it showed.** A neighbour sent small unsigned findings. The router filled in a megabyte of its own certificates for each, parsed it, and counted no fault.

**Cause.** The neighbour was charged for the bytes that came, and not for those that were parsed.

**Fix.** It is charged for the completed record.

**Test.** `ANeighbourThatSendsAbridgedFindings.CostsNoMoreThanItsBudget`, the first case. It measured real time against 12% of a core. It now counts the megabytes that are parsed, at the documented 27 ms each, against the documented 6%.
Without the fix it was seen to fail: 1,161 parsings of 0.9 MB in 29 s, twelve times the budget.

**Cost.** A burst of honest abridged records is read no faster than the same records whole.

**Second reader.** Looked for a way to have certificates filled in and not charged: a completion that fails half way, a repeated key, a declaration. Each is charged, or parses nothing. That was by reading.
