# blackout-case-says-none-lost

**State:** not reached.
**Known issue:** If a path drops everything for over a minute, the export of that time counts no lost probe, tells of no gap, and exits with 0.

**How it showed.** A tester cut the only path for 80 s, which cost 1,382 probes. The export said that 10,000 were sent and 10,000 arrived. Only `tally-verify` told of a gap. A cut of 30 s is counted.

**Cause.** `Sender::ask_for_answers` gives a round up after 60 tries, though the receiver still has it. `write_case` prints the first and last time, and not what the rounds cover.

**To try.** Keep the last unanswered round until a new ticket comes, and print the gaps in the export.

**Test.** [Its script](../../../tests/finds/probes/blackout-case-says-none-lost) is expected to fail.
