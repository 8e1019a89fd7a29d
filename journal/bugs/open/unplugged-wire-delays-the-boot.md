# unplugged-wire-delays-the-boot

**State:** not reached.
**Known issue:** If a host with systemd-networkd's defaults boots with one wire unplugged, `tallyd` starts two minutes late, though its other wires work.

**How it showed.** A tester booted systemd 252 with the package's units. The router started after 122 s, against 3.

**Cause.** `tallyd.service` comes after `network-online.target`, and `systemd-networkd-wait-online` waits for every wire.

**To try.** Order the unit after `network-pre.target` only. The router already copes with addresses that come late.

**Test.** [Its script](../../../tests/finds/hosts/unplugged-wire-delays-the-boot) is expected to fail. It only reads the unit's order, as a real boot needs a cgroup of the machine's.
