"""For a check that fails on some seeds, and on others after any change: see recorded_rate.h."""

from math import comb, exp, lgamma

SEEDS_OF_A_MARGINAL_TEST = 20
FALSE_ALARM_OF_A_RATE = 1e-4


def log_beta(a: float, b: float) -> float:
    return lgamma(a) + lgamma(b) - lgamma(a + b)


def allowance(failures: int, seeds: int, runs: int = SEEDS_OF_A_MARGINAL_TEST,
              false_alarm: float = FALSE_ALARM_OF_A_RATE) -> int:
    """How many of a test's seeds may fail by chance, if so many of so many did when that was recorded."""
    failed, held = failures + 0.5, seeds - failures + 0.5
    chances = [comb(runs, count) * exp(log_beta(failed + count, held + runs - count) - log_beta(failed, held))
               for count in range(runs + 1)]
    return next(most for most in range(runs + 1) if sum(chances[most + 1:]) <= false_alarm)
