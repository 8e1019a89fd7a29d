#include "scenario/dice.h"

#include <numeric>

namespace tallymesh::scenario {

// Each column that is too short is topped up from one that is too tall.
WeightedChoice::WeightedChoice(std::span<const double> weights) {
  const double mean = std::accumulate(weights.begin(), weights.end(), 0.0) / weights.size();
  std::vector<double> heights;
  std::vector<uint32_t> low;
  std::vector<uint32_t> tall;
  for (uint32_t i = 0; i < weights.size(); ++i) {
    heights.push_back(weights[i] / mean);
    (heights[i] < 1 ? low : tall).push_back(i);
    columns_.push_back({.alias = i});
  }
  while (!low.empty() && !tall.empty()) {
    const uint32_t taker = low.back();
    const uint32_t giver = tall.back();
    low.pop_back();
    columns_[taker] = {.keep = static_cast<uint32_t>(std::max(heights[taker], 0.0) * 0x1p32), .alias = giver};
    heights[giver] -= 1 - heights[taker];
    if (heights[giver] < 1) {
      tall.pop_back();
      low.push_back(giver);
    }
  }
}

std::vector<double> zipf_shares(size_t count, double skew) {
  std::vector<double> shares;
  for (size_t rank = 1; rank <= count; ++rank) shares.push_back(std::pow(rank, -skew));
  const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= sum;
  return shares;
}

}  // namespace tallymesh::scenario
