# wide-circuits-cuts-make-segments-lossy

**State:** not reached.
**Known issue:** If a link has a wide and a thin circuit, three cuts of the wide one under load can make the segments over it `lossy`, though the thin one always worked.

**How it showed.** A tester cut the first of circuits of 40 and 4 Mbit/s under a load of 25. The same overload without cuts gave only `congested`.

**Cause.** The thin circuit cannot resend the wide one's last 120 ms in time, so `Session::repair` gives up 50 to 90 datagrams at each cut. It seems that nothing credits those, as no link failed and no queue dropped them.

**To try.** Credit what is given up after a circuit's failure as a queue's overflow is.

**Test.** [Its script](../../../tests/finds/cables/wide-circuits-cuts-make-segments-lossy) is expected to fail.
