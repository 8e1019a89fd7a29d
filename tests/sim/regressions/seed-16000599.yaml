# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-16000599"
seed: 16000599
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0.8
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r8", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r11", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.8, attack: {routers: ["r1"], action: replace, rate: 0.02, customer: "s0", only_when_full: true, cover: silence, also: [attract]}, for_s: 7.067}
  - {at_s: 9.388, pause: ["r4"], for_s: 6.777}
  - {when: first_verdict, surge: {customer: "c0", factor: 2}, for_s: 0.096}
  - {at_s: 19.077, crash: ["r7"], for_s: 1.955}
  - {at_s: 2.315, pause: ["r7"], for_s: 6.28}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 23}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 11}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 29}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 13}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 26}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 2}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 30}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 35}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 23}
    - {ends: ["r10", "r9"], cost: 2, delay_ms: 11}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 19}
    - {ends: ["r0", "r11"], cost: 3, delay_ms: 13}
    - {ends: ["r11", "r7"], cost: 3, delay_ms: 22}
    - {ends: ["r10", "r6"], cost: 2, delay_ms: 37}
    - {ends: ["r8", "r1"], cost: 3, delay_ms: 3}
    - {ends: ["r7", "r5"], cost: 2, delay_ms: 29}
    - {ends: ["r2", "r11"], cost: 3, delay_ms: 5}
    - {ends: ["r4", "r10"], cost: 1, delay_ms: 31}
