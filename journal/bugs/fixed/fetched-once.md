# fetched-once: a record that had been fetched once could not be fetched again

**State:** fixed.

**How it showed.** Suspected by reading, and then shown. A neighbour asked for a whole record, was offered it again after a pardon, asked again, and got nothing. The same befell a declaration that was put off twice. It then lacked the record for as long as the session lasted.

**Cause.** A request was answered once in a session, though the asker may have had to refuse the first answer.

**Fix.** A request is answered once for each offer, and otherwise once in 30 s.

**Test.** `ASession.LetsARecordBeFetchedAgainWhenItIsOfferedAgain` and `ASession.LetsARecordBeFetchedOnceForEachTimeOfDistrust`. Both were seen to fail without the fix.

**Cost.** A neighbour can fetch the ledger every 30 s. It could already do so with each new session.

**Second reader.** Read only, and found nothing. A neighbour cannot make itself be offered a record again, except by a new session.
