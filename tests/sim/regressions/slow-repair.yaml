# A long link that queued and repaired packets was called lossy for holding them up.
name: "fuzz-2742"
seed: 2742
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r2", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.424, attack: {routers: ["r0"], action: duplicate, rate: 0.3, only_when_full: true, cover: lie, also: [late]}}
  - {at_s: 7.195, attack: {routers: ["r1"], action: duplicate, rate: 0.05, cover: silence, also: [late]}}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 13}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 20}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 9}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 36}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 24}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 34}
    - {ends: ["r4", "r0"], cost: 1, delay_ms: 1}
