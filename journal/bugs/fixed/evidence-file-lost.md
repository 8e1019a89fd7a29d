# evidence-file-lost: evidence files were not synced, nor written again after a failure

**State:** fixed.

**How it showed.** The evidence folder was full for a while, or the power failed. After a pardon there was no file, or an empty one, and no
start made it again.

**Cause.** The write had no fsync and no second try, and a start wrote only the files of verdicts in force.

**Fix.** The file is synced. One that fails is tried again every second, with `disk_failing` set meanwhile. A start also writes the files of
blame on pardoned keys.

**Test.** `tests/e2e/test_lost_writes.py -k evidence_file`, and `EventLog.WritesEachPieceOfEvidenceOnceItCanThoughNothingElseHappens`. The
former fail without the fix, and the cases that first showed the bug pass. They now wait for the file, where they slept, and look at it
after the loss of power before any start could make it again.

**Cost.** The file of an accusation [waits 2 s](../../decisions/detection.md). If the router crashes meanwhile, and a conviction has replaced the accusation, only the conviction gets a file. Two fsyncs for each file, off the forwarding thread. A file that an operator has deleted comes back at the next start.

**Second reader.** Broke the first mend with a crash after the pardon, while the disk was still full: the file was never made. By reading,
it also tried again only when an epoch was sealed, kept one piece of evidence for each id, and dropped evidence behind a long backlog. All
four are mended.

**Second reader, of this fix.** Broke it with an `evidence_dir` that cannot be written, and a reload that corrects it: the tries went on in
the old folder, and `disk_failing` stayed until a restart. They now follow the reload (`-k reload_names`).
