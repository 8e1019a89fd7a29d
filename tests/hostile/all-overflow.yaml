# No attacker. Every other link of a ring is a little too thin, so all its routers overflow at once.
name: all-overflow
seed: 1
duration_s: 45
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: s0, from: r0, to: r2, pps: 80, size: 1100}
    - {name: s1, from: r1, to: r31, pps: 80, size: 1100}
    - {name: s2, from: r2, to: r4, pps: 80, size: 1100}
    - {name: s3, from: r3, to: r1, pps: 80, size: 1100}
    - {name: s4, from: r4, to: r6, pps: 80, size: 1100}
    - {name: s5, from: r5, to: r3, pps: 80, size: 1100}
    - {name: s6, from: r6, to: r8, pps: 80, size: 1100}
    - {name: s7, from: r7, to: r5, pps: 80, size: 1100}
    - {name: s8, from: r8, to: r10, pps: 80, size: 1100}
    - {name: s9, from: r9, to: r7, pps: 80, size: 1100}
    - {name: s10, from: r10, to: r12, pps: 80, size: 1100}
    - {name: s11, from: r11, to: r9, pps: 80, size: 1100}
    - {name: s12, from: r12, to: r14, pps: 80, size: 1100}
    - {name: s13, from: r13, to: r11, pps: 80, size: 1100}
    - {name: s14, from: r14, to: r16, pps: 80, size: 1100}
    - {name: s15, from: r15, to: r13, pps: 80, size: 1100}
    - {name: s16, from: r16, to: r18, pps: 80, size: 1100}
    - {name: s17, from: r17, to: r15, pps: 80, size: 1100}
    - {name: s18, from: r18, to: r20, pps: 80, size: 1100}
    - {name: s19, from: r19, to: r17, pps: 80, size: 1100}
    - {name: s20, from: r20, to: r22, pps: 80, size: 1100}
    - {name: s21, from: r21, to: r19, pps: 80, size: 1100}
    - {name: s22, from: r22, to: r24, pps: 80, size: 1100}
    - {name: s23, from: r23, to: r21, pps: 80, size: 1100}
    - {name: s24, from: r24, to: r26, pps: 80, size: 1100}
    - {name: s25, from: r25, to: r23, pps: 80, size: 1100}
    - {name: s26, from: r26, to: r28, pps: 80, size: 1100}
    - {name: s27, from: r27, to: r25, pps: 80, size: 1100}
    - {name: s28, from: r28, to: r30, pps: 80, size: 1100}
    - {name: s29, from: r29, to: r27, pps: 80, size: 1100}
    - {name: s30, from: r30, to: r0, pps: 80, size: 1100}
    - {name: s31, from: r31, to: r29, pps: 80, size: 1100}
topology:
  routers: [{name: r0}, {name: r1}, {name: r2}, {name: r3}, {name: r4}, {name: r5}, {name: r6}, {name: r7}, {name: r8}, {name: r9}, {name: r10}, {name: r11}, {name: r12}, {name: r13}, {name: r14}, {name: r15}, {name: r16}, {name: r17}, {name: r18}, {name: r19}, {name: r20}, {name: r21}, {name: r22}, {name: r23}, {name: r24}, {name: r25}, {name: r26}, {name: r27}, {name: r28}, {name: r29}, {name: r30}, {name: r31}]
  links:
    - {ends: [r0, r1], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r1, r2], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r2, r3], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r3, r4], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r4, r5], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r5, r6], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r6, r7], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r7, r8], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r8, r9], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r9, r10], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r10, r11], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r11, r12], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r12, r13], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r13, r14], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r14, r15], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r15, r16], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r16, r17], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r17, r18], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r18, r19], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r19, r20], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r20, r21], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r21, r22], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r22, r23], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r23, r24], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r24, r25], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r25, r26], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r26, r27], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r27, r28], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r28, r29], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r29, r30], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
    - {ends: [r30, r31], cost: 1, delay_ms: 2, capacity_mbps: 10}
    - {ends: [r31, r0], cost: 1, delay_ms: 2, capacity_mbps: 0.6}
