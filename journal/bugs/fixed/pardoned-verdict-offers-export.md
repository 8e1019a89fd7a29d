# pardoned-verdict-offers-export: the page offers a command that fails

**State:** fixed.

**How it showed.** A tester opened a pardoned verdict and ran its command. It answered that no accusation or conviction is in force.

**Cause.** The command is offered whether or not the verdict has ended, and exports only blame that is in force.

**Fix.** Of running routers, the command is offered only for blame in force.

**Test.** `TestAPardonedVerdict::test_offers_no_command_that_fails`, in `tests/e2e/test_page_incidents.py`.

**Cost.** None.
