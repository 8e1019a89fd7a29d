# A second attacker hid behind one that swallowed traces.
name: "fuzz-3461986695"
seed: 3461986695
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 30
  customers: 5
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r8", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r7", to: "r8", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.754, attack: {routers: ["r1"], action: misroute, rate: 0.02, customer: "s2", cover: wire, also: [block]}}
  - {at_s: 8.078, attack: {routers: ["r3", "r2"], action: misroute, rate: 0.3, customer: "s0", cover: silence, also: [attract]}}
  - {at_s: 18.074, impair: {links: [["r9", "r5"]], capacity_mbps: 0.05}, for_s: 0.278}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
    - {name: "r6"}
    - {name: "r7"}
    - {name: "r8"}
    - {name: "r9"}
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 31}
    - {ends: ["r2", "r0"], cost: 3, delay_ms: 18}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 18}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 33}
    - {ends: ["r5", "r3"], cost: 2, delay_ms: 10}
    - {ends: ["r6", "r2"], cost: 3, delay_ms: 2}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 13}
    - {ends: ["r8", "r1"], cost: 3, delay_ms: 9}
    - {ends: ["r9", "r5"], cost: 1, delay_ms: 33}
