# refused-before-pardon: a router that was away for a pardon lost an accusation

**State:** fixed.

**How it showed.** A link was accused by witnesses. A router went down, a witness was pardoned, and the link was accused again. The router came back, lacked that accusation to the end, and sealed every later epoch differently.

**Cause.** The new records came before the pardon, and were refused for a finding that the pardon then voided. Nobody offered them again.

**Fix.** Pardons go first, and no blame is refused while a pardon is on its way to the disk.

**Test.** `ARouterThatWasAwayForAPardon.TakesTheAccusationsThatCameAfterIt`, which is the first case. It was seen to fail without the fix, and passes.

**Cost.** For the time of one write after a pardon, accusations that are already replaced may be stored.

**Second reader.** Followed each order in which a pardon, a finding and an accusation can arrive. One more way to lose the accusation showed: when it was offered again, it could not always be fetched.
That is [fetched-once](fetched-once.md).
