# pardon-not-stored: a pardon was confirmed before it was on the disk

**State:** fixed.

**How it showed.** A router's disk was full. `tally pardon` said that it had taken the pardon, with status 0. After that router's restart no
router had it.

**Cause.** The control socket answered as soon as the record was queued.

**Fix.** The answer waits until the disk has confirmed every write so far. While the disk fails, or has hung for 2 s, the answer is a
refusal, which says that the pardon may yet be stored.

**Test.** `tests/e2e/test_lost_writes.py -k confirmed_only_once`, on a full disk and on a frozen one. It fails without the fix. It replaces
a test that slept, and that passed on any refusal: now the pardon must also be taken afterwards, and survive a loss of power. The case that
first showed the bug passes.

**Cost.** The answer takes one fsync longer.

**Second reader.** Tried a pardon that is repeated while the first still waits, a disk that hangs, and a loss of power straight after the
answer. All held. By reading: a pardon that is refused never reaches the wait, and the control socket is the only path that confirms one to
an operator.
Another checked the new test: an answer that does not wait fails it. It had stopped running `tally pardon` itself on the failing disk, and
does so again.
