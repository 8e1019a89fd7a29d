# scrapes-erase-the-counts: scraping the metrics in a loop pushes all earlier counts off the disk

**State:** fixed.

**How it showed.** A tester found it on real routers. With 2,000 customers, a loop of scrapes wrote 64 MB in 140 s.

**Cause.** Every 64th scrape, and every question about a customer, made a write.

**Fix.** Only the timer and a clean stop write. Scrapes are summed in memory, and a question adds what is not yet written to what it reads.

**Test.** `test_scrapes_and_questions_write_nothing`. The test on real routers fails with 0.2.0.

**Cost.** An answer can include up to one write's counts that a crash then loses. Later answers show that time as a gap.
