# slow-spare-fails-the-link

**State:** not reached.
**Known issue:** When a spare circuit with a delay of 250 ms or more takes over, the link fails, and nothing arrives for over 2 s.

**How it showed.** A tester cut a circuit of 2 ms beside a spare of 250 or 300 ms. With 150 or 200 ms the link stayed up.

**Cause.** The wait for the failed circuit and the way over the spare together pass `kLifetime`, of 1 s, and `Link::on_late_packet` resets the link.

**To try.** Resend over a spare only what can still arrive in time.

**Test.** [Its script](../../../tests/finds/cables/slow-spare-fails-the-link) is expected to fail.
