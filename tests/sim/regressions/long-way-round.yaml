# A thin flow stayed with a dropper because the detour was long.
name: "fuzz-5001349"
seed: 5001349
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r10", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 8.382, attack: {routers: ["r5"], action: misroute, rate: 0.02, customer: "s1", cover: congestion, ballast: false, also: [replay, attract]}}
  - {at_s: 14.408, clock_step: {routers: ["r4"], by_ms: 10000}, for_s: 1.679}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 7}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 10}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 5}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 4}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 6}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r10"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 2}
    - {ends: ["r5", "r9"], cost: 1, delay_ms: 3}
    - {ends: ["r1", "r5"], cost: 1, delay_ms: 0}
