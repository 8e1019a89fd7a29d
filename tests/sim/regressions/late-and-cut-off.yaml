# Late verdicts kept routers from sealing.
name: "fuzz-563136327"
seed: 563136327
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 20
  zipf: 0
  sizes: imix
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r9", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r9", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r6", to: "r5", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 6.86, attack: {routers: ["r1"], action: duplicate, rate: 0.05, cover: silence, also: [late]}}
  - {at_s: 8.366, attack: {routers: ["r3"], action: misroute, rate: 0.3, customer: "s1", cover: wire, also: [frame, late]}}
  - {at_s: 22.502, crash: ["r0"], for_s: 2.841, disk: empty}
  - {at_s: 23.249, crash: ["r2", "r0", "r1", "r3", "r4", "r5", "r6", "r7", "r8", "r9", "r10", "r11"], for_s: 2.075}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 20}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 37}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 30}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 33}
    - {ends: ["r5", "r1"], cost: 1, delay_ms: 6}
    - {ends: ["r6", "r2"], cost: 1, delay_ms: 26}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 11}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 32}
    - {ends: ["r9", "r3"], cost: 1, delay_ms: 15}
    - {ends: ["r10", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r11", "r6"], cost: 1, delay_ms: 36}
    - {ends: ["r8", "r11"], cost: 1, delay_ms: 34}
    - {ends: ["r1", "r6"], cost: 1, delay_ms: 24}
    - {ends: ["r10", "r4"], cost: 1, delay_ms: 19}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 33}
