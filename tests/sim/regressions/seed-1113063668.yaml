# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-1113063668"
seed: 1113063668
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 20
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r10", to: "r3", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.624, attack: {routers: ["r0"], action: misroute, rate: 0.3, customer: "s0", cover: restart, also: [replay]}}
  - {at_s: 9.46, cut: [["r4", "r0"]], for_s: 0.343}
  - {at_s: 18.727, crash: ["r0"], for_s: 0.071}
  - {at_s: 24.487, cut: [["r7", "r0"]], for_s: 0.058, one_way: true}
  - {at_s: 0.327, clock_step: {routers: ["r8"], by_ms: 500}, for_s: 0.457}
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
    - {name: "r10"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 8}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 8}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 10}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 6}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 8}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 5}
    - {ends: ["r7", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r2"], cost: 1, delay_ms: 8}
    - {ends: ["r9", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 10}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 3}
    - {ends: ["r3", "r6"], cost: 1, delay_ms: 4}
    - {ends: ["r1", "r4"], cost: 1, delay_ms: 2}
    - {ends: ["r10", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r1", "r10"], cost: 1, delay_ms: 3}
    - {ends: ["r1", "r8"], cost: 1, delay_ms: 5}
