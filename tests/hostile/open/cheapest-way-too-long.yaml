# No attacker and no fault. The cheapest way has 42 routers, and a dearer one has three.
name: cheapest-way-too-long
seed: 1
duration_s: 10
topology:
  routers: [{name: r0}, {name: r1}, {name: r2}, {name: r3}, {name: r4}, {name: r5}, {name: r6}, {name: r7}, {name: r8}, {name: r9}, {name: r10}, {name: r11}, {name: r12}, {name: r13}, {name: r14}, {name: r15}, {name: r16}, {name: r17}, {name: r18}, {name: r19}, {name: r20}, {name: r21}, {name: r22}, {name: r23}, {name: r24}, {name: r25}, {name: r26}, {name: r27}, {name: r28}, {name: r29}, {name: r30}, {name: r31}, {name: r32}, {name: r33}, {name: r34}, {name: r35}, {name: r36}, {name: r37}, {name: r38}, {name: r39}, {name: r40}, {name: r41}, {name: far}]
  links:
    - {ends: [r0, r1], cost: 1, delay_ms: 1}
    - {ends: [r1, r2], cost: 1, delay_ms: 1}
    - {ends: [r2, r3], cost: 1, delay_ms: 1}
    - {ends: [r3, r4], cost: 1, delay_ms: 1}
    - {ends: [r4, r5], cost: 1, delay_ms: 1}
    - {ends: [r5, r6], cost: 1, delay_ms: 1}
    - {ends: [r6, r7], cost: 1, delay_ms: 1}
    - {ends: [r7, r8], cost: 1, delay_ms: 1}
    - {ends: [r8, r9], cost: 1, delay_ms: 1}
    - {ends: [r9, r10], cost: 1, delay_ms: 1}
    - {ends: [r10, r11], cost: 1, delay_ms: 1}
    - {ends: [r11, r12], cost: 1, delay_ms: 1}
    - {ends: [r12, r13], cost: 1, delay_ms: 1}
    - {ends: [r13, r14], cost: 1, delay_ms: 1}
    - {ends: [r14, r15], cost: 1, delay_ms: 1}
    - {ends: [r15, r16], cost: 1, delay_ms: 1}
    - {ends: [r16, r17], cost: 1, delay_ms: 1}
    - {ends: [r17, r18], cost: 1, delay_ms: 1}
    - {ends: [r18, r19], cost: 1, delay_ms: 1}
    - {ends: [r19, r20], cost: 1, delay_ms: 1}
    - {ends: [r20, r21], cost: 1, delay_ms: 1}
    - {ends: [r21, r22], cost: 1, delay_ms: 1}
    - {ends: [r22, r23], cost: 1, delay_ms: 1}
    - {ends: [r23, r24], cost: 1, delay_ms: 1}
    - {ends: [r24, r25], cost: 1, delay_ms: 1}
    - {ends: [r25, r26], cost: 1, delay_ms: 1}
    - {ends: [r26, r27], cost: 1, delay_ms: 1}
    - {ends: [r27, r28], cost: 1, delay_ms: 1}
    - {ends: [r28, r29], cost: 1, delay_ms: 1}
    - {ends: [r29, r30], cost: 1, delay_ms: 1}
    - {ends: [r30, r31], cost: 1, delay_ms: 1}
    - {ends: [r31, r32], cost: 1, delay_ms: 1}
    - {ends: [r32, r33], cost: 1, delay_ms: 1}
    - {ends: [r33, r34], cost: 1, delay_ms: 1}
    - {ends: [r34, r35], cost: 1, delay_ms: 1}
    - {ends: [r35, r36], cost: 1, delay_ms: 1}
    - {ends: [r36, r37], cost: 1, delay_ms: 1}
    - {ends: [r37, r38], cost: 1, delay_ms: 1}
    - {ends: [r38, r39], cost: 1, delay_ms: 1}
    - {ends: [r39, r40], cost: 1, delay_ms: 1}
    - {ends: [r40, r41], cost: 1, delay_ms: 1}
    - {ends: [r0, far], cost: 100, delay_ms: 5}
    - {ends: [far, r41], cost: 100, delay_ms: 5}
protocol: {k: 2, max_compromised: 2}
traffic:
  pps_per_router: 0
  streams: [{name: acme, customer: acme, from: r0, to: r41, pps: 200}]
