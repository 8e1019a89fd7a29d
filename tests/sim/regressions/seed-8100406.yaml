# A check took the harm to one stream for harm to another: see journal/bugs/fixed/harm-to-another-stream.md.
name: "fuzz-8100406"
seed: 8100406
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r1", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s0", from: "r5", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.774, attack: {routers: ["r7"], action: alter, rate: 0.3, on_s: 3.145, off_s: 28.257, cover: restart}}
  - {at_s: 0, attack: {routers: ["r0"], action: none, rate: 0, cover: none, also: [mute]}}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 29}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 17}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 27}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 21}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 7}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 34}
    - {ends: ["r2", "r7"], cost: 1, delay_ms: 27}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 28}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 10}
    - {ends: ["r2", "r6"], cost: 1, delay_ms: 2}
    - {ends: ["r7", "r5"], cost: 1, delay_ms: 10}
