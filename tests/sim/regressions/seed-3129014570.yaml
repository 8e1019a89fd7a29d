# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-3129014570"
seed: 3129014570
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r11", to: "r1", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r9", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r7", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.327, attack: {routers: ["r0"], action: none, rate: 1, cover: wire, also: [late]}, for_s: 1.63}
  - {at_s: 21.693, pardon: ["r0"]}
  - {at_s: 9.659, disk_full: ["r3"], for_s: 0.561}
  - {at_s: 0.363, cut: [["r11", "r10"]], for_s: 0.384}
  - {at_s: 18.65, pause: ["r6"], for_s: 11.645}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r5", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r7", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r8", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r9", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r11"], cost: 1, delay_ms: 0}
    - {ends: ["r10", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r7"], cost: 1, delay_ms: 0}
