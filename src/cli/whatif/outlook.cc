#include "cli/whatif/outlook.h"

namespace tallymesh::whatif {
namespace {

// Steering leaves a link that is just full, and what that drops is no lack of room.
constexpr double kLeastLoss = 0.01;

double total_of(const std::vector<Outlook::Loss>& losses) {
  double bps = 0;
  for (const Outlook::Loss& loss : losses) bps += loss.cause == Outlook::Cause::kEdgeLost ? 0 : loss.lost_bps;
  return bps;
}

}  // namespace

bool Outlook::Load::overflows() const {
  return link.capacity_bps > 0 && then_bps > (1 + kLeastLoss) * link.capacity_bps;
}

double Outlook::lost_bps() const { return total_of(losses); }

Forecaster::Forecaster(const Network& network, double scale)
    : network_(network),
      scale_(scale),
      primaries_(Rehearsal(network, network.present()).primaries()),
      now_(carry(network, network.flows())),
      lost_now_bps_(network.demands().size()) {
  for (size_t at = 0; const Flow& flow : network.flows()) lost_now_bps_[flow.demand] += flow.bps * now_.loss[at++];
}

std::vector<Outlook::Loss> Forecaster::losses_in(const Rehearsal& rehearsal, const Carriage& carriage) const {
  using Cause = Outlook::Cause;
  std::vector<Outlook::Loss> losses;
  losses.reserve(network_.demands().size());
  for (const Demand& demand : network_.demands())
    losses.push_back({&demand, Cause::kOverflow, 0, -lost_now_bps_[losses.size()]});
  const std::set<RouterId>& lost = rehearsal.conditions().lost;
  for (size_t at = 0; const Flow& flow : rehearsal.flows()) {
    Outlook::Loss& loss = losses[flow.demand];
    loss.bps += flow.bps;
    loss.lost_bps += flow.bps * (flow.path != nullptr ? carriage.loss[at] : 1);
    if (flow.path == nullptr)
      loss.cause =
          lost.contains(loss.demand->from) || lost.contains(loss.demand->to) ? Cause::kEdgeLost : Cause::kNoWay;
    ++at;
  }
  std::erase_if(losses, [](const Outlook::Loss& one) { return one.lost_bps <= kLeastLoss * one.bps; });
  std::ranges::stable_sort(losses, std::greater(), &Outlook::Loss::lost_bps);
  return losses;
}

Outlook Forecaster::of(std::span<const Change> changes) const {
  Rehearsal rehearsal(network_, network_.after(changes), scale_);
  Outlook outlook{.moved_bps = rehearsal.obey(primaries_)};
  const Carriage at_first = carry(network_, rehearsal.flows());
  outlook.lost_at_first_bps = total_of(losses_in(rehearsal, at_first));
  const Carriage then = rehearsal.balance(now_, at_first);
  outlook.losses = losses_in(rehearsal, then);
  for (size_t at = 0; const Link& link : network_.links()) {
    const Outlook::Load load{link, now_.offered_bps[at], at_first.offered_bps[at], then.offered_bps[at]};
    if (load.now_bps + load.at_first_bps + load.then_bps > 0) outlook.loads.push_back(load);
    ++at;
  }
  std::ranges::stable_sort(outlook.loads, std::greater(), [](const Outlook::Load& one) {
    return std::pair(one.link.capacity_bps > 0 ? one.then_bps / one.link.capacity_bps : 0, one.then_bps);
  });
  return outlook;
}

}  // namespace tallymesh::whatif
