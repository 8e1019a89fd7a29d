# drain-lost-with-a-new-key: a backup and a new key ended a lasting drain

**State:** fixed.

**How it showed.** A drained router was restored from a backup and given a new key, as is usual for a suspect. It came back undrained, with no alarm, though all three neighbours had heard of the drain. A drain that was undone since the backup came back likewise.

**Cause.** Neighbours' copies under an earlier key counted only if the disk had no entry at all. And the router at once advertised the backup's version under its new key, so the neighbours overwrote their later copies.

**Fix.** The entry says under which key it was written. Until it is the present key's, the router obeys it but advertises no version, so the neighbours keep what they have. `f` + 1 of them, or all, that hand back the same later drains replace it, with the alarm.
It becomes the present key's then, or once every neighbour has been heard, or at the operator's next lasting command.

A tester then restored the same backup under one more key, and the drain was lost again. What is taken over starts at version 1, so the backup's version beat it. A neighbour therefore says under which key its copy was signed, and the later key wins before versions are compared.

The intact disk of a compromised router gets no more trust than a backup: whoever had the key could write to it too.

**Also.** `tally drain` confirmed a lasting drain that was on one disk alone. Now a neighbour says when it has stored a version (`drains_stored`), and without `f` + 1 of those, or all, the command exits with 3.
At first one was enough, since `f` + 1 gives status 3 at every small edge with a dead link. A second reader showed that such a drain is still lost with a new key, or if that one lies. The drain is obeyed either way, so the status only tells the truth.

**Test.** `test_lost_disk.py -k "backup_and_a_new_key or one_more_key or is_confirmed"`, and the statuses in `drain_b` and `start_and_drain_alone` there.

**Cost.** One control message from each neighbour for each change, and for each session of a router that has ever had a lasting drain. The command waits for its neighbours' fsyncs, or for 5 s.
