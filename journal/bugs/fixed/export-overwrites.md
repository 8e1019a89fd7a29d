# export-overwrites: an export replaced the file of an earlier conviction

**State:** fixed.

**How it showed.** After a pardon and a second conviction, `tally evidence export` into the same folder overwrote `convicted_p1.evidence`. It broke row 29 of the promise check.

**Cause.** The tool wrote to the verdict's name, whatever was there.

**Fix.** It uses the daemon's `save_evidence`, which leaves an earlier file alone and puts a digest into the new one's name. The hint of `tally explain` verifies
`convicted_p1.*evidence`, so it covers the new file in any folder.

**Test.** `test_the_export_of_a_second_conviction_keeps_the_file_of_the_first`, which was made stricter (the first file must keep its name) and fails without the fix, and
`test_the_hint_of_explain_verifies_the_second_conviction_beside_the_file_of_the_first`, both in `test_pardons.py`. Row 29 holds.

**Cost.** The plain name is the oldest file, and no longer the latest.

**Second reader.** The first mend moved the earlier file to another name, so that whoever had noted its name found other evidence there. It is replaced.
Another planted an overwrite, and the move to another name: the stricter test and `EvidenceFile.IsNeverOverwrittenAndNeverDoubled` each caught both. The latter also caught a second copy of the same evidence.
