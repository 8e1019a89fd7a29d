# pipe-hangs-a-start: a named pipe in the state folder hung `tallyd`

**State:** fixed.

**How it showed.** [A tester](../../runs/testers-of-planes.md) put one in place of a file of the journal. The start never ended, and `tallyd --check` passed.

**Cause.** To open a pipe waits for its other end. A dozen kinds of file are opened there, some by SQLite.

**Fix.** A start and the check first walk the folder, and refuse any pipe or device by name, also behind a link. That covers files that later releases add, as `O_NONBLOCK` at each place would not. The file of events may still be a pipe.
`tallyd --discard` must do what it can, and so takes such a file for a missing one.

**Test.** [test_state_folder.py](../../../tests/e2e/test_state_folder.py).

**Cost.** One walk for each start. A pipe that is made under a running router is not sought, and a thread that opens it waits as for a disk that hangs.
