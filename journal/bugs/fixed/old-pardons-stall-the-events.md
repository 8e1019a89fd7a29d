# old-pardons-stall-the-events: many pardons held up events and evidence

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** A router joined a mesh with 640 pardons. It wrote neither the event nor the evidence file of the next conviction, kept a core busy, and took 15 s to stop.

**Cause.** Each new pardon queued a write of every pardon, and each write listed the folder: n³ steps, on the thread that writes events. `failing` saw only the running job's own time, so nothing said so.

**Fix.** A process writes each pardon once for each folder. The listing is gone: it only looked for the numbered names of the first release, and a second file beside one of those does no harm. `failing` goes by how long ago the running job was queued.
`time_for_pardon` still reads each pardon once for each command. That is linear, and was left.

**Test.** `EventLog.WritesAPardonOnceForEachFolderHoweverOftenItIsRecorded`. The change to `failing` has no test, as that would have to wait on the clock.

**Cost.** The daemon keeps a second copy of each pardon in memory. A `.pardons` folder that is deleted under a running router is filled again at the next start, and no longer by the next pardon.

**Tried by a tester.** Its script holds with 640 pardons, and `test_pardons.py` passes. A slow disk was not tried.
