# drained-link-is-unstable

**State:** not reached.
**Known issue:** A link that is drained with `--link` should earn no verdict, however often it is cut. Cuts of 0.4 to 1.5 s make it `unstable` all the same.

**How it showed.** A tester cut drained links every few seconds. The verdict came after 9 to 27 cuts. Cuts of 2 to 5 s gave none.

**Cause.** Only `Parts::on_link_down` asks `DrainWatch::excuses_failure`. After a first failure the dead time grows, so later cuts fail no link, and `LinkWatch::judge_wires` counts them against the wire.

**To try.** Have `judge_wires` ask too.

**Test.** [Its script](../../../tests/finds/cables/drained-link-is-unstable) is expected to fail.
