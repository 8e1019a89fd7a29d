# r3 holds packets until they are nearly overdue, and r9 until they expire beyond its segments.
name: two-holders
seed: 1
duration_s: 90
protocol: {k: 2, max_compromised: 3}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: r0, to: r19, pps: 200, size: 200}
events:
  - {at_s: 10, attack: {routers: [r3], action: delay, delay_ms: 1300, rate: 1, cover: wire}}
  - {at_s: 10, attack: {routers: [r9], action: delay, delay_ms: 1150, rate: 1, cover: wire}}
topology:
  routers: [{name: r0}, {name: r1}, {name: r2}, {name: r3}, {name: r4}, {name: r5}, {name: r6}, {name: r7}, {name: r8}, {name: r9}, {name: r10}, {name: r11}, {name: r12}, {name: r13}, {name: r14}, {name: r15}, {name: r16}, {name: r17}, {name: r18}, {name: r19}]
  links:
    - {ends: [r0, r1], cost: 10, delay_ms: 30}
    - {ends: [r1, r2], cost: 10, delay_ms: 30}
    - {ends: [r2, r3], cost: 10, delay_ms: 30}
    - {ends: [r3, r4], cost: 10, delay_ms: 30}
    - {ends: [r4, r5], cost: 10, delay_ms: 30}
    - {ends: [r5, r6], cost: 10, delay_ms: 30}
    - {ends: [r6, r7], cost: 10, delay_ms: 30}
    - {ends: [r7, r8], cost: 10, delay_ms: 30}
    - {ends: [r8, r9], cost: 10, delay_ms: 30}
    - {ends: [r9, r10], cost: 10, delay_ms: 30}
    - {ends: [r10, r11], cost: 10, delay_ms: 30}
    - {ends: [r11, r12], cost: 10, delay_ms: 30}
    - {ends: [r12, r13], cost: 10, delay_ms: 30}
    - {ends: [r13, r14], cost: 10, delay_ms: 30}
    - {ends: [r14, r15], cost: 10, delay_ms: 30}
    - {ends: [r15, r16], cost: 10, delay_ms: 30}
    - {ends: [r16, r17], cost: 10, delay_ms: 30}
    - {ends: [r17, r18], cost: 10, delay_ms: 30}
    - {ends: [r18, r19], cost: 10, delay_ms: 30}
