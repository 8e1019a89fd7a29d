# old-flaps-hold-a-sound-circuit-down

**State:** not reached.
**Known issue:** A circuit that has once flapped is held down for its old wait, of up to 64 s, whenever the link has a new session.

**How it showed.** A tester restarted a neighbour 135 s after a circuit's last flap. The circuit stayed down for 16 s, and a load that fitted both circuits lost 27%.

**Cause.** `Circuits::restart` sets `missed`, so `on_check` applies `hold_down` anew. Only a new failure resets that wait.

**To try.** Clear the wait once it is forgiven, and apply it only after a real failure.

**Test.** [Its script](../../../tests/finds/cables/old-flaps-hold-a-sound-circuit-down) is expected to fail.
