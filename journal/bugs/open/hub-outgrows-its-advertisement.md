# hub-outgrows-its-advertisement

**State:** not reached.
**Known issue:** Once summaries wait for about 55 of a hub's links, its neighbours refuse its advertisements as malformed. Its drain is then not heard, though `tally drain` exits with 0, and it becomes `lossy`.

**How it showed.** A tester gave a hub 95 very thin links. Its advertisements had 572 bytes, and it raised no alarm.

**Cause.** `Flooding::add_backlogs` fills the body up to `kLargestBody`. `Flooding::on_advertisement` holds the whole envelope to that bound, and that has 69 bytes more.

**To try.** Have the sender keep the envelope within the bound. A bit for each link would hold all backlogs.

**Test.** [Its script](../../../tests/finds/operator/hub-outgrows-its-advertisement) is expected to fail.
