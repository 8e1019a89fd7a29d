# A router whose only link was to a convicted liar waited 4 s to step its clock.
name: "fuzz-1043289549"
seed: 1043289549
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 0, duplicate: 0.01, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 5
  customers: 5
  zipf: 0
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r5", to: "r3", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.489, attack: {routers: ["r1"], action: alter, rate: 0.3, cover: none, also: [frame, replay]}}
  - {at_s: 22.606, clock_step: {routers: ["r0"], by_ms: -3600000}, for_s: 0.12}
  - {when: first_verdict, crash: ["r2", "r5"], for_s: 0.399}
  - {when: first_verdict, clock_step: {routers: ["r2"], by_ms: -500}, for_s: 6.326}
  - {at_s: 17.247, crash: ["r0"], for_s: 0.04}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 16}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 20}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 8}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 15}
    - {ends: ["r5", "r4"], cost: 3, delay_ms: 7}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r2"], cost: 2, delay_ms: 10}
