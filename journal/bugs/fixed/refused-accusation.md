# refused-accusation: a contradiction that made no evidence went unpunished

**State:** fixed.

**How it showed.** Suspected by reading, and then shown. After k was raised to 2, one router kept its old certificate. The far end of a segment of four through it lied in every summary for a minute, and no verdict came.

**Cause.** The ledger refuses a segment that is longer than any of its certificates allows. The judge settled the account with no debit all the same. And had there been a debit, the declaration would have been refused by the same rule.

**Fix.** The judge settles only if the accusation was taken, or is known. Otherwise the account sees the contradiction. A declaration's length is limited by its author's certificate alone.

**Test.** `AContradictionThatTheLedgerRefuses.IsStillADebit`. It was seen to fail without the fix, and with only its first half.

**Cost.** Such a segment becomes `lossy`, and not `accused`.

**Second reader.** Read only, and found nothing. An accusation that counts as known is one that is held, void, or replaced by blame that bars the same segment.
