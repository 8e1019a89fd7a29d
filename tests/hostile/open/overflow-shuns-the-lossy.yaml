# A stream is a little wider than its link, and the only other way crosses a router that its ingress has called lossy.
name: "overflow-shuns-the-lossy"
seed: 503335115
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 5
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "bulk", customer: "bulk", from: "r4", to: "r0", pps: 52, size: 1000, burstiness: 1, start_s: 12.409}
events:
  - {at_s: 7.61, attack: {routers: ["r3"], action: alter, rate: 0.3, customer: "s1", cover: silence, effort: 100, also: [edge]}, for_s: 1.659}
  - {at_s: 22.589, crash: ["r4"], for_s: 0.491, disk: old}
  - {at_s: 8.832, impair: {links: [["r0", "r3"]], capacity_mbps: 0.05}, for_s: 0.886}
  - {when: first_verdict, cut: [["r2", "r3"]], for_s: 0.399, one_way: true}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 39}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 21, capacity_mbps: 1.6}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 11, capacity_mbps: 0.8}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 29, capacity_mbps: 0.4}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 31, capacity_mbps: 0.4}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 7, capacity_mbps: 0.4}
