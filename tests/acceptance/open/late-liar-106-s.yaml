# A hub misroutes, frames, equivocates and sends late records.
name: late-liar-106-s
seed: 737369666
duration_s: 130
protocol: {k: 3, max_compromised: 5}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 0
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r5", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r9", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.285, attack: {routers: ["r0"], action: misroute, rate: 0.3, only_when_full: true, cover: wire, also: [frame, equivocate, late]}}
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
    - {name: "r11"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r10", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r11", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r11"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r3"], cost: 1, delay_ms: 1}
