# What the operator sees

## Whose word to take

Only an ingress knows whom an attack hurt, so `tally explain` and the page must ask many routers, and one of those is the
attacker. The first version printed any verdict that any router reported as a fact, with a warning beneath it. One liar
could then make the first line read "c is convicted" of a healthy router.

Now a verdict that most of the routers heard do not hold is "said to be", gets no advice, and stays off the map. The
account of a router that most hold convicted is set aside. A router's text reaches the terminal without control
characters and the page as inert JSON, and a malformed answer costs only that answer. `explain` reads evidence but does
not verify it: it prints the `tally-verify` command, so that the last word comes from code that routers do not share.

Two wrong guesses, both found against running routers:

- That a pardoned router hears of its pardon. Its neighbours drop the old key first, so it went on reporting its own
  conviction, and `explain` with it. A router that holds itself convicted is now set aside too.
- That every verdict ends with a `readmitted` event. An accusation that a conviction replaces does not, and was shown as
  over 0.56 s before the conviction began. Its end is now taken from the conviction.

## One page, one value

The live page and `report.html` are the same file, drawing one JSON value; the words in it come from the code behind
`tally explain`. D3 and Preact are compiled into `tally`, so a report is one file of about 450 kB plus its run.

Sending everything made the report of `split.yaml` 8.4 MB, as one lossy link had 34,330 entries of harm. With the worst
eight for each verdict it is 0.55 MB. Cutting the list of moves at 3,000 made the 640-router `excuses.yaml` seem to fall
calm at 48 s when it did not, so moves are thinned evenly instead.

## 640 routers on one screen

Sites collapse to one dot, and only routers under a verdict, beside a failure or at the ends of the selected path stand
out. At first each brought all its links along, and two lossy routers hid the north-east of the map; now they bring only
the links that are in trouble. That leaves few enough shapes for SVG, so no canvas or WebGL version was built. Paths bow
aside because, drawn straight, they hid the state of the links that they crossed.

Headless Chromium without a GPU, on a busy machine, one run each:

| report | load | frame while zooming, median (worst) |
|---|---|---|
| 11 routers | 0.3 s | 17 ms (22) |
| 640 routers, 9,000 links, 40 sites | 0.3 s | 17 ms (23) |
| 315 routers without sites or coordinates | 1.0 s | 20 ms (64) |

With the machine's load average at 270, the last two took about 60 ms a frame.

The live page was tried on 638 control sockets that replayed a simulated Harrowgate with five convictions, not on real
processes. `tally web` took 0.5 s, nearly one core-second and 300 MB for each view of 0.6 MB; the page loaded in 2.3 s, and
its worst frame took 60 ms. One thing was wrong: it dated an incident from a move that congestion had caused 10 s before
any damage.
