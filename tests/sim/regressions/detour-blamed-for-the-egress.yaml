# A flow stayed with a dropper, because its other way had been blamed for a pause of the egress.
name: "fuzz-11002088"
seed: 11002088
duration_s: 80
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 20
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r3", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r6", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 11.267, attack: {routers: ["r2"], action: drop, rate: 0.02, on_s: 4.249, off_s: 0.884, cover: congestion, ballast: false}}
  - {at_s: 19.942, pause: ["r6"], for_s: 1.899}
  - {at_s: 24.186, cut: [["r6", "r5"]], for_s: 10.488}
  - {at_s: 15.1, crash: ["r6"], for_s: 0.189}
  - {at_s: 9.593, impair: {routers: ["r4"], wire_loss: 0.6}, for_s: 0.203}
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
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 1}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r0"], cost: 1, delay_ms: 0}
    - {ends: ["r2", "r3"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 0}
    - {ends: ["r6", "r2"], cost: 1, delay_ms: 0}
