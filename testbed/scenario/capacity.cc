// Sizes links for `congestion_loss` by running each one's queue on a model of its traffic.
#include <algorithm>
#include <numeric>

#include "scenario/load.h"
#include "scenario/traffic.h"

namespace tallymesh::scenario {
namespace {

constexpr double kQueueSeconds = 0.08;
constexpr Duration kStep = 50ms;
constexpr size_t kSteps = 4000;
constexpr int kBisections = 14;

// A queue must hold two of the largest packets, or they could never cross.
constexpr double kSmallestQueuePackets = 2;
// Where few packets meet a tight link, the scenario gets less loss than it asks, rather than one link that is useless.
constexpr double kFewestTightCrossings = 0.25;
// One tight link smooths the traffic for the next, so n in a row lose as much as n to this power would if they were
// independent. Measured: see journal/decisions/simulator.md.
constexpr double kIndependence = 0.25;

double gaussian(Dice& dice) { return std::sqrt(2 * dice.exponential()) * std::cos(2 * M_PI * dice.unit()); }

// Two noises of variance 1: one as slow as customers' bursts, and one new at every step, as Poisson arrivals are.
struct Noise {
  std::vector<double> slow;
  std::vector<double> fast;

  Noise() {
    constexpr size_t kSpell = kBurstLength / kStep;
    Dice dice(1);
    std::array<double, kSpell> sources{};
    for (size_t step = 0; step < kSteps; ++step) {
      sources[step % kSpell] = gaussian(dice);
      slow.push_back(std::accumulate(sources.begin(), sources.end(), 0.0) / std::sqrt(kSpell));
      fast.push_back(gaussian(dice));
    }
  }
};

// The standard deviations of the two noises in a link's rate, as shares of its mean.
struct Roughness {
  double slow = 0;
  double fast = 0;
};

class QueueModel {
 public:
  explicit QueueModel(double loss) : loss_(loss) {}

  // Capacity over mean load. Links that are nearly alike share one answer.
  double headroom(Roughness roughness) {
    const auto rounded = [](double value) { return std::exp2(std::round(8 * std::log2(value + 1e-4)) / 8); };
    const std::pair key{rounded(roughness.slow), rounded(roughness.fast)};
    const auto [entry, fresh] = answers_.try_emplace(key);
    if (fresh) entry->second = solve({key.first, key.second});
    return entry->second;
  }

  // Of a link with that headroom, over the loss that links are sized for.
  double tightness(Roughness roughness, double headroom) const {
    return std::min(overflow(roughness, headroom) / loss_, 1.0);
  }

 private:
  double solve(Roughness roughness) const {
    double low = 0.4;
    double high = 1 + 4 * (roughness.slow + roughness.fast);
    for (int i = 0; i < kBisections; ++i) {
      const double middle = (low + high) / 2;
      (overflow(roughness, middle) > loss_ ? low : high) = middle;
    }
    return high;
  }

  double overflow(Roughness roughness, double capacity) const {
    const double room = capacity * kQueueSeconds / seconds(kStep);
    double queue = 0;
    double lost = 0;
    for (size_t step = 0; step < kSteps; ++step) {
      const double arrived = 1 + roughness.slow * noise_.slow[step] + roughness.fast * noise_.fast[step];
      queue = std::max(queue + arrived - capacity, 0.0);
      lost += std::max(queue - room, 0.0);
      queue = std::min(queue, room);
    }
    return lost / kSteps;
  }

  double loss_;
  Noise noise_;
  std::map<std::pair<double, double>, double> answers_;
};

class TrafficShape {
 public:
  explicit TrafficShape(const Scenario& scenario) {
    const auto sizes = packet_sizes(scenario);
    for (const size_t size : sizes) {
      const double bits = wire_bits(scenario, size);
      mean_bits_ += bits / sizes.size();
      mean_square_bits_ += bits * bits / sizes.size();
    }
    for (const double share : zipf_shares(scenario.traffic.customers, scenario.traffic.zipf)) {
      burst_variance_ += share * share * (scenario.traffic.burstiness - 1);
    }
  }

