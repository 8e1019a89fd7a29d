# A restarted router refused a pardoned one's old certificate, and so the routes that its neighbour passed on.
name: "fuzz-202088"
seed: 202088
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 25, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 0.05
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r7", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.397, attack: {routers: ["r2"], action: none, rate: 0.02, customer: "s1", stream: "s1", cover: silence, also: [block]}}
  - {at_s: 9.006, pardon: ["r4"]}
  - {at_s: 9.258, clock_step: {routers: ["r3"], by_ms: -3600000}, for_s: 7.004}
  - {at_s: 10.728, crash: ["r6"], for_s: 14.232}
  - {when: first_verdict, impair: {links: [["r8", "r2"]], delay_ms: 150}, for_s: 1.556}
  - {at_s: 20.246, surge: {customer: "c0", factor: 4}, for_s: 0.217}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 34}
    - {ends: ["r2", "r0"], cost: 3, delay_ms: 26}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 15}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 6}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 27}
    - {ends: ["r6", "r3"], cost: 2, delay_ms: 9}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 17}
    - {ends: ["r8", "r2"], cost: 2, delay_ms: 27}
    - {ends: ["r9", "r1"], cost: 1, delay_ms: 5}
    - {ends: ["r8", "r0"], cost: 3, delay_ms: 31}
