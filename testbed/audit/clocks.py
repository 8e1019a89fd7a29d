"""What docs/reference/protocol.md says of clocks. A router seals epoch T at T + 20 s by its own clock, so its seals show that clock."""

from epochs import DATING_ERROR_S
from record import DELTA_S, REST_OF_WAIT_S

AGREEMENT_S = 0.4  # docs/reference/protocol.md, "Clocks"
WINDOW_S = 10  # long enough for several seals, of which the promptest is taken


def lag(life, begin, end):
    """How far the router's clock was behind the records', plus that wait; None if it sealed nothing meanwhile."""
    return min((seal["t"] - seal["epoch"] for seal in life.all("epoch") if begin <= seal["t"] <= end), default=None)


def no_epoch_is_sealed_twice(run):
    """Only its disk tells a router what it sealed in an earlier life."""
    for router, lives in run.lives.items():
        spent = set()
        for life in lives:
            if life.after and life.after.disk != "kept":
                spent = set()
            for seal in life.all("epoch"):
                problem = f"{router} sealed epoch {seal['epoch']} again at {run.at(seal['t'])}"
                yield problem if seal["epoch"] in spent else None
                spent.add(seal["epoch"])


def linked_routers_agree_on_the_time(run):
    for life in run.all_lives():
        for up in life.all("link_up"):
            neighbour, begin = up["routers"][1], up["t"]
            if neighbour in run.compromised:
                continue
            downs = [e["t"] for e in life.all("link_down") if e["routers"] == up["routers"] and e["t"] > begin]
            end = min([begin + WINDOW_S + REST_OF_WAIT_S, *downs])
            mine, theirs = lag(life, begin, end), lag(run.life_at(neighbour, begin), begin, end)
            if mine is not None and theirs is not None:
                problem = f"{life.router} linked to {neighbour} at {run.at(begin)}, {mine - theirs:+.2f} s apart"
                yield None if abs(mine - theirs) <= AGREEMENT_S + DATING_ERROR_S else problem


def a_running_router_ignores_its_wall_clock(run):
    """One that follows it shows that only after a whole wait, so a window that ends in a gap is longer."""
    for router in run.correct:
        for step in run.faults_of(router, ["clock_step"]):
            life = run.life_at(router, step.t)
            end = step.t + WINDOW_S
            end += REST_OF_WAIT_S if lag(life, end - DELTA_S, end) is None else 0
            before, after = lag(life, step.t - WINDOW_S, step.t), lag(life, step.t + 1, end)
            if before is not None and after is not None:
                latest = max(s["t"] for s in life.all("epoch") if s["t"] <= end)
                moved = max(abs(after - before), abs(lag(life, latest, latest) - before))
                yield None if moved <= AGREEMENT_S else f"{router}'s time moved {moved:.2f} s at {run.at(step.t)}"
