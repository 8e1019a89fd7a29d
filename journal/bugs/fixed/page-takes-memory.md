# page-takes-memory: one request made `tally web` take 940 MB

**State:** fixed.

**How it showed.** A request with 2,000 ranges. A header without end, and headers without number, also took over 100 MB.

**Cause.** The HTTP library copies the page for each range, and bounds neither a line nor the number of headers.

**Fix.** A connection carries one request, of at most 16 KiB, within 5 s. Ranges are ignored.

**Test.** `test_no_request_makes_the_page_take_much_memory`, in `tests/e2e/test_proven_blame.py`. All three cases fail without the
fix.

**Cost.** No keep-alive, and no ranges.

**Second reader.** Read the bounded stream, and ran the three cases. Found no way past its 16 KiB; no new attack was run.
