# Three hubs above a chain drop everything and blame their wires. Each lies on dozens of ways.
name: hubs-outlast-the-search
seed: 1
duration_s: 90
traffic:
  pps_per_router: 0
  streams:
    - {name: victim, customer: victim, from: r0, to: r14, pps: 200, size: 200}
events:
  - {at_s: 5, attack: {routers: [x], action: drop, rate: 1, cover: wire}}
  - {at_s: 5, attack: {routers: [y], action: drop, rate: 1, cover: wire}}
  - {at_s: 5, attack: {routers: [z], action: drop, rate: 1, cover: wire}}
expect: {}
topology:
  routers:
    - {name: r0}
    - {name: r1}
    - {name: r2}
    - {name: r3}
    - {name: r4}
    - {name: r5}
    - {name: r6}
    - {name: r7}
    - {name: r8}
    - {name: r9}
    - {name: r10}
    - {name: r11}
    - {name: r12}
    - {name: r13}
    - {name: r14}
    - {name: u0}
    - {name: u1}
    - {name: u2}
    - {name: u3}
    - {name: x}
    - {name: y}
    - {name: z}
  links:
    - {ends: [r0, r1], cost: 30, delay_ms: 1}
    - {ends: [r1, r2], cost: 10, delay_ms: 1}
    - {ends: [r2, r3], cost: 100, delay_ms: 1}
    - {ends: [r3, r4], cost: 100, delay_ms: 1}
    - {ends: [r4, r5], cost: 100, delay_ms: 1}
    - {ends: [r5, r6], cost: 10, delay_ms: 1}
    - {ends: [r6, r7], cost: 10, delay_ms: 1}
    - {ends: [r7, r8], cost: 100, delay_ms: 1}
    - {ends: [r8, r9], cost: 30, delay_ms: 1}
    - {ends: [r9, r10], cost: 100, delay_ms: 1}
    - {ends: [r10, r11], cost: 10, delay_ms: 1}
    - {ends: [r11, r12], cost: 30, delay_ms: 1}
    - {ends: [r12, r13], cost: 100, delay_ms: 1}
    - {ends: [r13, r14], cost: 100, delay_ms: 1}
    - {ends: [r3, u0], cost: 30, delay_ms: 1}
    - {ends: [r11, u1], cost: 30, delay_ms: 1}
    - {ends: [r7, u2], cost: 10, delay_ms: 1}
    - {ends: [r11, u3], cost: 100, delay_ms: 1}
    - {ends: [r3, x], cost: 10, delay_ms: 1}
    - {ends: [r4, x], cost: 10, delay_ms: 1}
    - {ends: [r10, x], cost: 10, delay_ms: 1}
    - {ends: [r11, x], cost: 10, delay_ms: 1}
    - {ends: [r14, x], cost: 30, delay_ms: 1}
    - {ends: [u0, x], cost: 100, delay_ms: 1}
    - {ends: [u2, x], cost: 10, delay_ms: 1}
    - {ends: [r1, y], cost: 30, delay_ms: 1}
    - {ends: [r2, y], cost: 10, delay_ms: 1}
    - {ends: [r4, y], cost: 30, delay_ms: 1}
    - {ends: [r5, y], cost: 10, delay_ms: 1}
    - {ends: [r9, y], cost: 10, delay_ms: 1}
    - {ends: [r13, y], cost: 10, delay_ms: 1}
    - {ends: [u1, y], cost: 30, delay_ms: 1}
    - {ends: [r0, z], cost: 30, delay_ms: 1}
    - {ends: [r3, z], cost: 10, delay_ms: 1}
    - {ends: [r4, z], cost: 10, delay_ms: 1}
    - {ends: [r9, z], cost: 30, delay_ms: 1}
    - {ends: [r11, z], cost: 10, delay_ms: 1}
    - {ends: [r12, z], cost: 30, delay_ms: 1}
    - {ends: [r14, z], cost: 10, delay_ms: 1}
    - {ends: [u3, z], cost: 100, delay_ms: 1}
