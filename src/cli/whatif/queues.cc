#include "cli/whatif/queues.h"

namespace tallymesh::whatif {
namespace {

constexpr int kPasses = 6;  // what one link drops changes the shares at the next

class FullLink {
 public:
  void offer(RouterId ingress, double bps) { offers_[ingress].next += bps; }
  double passed(RouterId ingress) const {
    const auto found = offers_.find(ingress);
    return found == offers_.end() || found->second.bps <= share_bps_ ? 1 : share_bps_ / found->second.bps;
  }
  // Max-min fairness among the offers since the last call.
  void share_out(double capacity_bps) {
    std::vector<double> rates;
    for (auto& [ingress, offer] : offers_) rates.push_back(offer.bps = std::exchange(offer.next, 0));
    std::ranges::sort(rates);
    for (size_t at = 0; at < rates.size(); capacity_bps -= rates[at++]) {
      share_bps_ = capacity_bps / static_cast<double>(rates.size() - at);
      if (rates[at] > share_bps_) return;
    }
  }

 private:
  struct Offer {
    double bps = 0;
    double next = 0;
  };
  std::map<RouterId, Offer> offers_;
  double share_bps_ = 0;
};

}  // namespace

Carriage carry(const Network& network, std::span<const Flow> flows) {
  const std::vector<Link>& links = network.links();
  std::vector<double> sent(links.size());
  for (const Flow& flow : flows) {
    if (flow.path == nullptr) continue;
    for (const uint32_t link : flow.path->links) sent[link] += flow.bps;
  }
  std::vector<std::unique_ptr<FullLink>> full(links.size());
  for (size_t link = 0; link < links.size(); ++link) {
    if (links[link].capacity_bps > 0 && sent[link] > links[link].capacity_bps)
      full[link] = std::make_unique<FullLink>();
  }
  std::vector<size_t> queued;
  for (size_t index = 0; index < flows.size(); ++index) {
    const Path* path = flows[index].path;
    if (path != nullptr && std::ranges::any_of(path->links, [&](uint32_t link) { return full[link] != nullptr; }))
      queued.push_back(index);
  }
  Carriage carriage{sent, std::vector<double>(flows.size())};
  for (int pass = 0; pass < kPasses && !queued.empty(); ++pass) {
    carriage.offered_bps = sent;
    for (const size_t index : queued) {
      const Flow& flow = flows[index];
      double bps = flow.bps;
      for (const uint32_t link : flow.path->links) {
        carriage.offered_bps[link] -= flow.bps - bps;
        if (!full[link]) continue;
        full[link]->offer(flow.path->route[0], bps);
        bps *= full[link]->passed(flow.path->route[0]);
      }
      carriage.loss[index] = 1 - bps / flow.bps;
    }
    for (size_t link = 0; link < links.size(); ++link) {
      if (full[link]) full[link]->share_out(links[link].capacity_bps);
    }
  }
  return carriage;
}

}  // namespace tallymesh::whatif
