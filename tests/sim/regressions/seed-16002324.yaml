# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-16002324"
seed: 16002324
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r2", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.739, attack: {routers: ["r1"], action: drop, rate: 1, only_when_full: true, on_s: 2.649, off_s: 2.924, cover: congestion, ballast: false, also: [attract, block]}}
  - {at_s: 16.564, pardon: ["r1"]}
  - {when: first_verdict, impair: {routers: ["r0"], capacity_mbps: 0.05}, for_s: 1.646}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 8}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 10}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 7}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 3}
    - {ends: ["r5", "r0"], cost: 1, delay_ms: 10}
    - {ends: ["r8", "r3"], cost: 1, delay_ms: 9}
