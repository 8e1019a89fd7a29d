#include "cli/incident/crowding.h"

#include <fmt/format.h>

#include "cli/incident/story.h"

namespace tallymesh::incident {
namespace {

constexpr size_t kMostLinksTold = 6;

}  // namespace

Crowding::Crowding(const Accounts& accounts) {
  double packets = 0;
  double lost = 0;
  for (const Account& account : accounts.heard) {
    if (!account.status) continue;
    packets += account.status->recent_packets();
    lost += account.status->recent_lost();
    for (const pb::Neighbor& link : account.status->neighbors()) {
      if (link.load() >= kFullLoad) full_links.push_back({account.name, link.name(), link.load()});
    }
    for (const pb::Protection& one : account.status->protections()) {
      const std::string whose = (one.has_flow() ? "a flow of " : "") + one.customer();
      protections.push_back(fmt::format("{} from {} to {}", whose, account.name, one.egress()));
    }
  }
  loss = packets > 0 ? lost / packets : 0;
  std::ranges::stable_sort(full_links, std::greater(), &FullLink::load);
}

std::string Crowding::cost_text() const {
  const std::string lost = fmt::format("Customers now lose {:.1f}% of their packets.", 100 * loss);
  if (full_links.empty()) return "No link is full. " + lost;
  Names links;
  for (const FullLink& link : full_links) {
    links.push_back(fmt::format("{} to {} ({:.0f}%)", link.from, link.to, 100 * link.load));
  }
  return fmt::format("{} Full, with what each is offered: {}.", lost, in_words(links, kMostLinksTold));
}

Json Crowding::json() const {
  Json all = {{"loss", loss}, {"full_links", Json::array()}, {"protections", protections}};
  for (const FullLink& link : full_links) {
    all["full_links"].push_back({{"from", link.from}, {"to", link.to}, {"load", link.load}});
  }
  return all;
}

}  // namespace tallymesh::incident
