# hostile-socket: one router's socket hung or crashed `tally`

**State:** fixed.

**How it showed.** A byte every 0.5 s held `explain` for ever, an endless answer took gigabytes, nested lists gave SIGSEGV, and
escape codes reached the terminal.

**Cause.** Only each `recv` was bounded.

**Fix.** An answer has 6 s, 64 MiB, 32 levels and a million values, and a status has bounds on its lists. Errors are made
printable, and a column is padded to at most 200. Sockets that claim the same name are all heard, and go by their paths.

**Test.** The cases on nonsense and on the terminal in `test_lying_router.py`, which fail without the fixes, and
`test_one_routers_socket_cannot_hang_or_crash_tally` in `test_blocked.py`.

**Cost.** A slow liar still delays a command by up to 6 s for each round of questions. A router whose name another claims must be
named by its socket, and its harm is not shown. `agree` then fails.

**Second reader.** Broke the first fix in four ways, each now a case: 60 MB of empty objects, and one 10 MB name in a table, each
passed the test's 512 MiB; an empty refusal was taken for an answer; and a liar that took another's name stopped the command.
Another found two tests that gave 12 s of waiting a limit of 15 or 20 s. One slow answer is left, in `test_blocked.py`, which counts
its drips. The limit in `test_lying_router.py` is now 120 s, and the questions for slow evidence are counted in its place.

**Second reader, of this fix.** The drip in `test_blocked.py` was edited: it never ends, and `tally` must hang up within 30 drips, where it
had 15 s. That is as strict. The test's peak of memory included pytest's own, and is now measured apart; `nest` and `pour` still fail
without the fix.
