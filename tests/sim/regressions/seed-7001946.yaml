# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-7001946"
seed: 7001946
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r7", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.257, attack: {routers: ["r0"], action: misroute, rate: 0.02, on_s: 2.901, off_s: 4.14, cover: silence}}
  - {at_s: 12.435, cut: [["r3", "r4"]], for_s: 9.562, one_way: true}
  - {when: first_verdict, cut: [["r1", "r7"]], for_s: 2.247}
  - {at_s: 11.316, cut: [["r0", "r1"]], for_s: 0.159}
  - {at_s: 17.149, crash: ["r5", "r0", "r1", "r2", "r3", "r4", "r6", "r7"], for_s: 2.622, disk: empty}
  - {at_s: 0.612, cut: [["r4", "r6"]], for_s: 0.106}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 8}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 4}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 6}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 10}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 9}
    - {ends: ["r2", "r5"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 7}
    - {ends: ["r4", "r6"], cost: 1, delay_ms: 4}
    - {ends: ["r1", "r7"], cost: 1, delay_ms: 1}
