# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-7008310"
seed: 7008310
duration_s: 80
protocol: {k: 3, max_compromised: 3}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0
  sizes: 64
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r9", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 3.231, attack: {routers: ["r3"], action: misroute, rate: 1, customer: "s0", cover: restart, also: [equivocate]}}
  - {at_s: 8.153, impair: {links: [["r9", "r2"]], delay_ms: 150}, for_s: 0.842}
  - {at_s: 8.647, crash: ["r6"], for_s: 1.945}
  - {at_s: 1.615, cut: [["r0", "r1"]], for_s: 10.552}
  - {at_s: 21.906, cut: [["r11", "r10"]], for_s: 1.609, one_way: true}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 7}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 6}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 6}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 4}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 3}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 3}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 2}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 7}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 3}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 2}
    - {ends: ["r0", "r11"], cost: 1, delay_ms: 8}
    - {ends: ["r7", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r9", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r6"], cost: 1, delay_ms: 6}
