# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-3129008313"
seed: 3129008313
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 1.5
  sizes: 64
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 10.566, attack: {routers: ["r8"], action: delay, rate: 1, delay_ms: 50, cover: silence, also: [equivocate]}}
  - {at_s: 21.529, crash: ["r4"], for_s: 4.894, disk: empty}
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
    - {ends: ["r1", "r0"], cost: 44, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 66, delay_ms: 10}
    - {ends: ["r3", "r2"], cost: 17, delay_ms: 4}
    - {ends: ["r4", "r3"], cost: 76, delay_ms: 8}
    - {ends: ["r5", "r4"], cost: 61, delay_ms: 7}
    - {ends: ["r6", "r5"], cost: 32, delay_ms: 5}
    - {ends: ["r7", "r6"], cost: 5, delay_ms: 4}
    - {ends: ["r8", "r7"], cost: 19, delay_ms: 10}
    - {ends: ["r0", "r2"], cost: 74, delay_ms: 2}
    - {ends: ["r0", "r3"], cost: 46, delay_ms: 5}
    - {ends: ["r0", "r4"], cost: 98, delay_ms: 8}
    - {ends: ["r0", "r5"], cost: 35, delay_ms: 3}
    - {ends: ["r0", "r6"], cost: 90, delay_ms: 2}
    - {ends: ["r0", "r7"], cost: 85, delay_ms: 2}
    - {ends: ["r0", "r8"], cost: 29, delay_ms: 10}
