// FRR's `show ip ospf database router json`. Router LSAs are enough: the routers on a shared network all name its
// designated router.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cli/topology/draft.h"
#include "operator/bad_input.h"

namespace tallymesh::topology {
namespace {

using nlohmann::json;

constexpr std::string_view kAdvice = "save the output of: vtysh -c 'show ip ospf database router json'";
constexpr double kMaxAge = 3600;  // an LSA that is being withdrawn

class Database {
 public:
  void add(const json& lsa) {
    if (lsa.value("lsaAge", 0.0) >= kMaxAge) return;
    const size_t router = draft_.router(lsa.at("advertisingRouter"));
    if (!lsa.contains("routerLinks")) return;
    for (const json& link : lsa["routerLinks"]) add_link(router, link);
  }

  Draft finish() && {
    for (const auto& [network, members] : networks_) join_all(members);
    draft_.note(networks_.size(), "shared network", "turned into a link between each two of its routers");
    keep_two_way_links();
    return std::move(draft_);
  }

 private:
  using Members = std::map<size_t, double>;  // each router's cost onto the network

  void add_link(size_t router, const json& link) {
    const auto cost = [&] { return std::clamp<double>(link.at("tos0Metric"), 1, UINT16_MAX); };
    if (link.contains("designatedRouterAddress")) {
      networks_[link["designatedRouterAddress"]][router] = cost();
    } else if (link.contains("neighborRouterId") && link.value("linkType", "") != "a Virtual Link") {
      draft_.links.push_back({.from = router, .to = draft_.router(link["neighborRouterId"]), .cost = cost()});
    }
  }

  void join_all(const Members& members) {
    for (const auto& [from, cost] : members) {
      for (const auto& [to, cost_back] : members) {
        if (from != to) draft_.links.push_back({.from = from, .to = to, .cost = cost});
      }
    }
  }

  // As OSPF does: a dead router's LSA stays for an hour, but its neighbours no longer list it.
  void keep_two_way_links() {
    std::set<std::pair<size_t, size_t>> listed;
    for (const Draft::Link& link : draft_.links) listed.emplace(link.from, link.to);
    const auto one_way = [&](const Draft::Link& link) { return !listed.contains({link.to, link.from}); };
    draft_.note(std::erase_if(draft_.links, one_way), "link", "left out, since only one end lists it");
  }

  Draft draft_{.directed = true};
  std::map<std::string, Members> networks_;
};

}  // namespace

Draft read_frr(const Source& source) try {
  const json document = json::parse(source.text);
  const json& instance = document.contains("default") ? document["default"] : document;  // from `vrf all`
  Database database;
  for (const json& area : instance.at("routerLinkStates").at("areas")) {
    for (const json& lsa : area) database.add(lsa);
  }
  Draft draft = std::move(database).finish();
  if (&instance != &document) draft.note(document.size() - 1, "VRF", "left out, since only the default one is read");
  return draft;
} catch (const json::parse_error& error) {
  throw BadInput(source.file, source.line_at(error.byte), fmt::format("this is not whole JSON; {}", kAdvice));
} catch (const json::exception&) {
  throw BadInput(source.file, fmt::format("this does not list the links of OSPF routers; {}", kAdvice));
}

}  // namespace tallymesh::topology
