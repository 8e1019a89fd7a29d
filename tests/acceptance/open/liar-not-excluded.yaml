# A misrouter that lies, with a mute accomplice, amid restarts, an old disk and a pardon.
name: liar-not-excluded
seed: 737368765
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 0
  sizes: imix
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 5.327, attack: {routers: ["r2"], action: misroute, rate: 1, on_s: 0.174, off_s: 3.629, cover: lie, also: [shuffle, mute, greed]}}
  - {at_s: 0, attack: {routers: ["r1"], action: none, rate: 0, cover: none, also: [mute]}}
  - {at_s: 2.485, crash: ["r2", "r0", "r1", "r3", "r4"], for_s: 1.467}
  - {at_s: 18.356, crash: ["r0"], for_s: 5.261, disk: old}
  - {at_s: 7.705, crash: ["r4", "r0", "r1", "r2", "r3"], for_s: 1.53}
  - {at_s: 1.728, pardon: ["r1"]}
  - {at_s: 17.771, surge: {customer: "s2", factor: 16}, for_s: 15}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 6}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 6}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 3}
    - {ends: ["r0", "r4"], cost: 2, delay_ms: 3}
