# no-probes-on-a-dead-link

**State:** not reached.
**Known issue:** Probes should go on while a link is down. If the sender restarts meanwhile, and has no other way to its neighbour, they do not begin again, and nothing says so.

**How it showed.** A tester had the box on a link's own path drop everything, and restarted the sender. No probe was sent in 100 s. Without the restart the box was named.

**Cause.** `LinkProbes::review` and `answers_probes` need the neighbour's certificate and advertisement, which then could come only by that link.

**To try.** Keep both on disk, or take them from the handshake. List a link that should be probed and is not.

**Test.** [Its script](../../../tests/finds/probes/no-probes-on-a-dead-link) is expected to fail.
