# home-through-the-unstable.yaml with less traffic and lossier wires, which showed its bug on one seed in ten.
name: home-through-lossy-wires
seed: 22
duration_s: 80
protocol: {k: 1, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.03, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 60
  customers: 20
  zipf: 0
  sizes: 64
  new_flows: 0
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r5", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.595, attack: {routers: ["r3"], action: alter, rate: 1, cover: restart, also: [block]}}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 38}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 22}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 26}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 6}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 24}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 24}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 40}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 20}
    - {ends: ["r8", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r3", "r6"], cost: 1, delay_ms: 18}
    - {ends: ["r3", "r7"], cost: 1, delay_ms: 17}
    - {ends: ["r2", "r8"], cost: 1, delay_ms: 5}
