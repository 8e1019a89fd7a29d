# pardoned-verdict-offers-export: the page offers a command that fails

**State:** not reached.
**Known issue:** The page offers a command to check the evidence of a pardoned verdict, and that command fails.

**How it showed.** A tester opened a pardoned verdict and ran its command. It answered that no accusation or conviction is in force.

**Cause.** The command is offered whether or not the verdict has ended, and exports only blame that is in force.

**Test.** `TestAPardonedVerdict::test_offers_no_command_that_fails`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail.
