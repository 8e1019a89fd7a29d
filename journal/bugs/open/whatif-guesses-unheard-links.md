# whatif-guesses-unheard-links

**State:** not reached.
**Known issue:** Given the sockets of the edges alone, `tally whatif` knows neither the capacities nor the drains of inner links. It can say "There is room", with status 0, where there is none.

**How it showed.** Two testers found it, one as [whatif-forgets-inner-capacities](whatif-forgets-inner-capacities.md). The drain then lost 54 and 64%. A warning said that a link had no `capacity_mbps`, though it was certified for 5.

**Cause.** `Network::add_links` takes a link's capacity and drain only from its own ends, and `what_if` counts only edges as missing.

**To try.** Take both from the signed map. Otherwise exit with 3 if the forecast uses a link that was not heard of.

**Test.** [Its script](../../../tests/finds/probes/whatif-guesses-unheard-links) is expected to fail.
