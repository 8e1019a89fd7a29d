# saved-certificates-cover-a-dropper: a dropper that shows a saved certificate every few seconds gets no verdict

**State:** fixed.

**How it showed.** A tester kept back 30 certificates of one router, and loaded one every 2.5 s. It dropped every packet for 74 s, noted each as refused, and got no verdict.

**Cause.** For 3 s after any router of a route showed any new certificate, every packet on it was credited, as one further on might not know of a new link yet.

**Fix.** The credit is given only if a link of that route is new: in the first certificate seen of one of its ends, or in one whose predecessor lacked it. Each link keeps its own time, so a second certificate does not cut the credit short. The two other rules that ask for a new certificate already ask what changed: a link or a capacity that was taken out.

**Test.** `ADropperThatShowsASavedCertificateEveryFewSeconds.IsExcluded` failed on all three seeds before the fix, and its controls passed.

**Cost.** One entry for each link that was added while the router ran. A dropper keeps 3 s for each time that the operator adds a link of the victim's route.

**Second reader.** By reading, `Context::refusal_of` takes nothing from a certificate but its links, so the narrower credit leaves no correct refusal uncovered. Not run on real routers.
