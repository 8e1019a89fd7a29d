# shared-loss-names-a-sound-box

**State:** not reached. What is left is [later-reroute-names-a-sound-box](later-reroute-names-a-sound-box.md).

**How it showed.** A tester had a box that all paths cross drop 10% for 45 s, while the paths by a silent box were not yet traced. A sound box on the traced paths was named alone. No route changed, but the cause is the same: paths that were known at different times are compared.
