# Two attackers, of which neither equivocates or sends late records.
name: seals-stop-untraced
seed: 737370619
duration_s: 100
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 5
  customers: 1
  zipf: 0
  sizes: 200
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r8", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r5", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.043, attack: {routers: ["r4"], action: misroute, rate: 0.02, on_s: 3.007, off_s: 3.263, cover: none, also: [replay, provoke, hoard]}, for_s: 5.668}
  - {at_s: 7.745, attack: {routers: ["r9"], action: delay, rate: 0.02, customer: "s0", delay_ms: 2000, cover: silence, also: [attract, shuffle, mute]}}
  - {when: first_verdict, impair: {links: [["r6", "r5"]], delay_ms: 150}, for_s: 3.467}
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
  links:
    - {ends: ["r1", "r0"], cost: 3, delay_ms: 4}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 8}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 3}
    - {ends: ["r5", "r4"], cost: 2, delay_ms: 2}
    - {ends: ["r6", "r5"], cost: 3, delay_ms: 6}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 3}
    - {ends: ["r8", "r7"], cost: 3, delay_ms: 9}
    - {ends: ["r9", "r8"], cost: 3, delay_ms: 5}
    - {ends: ["r0", "r9"], cost: 2, delay_ms: 5}
    - {ends: ["r3", "r0"], cost: 3, delay_ms: 6}
