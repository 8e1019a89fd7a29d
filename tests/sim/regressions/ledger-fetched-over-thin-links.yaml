# r7 loses its ledger, which a liar has filled. Each record came back with all its certificates, and the only way was shut meanwhile.
name: "ledger-fetched-over-thin-links"
seed: 1
duration_s: 30
protocol: {k: 2, max_compromised: 2}
traffic:
  pps_per_router: 0
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r8", pps: 10, size: 64}
events:
  - {at_s: 1, attack: {routers: ["r9"], action: none, also: [flood]}}
  - {at_s: 20, crash: ["r7"], for_s: 0.1, disk: empty}
expect: {outage_s: 3}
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
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r4", "r3"], cost: 3, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 1, capacity_mbps: 0.08}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r7", "r6"], cost: 3, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r8", "r7"], cost: 3, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r9", "r8"], cost: 2, delay_ms: 1, capacity_mbps: 0.08}
    - {ends: ["r10", "r9"], cost: 3, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r11", "r10"], cost: 1, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r0", "r11"], cost: 3, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r6", "r9"], cost: 1, delay_ms: 0, capacity_mbps: 0.08}
    - {ends: ["r3", "r11"], cost: 3, delay_ms: 1, capacity_mbps: 0.08}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 1, capacity_mbps: 0.08}
    - {ends: ["r9", "r4"], cost: 3, delay_ms: 1, capacity_mbps: 0.08}
    - {ends: ["r2", "r7"], cost: 1, delay_ms: 1, capacity_mbps: 0.08}
    - {ends: ["r3", "r0"], cost: 1, delay_ms: 0, capacity_mbps: 0.08}
