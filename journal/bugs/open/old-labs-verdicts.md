# old-labs-verdicts: a page that outlives its lab shows the old verdicts in the next one

**State:** not reached.
**Known issue:** If `tally web` runs on through `tally lab down` and a new `tally lab up`, it shows the old lab's verdicts, with an end that they never had. `tally explain` shows none.

**How it showed.** A tester, in a browser.

**Cause.** Not traced. The server seems to keep the events that it has read, by the routers' names, and a lab's keys follow from its seed.

**To try.** Forget what was read of a router when its own history begins later than that.

**Test.** `test_a_new_lab_in_the_same_folder_has_none_of_the_old_ones_verdicts` is expected to fail.
