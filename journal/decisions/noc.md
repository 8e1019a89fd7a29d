# A NOC without ssh

## The problem

The only ways to ask a router were `/metrics` and a socket that can also drain it. Only an ingress knows who was hurt, so a whole `explain` needed
an ssh tunnel, as root, to every edge. Alerts on links were counts, and named none.

## The channel

| option | why, or why not |
|---|---|
| **TLS 1.3 with pinned Ed25519 keys (OpenSSL)** | `tally` linked it already, through the HTTP library. Any language can speak it: the tests do, from Python |
| Noise, as on links | the code is ours, and a stream would need framing of our own |
| HTTPS with cpp-httplib | a thread for each connection, which is how [idle clients once blocked the metrics](../bugs/fixed/metrics-blocked.md) |
| an X.509 chain from the operator | a second set of certificates to issue, revoke and rotate |

None of the losers was built. In TLS 1.3 a server shows its certificate before it has seen the client's. So that one holds only the bare key, and the
router's own certificate, with its name, links and prefixes, follows once the client is admitted.

TLS and JSON run on the listener's thread. The loop gets one question at a time, and rests nine times as long as each took. Handshakes that fail are
rationed, since the thread may share the loop's core. Commands are refused unless they are on a list, so a new one is safe by default.

## 3,200 routers

Measured against [stand-ins](noc-stand-ins.patch): one process with 3,200 real listeners on loopback, and made-up answers for the map of `bench/growth.py`
(41,684 links, f = 20), with 20 convictions by 21 witnesses each, 40 lossy links and 140 congested routers. It shared two cores with `tally`, on a busy
machine. Each figure is one run.

| seconds | `show status` | `show exclusions` | `show links` | `explain` | `explain --router` |
|---|---|---|---|---|---|
| everything from every router | not run | stopped at 60 | not run | not run | not run |
| digests, a panel, and JSON read by reflection | 18.0 | 17.1 | 16.8 | 25.3 | 2.4 |
| and maps moved, not copied; only counts of verdicts kept for `status` | 10.6 | 14.7 | 16.4 | 16.6 | 1.7 |

The three changes of the second row were not measured apart. By calculation, evidence mattered most: 20 files of over 100 kB in hex from each router
are 6 GB or more. `explain` now peaks at 1.3 GB. A new view for the page takes 9.7 s and is 3.7 MB, and a search 1 s.

- **Digests.** One digest for all verdicts would differ whenever any router's `congested` is on its way. So the lists are cut where an entry's hash says,
  and each part has its own. The tool works them out itself, so a liar cannot poison what it remembers.
- **The panel.** A fixed sample would miss blame that only a cut-off site holds. So each blame, by id and epoch, gets up to 2f + 1 of its own holders.
- **Not shown.** The stand-ins all hand over the same evidence. Real routers may each have another finding, at about 6 ms to verify, so up to 5 s of CPU more.
  Nor was a real router asked for a map of that size: it now writes the JSON on another thread, but still gathers the map on the loop.

## Alerts

Every router has every verdict, so a series for each would be 3,200 times their number. There are 64 of each kind at most. An alert for each link
would miss links that are lossy in turn, each for under five minutes, which the count did catch. So the count stays as a second form, silent while a
named alert is about to fire. The dashboard's queries run against a real Prometheus in the tests. It has not been opened in Grafana, which Debian lacks.

## Edited tests

None. `alerts_test.yaml`, `test_page.py` and `test_prometheus.py` have new cases.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `noc.md`, "A NOC without ssh":**

For a router whose `address` is IPv6, `keygen` writes `[::]` in place of `0.0.0.0`, so it listens in both families.

**From `noc.md`, "Alerts and the dashboard":**

[Alerts](../../docs/operate/monitoring.md) on `accused`, `lossy` and `unstable` have the label `link`, as in `oslo:bergen`, for up to 64 of each. One without
that label means that most routers hold such verdicts, but not the same ones for long.

Import `/usr/share/tallymesh/dashboard.json` ([source](../../packaging/dashboard.json)) into Grafana. Its Prometheus must scrape the routers under the job
`tallymesh`, and have loaded `alerts.yaml`. The `metrics` port is separate from `noc`, and has no authentication.

**From `noc.md`, "Large meshes":**

From 65 routers on, each router sends only those of its verdicts, and those parts of its map, that `tally` has not yet had from another.
Events and evidence come from 2`f` + 1 of each group of routers that hold the same blame. So a verdict's times, and the page's moves and past link failures,
are as those routers saw them. Its time left is shown only if one of its own routers answers. Every router is still asked what it holds, and whom it saw hurt.

With 3,200 routers and 200 verdicts, `show` and `explain` take 10 to 17 s on two cores, and the page is new about every 10 s. With `--router`, `explain` takes
under 2 s. That was measured against stand-ins for the routers, on loopback. Over 1,000 routers, `show routes` and `show segments` need `--router`.

**From `noc.md`, "What the listener guarantees":**

| | |
|---|---|
| The channel | TLS 1.3, by OpenSSL. Each end is known by its Ed25519 key, in an X.509 certificate whose other fields are ignored. Its subject and issuer are `CN=key` |
| The router | It shows its own key, and sends its certificate to a client that it has admitted. `tally` takes only the router that it asked for, certified under `operator.pub`, with a key that no pardon has revoked. `tally watch` and `tally web` follow new pardons, and a new `operator.pub`, within seconds |
| An unknown client | It sees that public key, which the router's links show too, and nothing else. The forwarding thread never hears of it |
| A flood | 128 strangers' handshakes may be open, for 10 s each. In a second, 32 may fail from one address, and 256 in all. `tally` is counted apart from those, by [a pass](../../src/operator/tls.h) in its first message. Only one who has the NOC's public key, or reads its traffic, can show that pass too and crowd it out |
| A slow or greedy client | Questions take a tenth of the forwarding thread's time at most, one at a time. An answer that is not read only holds memory, for two minutes |
| A port that is taken | `tallyd --check` fails. A router starts all the same, with an alarm, and tries again at each reload. A reload that would move a working listener to such a port is refused |

Other programs can speak [the same lines of JSON](../../src/operator/noc_client.h) as `tally`.

**From `alerts.md`, "Alerts":**

The label `link` names the link or segment. There is a [Grafana dashboard](../../docs/operate/monitoring.md#alerts) too. Its "Convicted" reads `unknown` while most routers are down or catching up, or only a few name a convict.
