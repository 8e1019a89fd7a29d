# Excuses that came by different paths were added up, so a router acted against a correct neighbour that had not.
name: "fuzz-4837"
seed: 4837
duration_s: 80
protocol: {k: 3, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 20
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.492, attack: {routers: ["r0"], action: duplicate, rate: 0.02, cover: congestion, ballast: false, also: [equivocate]}}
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
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 6}
    - {ends: ["r2", "r1"], cost: 2, delay_ms: 19}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 26}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 33}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 7}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 21}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 15}
    - {ends: ["r8", "r7"], cost: 3, delay_ms: 20}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 11}
    - {ends: ["r0", "r3"], cost: 2, delay_ms: 37}
    - {ends: ["r0", "r4"], cost: 2, delay_ms: 31}
    - {ends: ["r0", "r5"], cost: 2, delay_ms: 10}
    - {ends: ["r0", "r6"], cost: 3, delay_ms: 23}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 37}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 7}
