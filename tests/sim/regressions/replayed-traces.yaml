# Replayed traces made a correct router say busy to so many askers that it called its own link lossy.
name: "fuzz-16950"
seed: 16950
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0.01, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r1", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.176, attack: {routers: ["r11"], action: duplicate, rate: 0.05, cover: congestion, ballast: false, also: [equivocate, replay]}}
  - {at_s: 9.557, pardon: ["r11"]}
  - {when: first_verdict, cut: [["r7", "r6"]], for_s: 0.151, one_way: true}
  - {at_s: 15.358, pardon: ["r11"]}
  - {when: first_verdict, crash: ["r4"], for_s: 1.844}
  - {at_s: 11.097, pause: ["r9"], for_s: 0.103}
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
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 33}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 20}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 16}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 33}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 19}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 12}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 11}
    - {ends: ["r8", "r7"], cost: 3, delay_ms: 20}
    - {ends: ["r9", "r8"], cost: 2, delay_ms: 11}
    - {ends: ["r10", "r9"], cost: 3, delay_ms: 25}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 33}
    - {ends: ["r0", "r11"], cost: 3, delay_ms: 2}
    - {ends: ["r11", "r6"], cost: 1, delay_ms: 39}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 17}
    - {ends: ["r2", "r4"], cost: 2, delay_ms: 19}
    - {ends: ["r11", "r3"], cost: 3, delay_ms: 31}
    - {ends: ["r11", "r2"], cost: 2, delay_ms: 17}
