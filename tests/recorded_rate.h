// For a check that fails on some seeds, and on others after any change. Its test runs many seeds, and fails if more of
// them break it than chance explains, given how often it broke when that was recorded. See journal/decisions/seeds.md.
#pragma once

#include <gmock/gmock.h>

#include <cmath>
#include <span>
#include <vector>

// Every sanitizer's runtime has this function.
extern "C" [[gnu::weak]] void __sanitizer_print_stack_trace();  // NOLINT(bugprone-reserved-identifier)

namespace tallymesh {

// They slow a run about sixfold, so under them a scenario runs on its own seed only.
inline bool has_sanitizers() { return &__sanitizer_print_stack_trace != nullptr; }

constexpr int kSeedsOfAMarginalTest = 20;

// How often a router that is no worse than the recorded one may fail the test of one rate.
constexpr double kFalseAlarmOfARate = 1e-4;

struct RecordedRate {
  int failures = 0;  // on seeds 1 to `seeds`
  int seeds = 0;
  bool own_seed_fails = false;  // it has been seen to

  // That so many of `runs` fail. The record is itself a sample, so this is the beta-binomial, with Jeffreys's prior.
  double chance_of(int count, int runs) const {
    const auto log_beta = [](double a, double b) { return std::lgamma(a) + std::lgamma(b) - std::lgamma(a + b); };
    const double failed = failures + 0.5;
    const double held = seeds - failures + 0.5;
    const double log_ways = std::lgamma(runs + 1) - std::lgamma(count + 1) - std::lgamma(runs - count + 1);
    return std::exp(log_ways + log_beta(failed + count, held + runs - count) - log_beta(failed, held));
  }
};

// The chance of each count of failures, from zero up.
class CountOfFailures {
 public:
  // A scenario is often kept because its own seed failed, so that seed is no fair draw. About half fail again.
  void add(const RecordedRate& rate) {
    const int fair_draws = kSeedsOfAMarginalTest - (rate.own_seed_fails ? 1 : 0);
    std::vector<double> chances;
    for (int count = 0; count <= fair_draws; ++count) chances.push_back(rate.chance_of(count, fair_draws));
    convolve(chances);
    const double own = std::max(0.5, rate.chance_of(1, 1));
    if (rate.own_seed_fails) convolve({1 - own, own});
  }

  // The least count that is exceeded with no more than this chance.
  int allowance(double chance) const {
    size_t most = chances_.size() - 1;
    for (double beyond = chances_[most]; most > 0 && beyond <= chance; beyond += chances_[most]) --most;
    return static_cast<int>(most);
  }

 private:
  void convolve(const std::vector<double>& other) {
    std::vector<double> sum(chances_.size() + other.size() - 1, 0.0);
    for (size_t i = 0; i < chances_.size(); ++i) {
      for (size_t j = 0; j < other.size(); ++j) sum[i + j] += chances_[i] * other[j];
    }
    chances_ = std::move(sum);
  }

  std::vector<double> chances_{1.0};
};

// EXPECT_TRUE(fails_no_more_often_than("slug", {.failures = 7, .seeds = 200}, holds_on));
// The slug is that of the known issue to which those failures are laid.
testing::AssertionResult fails_no_more_often_than(std::string_view bug, const RecordedRate& rate,
                                                  const auto& holds_on) {
  std::vector<int> failed;
  for (int seed = 1; seed <= (has_sanitizers() ? 1 : kSeedsOfAMarginalTest); ++seed) {
    if (!holds_on(seed)) failed.push_back(seed);
  }
  CountOfFailures count;
  count.add(rate);
  const int allowed = count.allowance(kFalseAlarmOfARate);
  return testing::AssertionResult(std::ssize(failed) <= allowed)
         << "it fails on seeds " << testing::PrintToString(failed) << ", and " << bug << " explains " << allowed;
}

}  // namespace tallymesh
