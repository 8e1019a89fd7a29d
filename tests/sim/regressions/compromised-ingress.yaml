# The only router that could complain of the harm is compromised itself.
name: "fuzz-2377"
seed: 2377
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 30
  customers: 1
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r6", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.839, attack: {routers: ["r6"], action: misroute, rate: 1, customer: "s0", on_s: 3.176, off_s: 3.607, cover: silence, also: [block]}}
  - {at_s: 4.815, attack: {routers: ["r7"], action: alter, rate: 0.02, cover: lie}}
  - {at_s: 23.666, crash: ["r0", "r1"], for_s: 0.247, disk: old}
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
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 3}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 6}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 7}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 8}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 0}
    - {ends: ["r0", "r7"], cost: 3, delay_ms: 2}