  double mean_bps(const LinkLoad& load) const { return load.background_pps * mean_bits_ + load.stream_bps; }

  Roughness roughness(const LinkLoad& load) const {
    return {.slow = std::sqrt(load.squared_pps * burst_variance_) * mean_bits_ / mean_bps(load),
            .fast = std::sqrt(load.background_pps * mean_square_bits_ / seconds(kStep)) / mean_bps(load)};
  }

 private:
  double mean_bits_ = 0;
  double mean_square_bits_ = 0;
  double burst_variance_ = 0;  // of one ingress's rate, over the square of its mean
};

// The median loaded link.
double smallest_capacity(const Scenario& scenario, std::vector<double> capacities) {
  size_t largest_packet = std::ranges::max(packet_sizes(scenario));
  for (const Stream& stream : scenario.traffic.streams) {
    largest_packet = std::max(largest_packet, stream.size);
  }
  std::erase(capacities, 0);
  if (capacities.empty()) return 0;
  std::ranges::sort(capacities);
  return std::max(
      {capacities[capacities.size() / 2], kSmallestQueuePackets * wire_bits(scenario, largest_packet) / kQueueSeconds});
}

std::vector<double> capacities_that_lose(double loss, const Scenario& scenario, const Load& load) {
  const TrafficShape shape(scenario);
  QueueModel model(loss);
  std::vector<double> capacities;
  for (const LinkLoad& link : load.links) {
    const double mean = shape.mean_bps(link);
    capacities.push_back(mean > 0 ? mean * model.headroom(shape.roughness(link)) : 0);
  }
  return capacities;
}

// A link is as large both ways, so one that is sized for a stream has room to spare on the way back.
double tightness_back(const TrafficShape& shape, const QueueModel& model, LinkLoad link, double capacity) {
  if (link.stream_back_bps == link.stream_bps) return 1;
  link.stream_bps = link.stream_back_bps;
  return link.background_pps > 0 ? model.tightness(shape.roughness(link), capacity / shape.mean_bps(link)) : 0;
}

// A first guess shows which links will be tight. Those must then lose the whole share between them.
std::vector<uint64_t> sized_for_loss(const Scenario& scenario, const Load& load) {
  const double loss = scenario.network.congestion_loss;
  const std::vector<double> guess = capacities_that_lose(loss, scenario, load);
  const double guessed_smallest = smallest_capacity(scenario, guess);
  const TrafficShape shape(scenario);
  const QueueModel model(loss);
  double tight_pps = 0;
  double losing_pps = 0;
  for (size_t i = 0; i < guess.size(); ++i) {
    if (guess[i] < guessed_smallest) continue;
    tight_pps += 2 * load.links[i].background_pps;
    losing_pps += (1 + tightness_back(shape, model, load.links[i], guess[i])) * load.links[i].background_pps;
  }
  const double crossings = tight_pps > 0 ? std::max(tight_pps / load.offered_pps, kFewestTightCrossings) : 1;
  const double losing = tight_pps > 0 ? losing_pps / tight_pps : 1;
  const double independent = losing * std::min(crossings, std::pow(crossings, kIndependence));
  const std::vector<double> sized = capacities_that_lose(std::min(loss / independent, 0.5), scenario, load);
  const double smallest = smallest_capacity(scenario, sized);
  std::vector<uint64_t> capacities;
  capacities.reserve(sized.size());
  for (const double capacity : sized) capacities.push_back(std::llround(std::max(capacity, smallest) + kUpkeepBps));
  return capacities;
}

}  // namespace

std::vector<uint64_t> link_capacities(const Scenario& scenario, const Load& load) {
  const auto& links = scenario.topology.links();
  std::vector<uint64_t> capacities(links.size());
  if (scenario.network.congestion_loss > 0) capacities = sized_for_loss(scenario, load);
  for (size_t i = 0; i < links.size(); ++i) {
    if (links[i].capacity_bps > 0) capacities[i] = links[i].capacity_bps;
  }
  return capacities;
}

}  // namespace tallymesh::scenario
