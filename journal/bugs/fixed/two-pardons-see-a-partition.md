# two-pardons-see-a-partition: two pardons at one router spoilt each other's poll

**State:** fixed.

**Found by.** A tester.

**How it showed.** Of two `tally pardon --file` that started together, one said that a sound mesh was out of touch.

**Cause.** A router has one poll, and the second call replaced the first.

**Fix.** A tool repeats its number while it wants answers. Until a second after that, the router tells other tools to wait.

**Test.** `test_pardons_in_a_row.py`. It fails with the programs of a01601c2.

**Cost.** A pardon that follows another at once waits for up to a second.
