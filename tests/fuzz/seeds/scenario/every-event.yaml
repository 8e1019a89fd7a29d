duration_s: 9
topology:
  routers: [{name: a, site: x, lat: 1, lon: 2}, {name: b, customers: false}, {name: c}]
  links: [{ends: [a, b], cost: 1, delay_ms: 1}, {ends: [b, c], cost: 2, delay_ms: 0, capacity_mbps: 5}]
protocol: {k: 1, max_compromised: 1, interval_s: 1}
network: {clock_skew_ms: 5, congestion_loss: 0.01, wire_loss: 0.1, jitter_ms: 1, datagram_bytes: 1400}
traffic: {customers: 2, sizes: 99, streams: [{name: s, from: a, to: c, pps: 9, size: 99, start_s: 1, stop_s: 2}]}
events:
  - {at_s: 1, crash: [a], for_s: 1, disk: torn}
  - {when: first_verdict, pause: [{stream: s, hop: 1}]}
  - {at_s: 1, cut: [[a, b]], one_way: true}
  - {at_s: 1, partition: [c]}
  - {at_s: 1, impair: {routers: [b], wire_loss: 0.5, delay_ms: 3, capacity_mbps: 1}}
  - {at_s: 1, clock_step: {routers: [b], by_ms: -9}}
  - {at_s: 1, disk_full: [a]}
  - {at_s: 1, drain: [b]}
  - {at_s: 1, pardon: [b]}
  - {at_s: 1, surge: {customer: c0, factor: 2}}
  - {at_s: 1, attack: {routers: [b], action: delay, delay_ms: 9, rate: 1, on_s: 1, off_s: 1, also: [frame], victims: [a]}}
expect: {bypass_s: 5}
