# stolen-key-said-dead: "its old key is dead", and the stolen key still joined

**State:** fixed.

**How it showed.** Found by a tester. z was stolen with its second key, and the other routers had restarted since. A backup of the operator's folder signed the pardon of the first key again.
`tally pardon --file` confirmed it, and the second key brought all its links up.

**Cause.** [The check](pardon-confirmed-but-void.md) compared the pardon with the generation on the map, and no map had z.

**Fix.** If a router asked holds another pardon that kills as much, the command fails and says which keys stay alive.
If they hold just this file, it may be a second try: that succeeds, but says the same, and no longer that the router is pardoned.

**Test.** `test_pardons.py -k no_map_has` fails without the fix.

**Cost.** A pardon that comes after a later one is reported as a failure, though it is stored.

**Second reader.** The first fix held only for a router that no map had. A tester still got the confirmation where the maps showed the first key, as z had never come up with its second. That condition is gone.
Another ran both cases again, and they now fail as they should. But the pardons that routers show were not checked for a signature: the convict's own socket made one up, and a pardon that had worked was reported as a failure (`test_pardon_doubts.py -k nobody_signed`). They are now checked, if the operator's public key is at hand.
