# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-2182862054"
seed: 2182862054
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r5", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.352, attack: {routers: ["r0"], action: misroute, rate: 0.3, cover: restart}}
  - {when: first_verdict, pause: ["r8"], for_s: 1.164}
  - {at_s: 14.327, crash: ["r1"], for_s: 6.86}
  - {at_s: 11.233, crash: ["r5"], for_s: 5.733, disk: old}
  - {when: first_verdict, surge: {customer: "c0", factor: 2}, for_s: 12.62}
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
    - {ends: ["r1", "r0"], cost: 56, delay_ms: 15}
    - {ends: ["r2", "r1"], cost: 99, delay_ms: 16}
    - {ends: ["r3", "r2"], cost: 25, delay_ms: 10}
    - {ends: ["r4", "r3"], cost: 79, delay_ms: 5}
    - {ends: ["r5", "r4"], cost: 82, delay_ms: 5}
    - {ends: ["r6", "r5"], cost: 14, delay_ms: 20}
    - {ends: ["r7", "r6"], cost: 67, delay_ms: 35}
    - {ends: ["r8", "r7"], cost: 76, delay_ms: 24}
    - {ends: ["r9", "r8"], cost: 84, delay_ms: 36}
    - {ends: ["r10", "r9"], cost: 66, delay_ms: 16}
    - {ends: ["r11", "r10"], cost: 14, delay_ms: 10}
    - {ends: ["r0", "r2"], cost: 93, delay_ms: 20}
    - {ends: ["r0", "r3"], cost: 76, delay_ms: 17}
    - {ends: ["r0", "r4"], cost: 33, delay_ms: 11}
    - {ends: ["r0", "r5"], cost: 33, delay_ms: 35}
    - {ends: ["r0", "r6"], cost: 100, delay_ms: 29}
    - {ends: ["r0", "r7"], cost: 17, delay_ms: 39}
    - {ends: ["r0", "r8"], cost: 62, delay_ms: 21}
    - {ends: ["r0", "r9"], cost: 82, delay_ms: 33}
    - {ends: ["r0", "r10"], cost: 14, delay_ms: 19}
    - {ends: ["r0", "r11"], cost: 48, delay_ms: 24}
