# verify-obeys-file-names: a stranger's file names were options to `tally-verify`

**State:** fixed.

**How it showed.** With a file called `--key=.k` in the folder, `tally-verify --key ../operator.pub *` called forged evidence
valid.

**Cause.** The shell puts names among the options. Names were also printed as they were.

**Fix.** It exits with 2 if any word that begins with `-` is also a file in the working folder. Control characters and colons in
names are printed as `?`, and no more than 64 MiB of a file is read.

**Test.** `tests/checker/test_strangers_folder.py`. Its first two cases fail without the first fix, and the other eleven with only
the first.

**Cost.** In a folder that has a file called `--key`, it must be run from elsewhere.

**Second reader.** The first fix refused only a second `--key`. A file called `-h`, `--help` or `--he` gave status 0 with nothing
verified; `--json`, `--j`, `--pardon=.p` and `--` were obeyed; a name could still put ": valid: amsterdam convicted" on its line;
and `/dev/zero` took all memory. All are mended.
Another found that a named pipe in the folder hung it. That is mended: `test_a_named_pipe_does_not_hang_it`.
