# Bugs

One page for each bug that was found at `3b1411c` or since: how it showed, its cause, its fix, its test and what it cost. It lies in [fixed](fixed), or else in [open](open).

A bug that is only partly fixed is classed by what remains of it.

- **Impossible:** its page argues, for all that remains, that no fix can exist without breaking another promise.
- **No fault:** what remains breaks no promise and states nothing false, though a test asks for more.
- **Tried and failed:** its page records a real attempt at what remains.
- **Not reached:** some of what remains has neither. A fix that was only weighed, or put aside for its cost, counts as not reached.

Each page opens with its `State`. To list the pages of one class:

    grep -l 'State:.*not reached' journal/bugs/open/*.md

[The known issues](../../README.md#known-issues) lists those that are open, and each has a `Known issue` line.
One that is impossible or no fault moves to their last group once a second reader has checked the argument. It then has a `Limit` line, and a row in [the limits](../../docs/reference/limits.md#what-no-fix-can-change).
Both kinds keep a test that is expected to fail. A page whose remainder is another bug names that one after its `State`, with "What is left is".

## A second reader

When the known issues moved to their own page, `test_known_issues.py` lost two checks of the journal's table of bugs, which went with that table. It gained two: no issue is listed twice, and no open bug is called fixed.
It had also stopped seeing a link to a bug that does not begin an entry. That check is back.

Another reader read that repair. Every link to a bug's page must again be to an open bug, so the test is as strict as in 0.1.0 about all that is left to check.
