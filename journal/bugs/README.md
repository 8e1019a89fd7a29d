# Bugs

One page for each bug that was found at `3b1411c` or since: how it showed, its cause, its fix, its test and what it cost.

A bug that is only partly fixed is classed by what remains of it.

- **Impossible:** its page argues, for all that remains, that no fix can exist without breaking another promise.
- **Tried and failed:** its page records a real attempt at what remains.
- **Not reached:** some of what remains has neither. A fix that was only weighed, or put aside for its cost, counts as not reached.

Each page opens with its `State`. To list the pages of one class:

    grep -l 'State:.*not reached' journal/bugs/*.md

[The known issues](../../README.md#known-issues) lists those that are open.

## A second reader

When the known issues moved to their own page, `test_known_issues.py` lost two checks of the journal's table of bugs, which went with that table. It gained two: no issue is listed twice, and no open bug is called fixed.
It had also stopped seeing a link to a bug that does not begin an entry. That check is back.

Another reader read that repair. Every link to a bug's page must again be to an open bug, so the test is as strict as in 0.1.0 about all that is left to check.
