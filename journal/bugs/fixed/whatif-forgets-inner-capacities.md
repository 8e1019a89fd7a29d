# whatif-forgets-inner-capacities

**State:** fixed. It is the same bug as [whatif-guesses-unheard-links](whatif-guesses-unheard-links.md).

**How it showed.** A tester asked only the edges, and was told that there was room. The drain then lost 64% on an inner link that was certified for 5 Mbit/s. Another tester found the same bug under the other name.
