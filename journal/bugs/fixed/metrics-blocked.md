# metrics-blocked: two idle connections stopped all scrapes

**State:** fixed.

**How it showed.** Two TCP connections that said nothing held both threads of the metrics server for longer than Prometheus waits, and so stopped all alerts.

**Cause.** The library's server gives each connection a thread.

**Fix.** `daemon/scrape_server` serves all connections from one thread, without waiting for any. Beyond 128, the address that holds most loses its oldest. Requests that wait together share one look at the router.

**Test.** `test_idle_connections_do_not_stop_the_metrics` in tests/e2e/test_egress_host.py, with 2 and 500 connections, and `test_two_idle_connections_do_not_stop_the_metrics`, the first case. They fail without the fix.

**Cost.** Answers are not compressed, and each scrape takes a new connection.

**Second reader.** Requests that waited did not share a look: one connection was accepted between two looks, so 51 requests took 51, each of which lasts 2 s while the router's loop is stalled. Up to 64 are now accepted together (`ScrapeServerTest.RequestsThatCameDuringOneLookShareTheNext`, which failed before).
Floods of 300 connections, with changes of addresses, reloads and stops meanwhile, drew no report from ThreadSanitizer or AddressSanitizer, here or in the firewall's thread.
