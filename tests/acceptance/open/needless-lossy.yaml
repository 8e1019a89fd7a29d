# An impostor, and four brief faults.
name: needless-lossy
seed: 737369854
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 0.1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r8", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r11", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r5", to: "r9", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.229, attack: {routers: ["r1"], action: none, rate: 0.05, cover: silence, also: [late, replay, impostor], victims: ["r5", "r1", "r2", "r11"]}}
  - {at_s: 21.889, clock_step: {routers: ["r7"], by_ms: -500}, for_s: 1.798}
  - {when: first_verdict, surge: {customer: "c0", factor: 2}, for_s: 1.554}
  - {at_s: 6.479, crash: ["r2"], for_s: 0.253}
  - {at_s: 2.929, cut: [["r5", "r8"]], for_s: 0.491, one_way: true}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 5}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r5", "r0"], cost: 1, delay_ms: 5}
    - {ends: ["r6", "r3"], cost: 1, delay_ms: 2}
    - {ends: ["r7", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r5"], cost: 1, delay_ms: 2}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 8}
    - {ends: ["r10", "r8"], cost: 1, delay_ms: 4}
    - {ends: ["r11", "r2"], cost: 1, delay_ms: 7}
    - {ends: ["r2", "r9"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r1"], cost: 1, delay_ms: 7}
    - {ends: ["r5", "r1"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 10}
    - {ends: ["r6", "r10"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r11"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 8}
