// FRR's `show ip ospf database router json`, and that of `network`, in one file. A dead router's LSA stays for an hour.
// So, as in OSPF, a link counts only if its other end lists it too, be that a router or a shared network.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "cli/topology/draft.h"
#include "operator/bad_input.h"

namespace tallymesh::topology {
namespace {

using nlohmann::json;

constexpr std::string_view kAdvice =
    "save the output of: vtysh -c 'show ip ospf database router json' -c 'show ip ospf database network json'";
constexpr double kMaxAge = 3600;  // an LSA that is being withdrawn

class Database {
 public:
  explicit Database(const Source& source) : source_(source) {}

  // The output of one command.
  void add(const json& document) {
    const json& instance = document.contains("default") ? document["default"] : document;  // from `vrf all`
    if (&instance != &document) other_vrfs_ = document.size() - 1;
    const bool has_networks = instance.contains("networkLinkStates");
    knows_networks_ |= has_networks;
    if (has_networks) add_each(instance["networkLinkStates"].value("areas", json::object()), &Database::add_network);
    if (!has_networks || instance.contains("routerLinkStates"))
      add_each(instance.at("routerLinkStates").at("areas"), &Database::add_router);
  }

  Draft finish() && {
    size_t joined = 0;
    size_t gone = 0;
    for (auto& [name, network] : networks_) {
      gone += drop_unlisted(name.second, network);
      joined += network.members.size() > 1;
      join_all(network.members);
    }
    draft_.note(joined, "shared network", "turned into a link between each two of its routers");
    draft_.note(gone, "link", "left out, since its shared network no longer lists that router");
    keep_two_way_links();
    draft_.note(other_vrfs_, "VRF", "left out, since only the default one is read");
    return std::move(draft_);
  }

 private:
  using Members = std::map<size_t, double>;  // each router's cost onto the network

  struct Network {
    Members members;               // by their own word
    std::set<std::string> listed;  // by the network's youngest LSA
    double age = kMaxAge;
  };

  void add_each(const json& areas, void (Database::*add_one)(const std::string&, const json&)) {
    for (const auto& area : areas.items()) {
      for (const json& lsa : area.value()) {
        if (lsa.value("lsaAge", 0.0) < kMaxAge) (this->*add_one)(area.key(), lsa);
      }
    }
  }

  void add_router(const std::string& area, const json& lsa) {
    const size_t router = draft_.router(lsa.at("advertisingRouter"));
    if (!lsa.contains("routerLinks")) return;
    for (const json& link : lsa["routerLinks"]) add_link(area, router, link);
  }

  void add_network(const std::string& area, const json& lsa) {
    Network& network = networks_[{area, lsa.at("linkStateId").get<std::string>()}];
    if (lsa.value("lsaAge", 0.0) >= network.age) return;
    network.age = lsa.value("lsaAge", 0.0);
    network.listed.clear();
    for (const json& one : lsa.at(lsa.contains("attachedRouters") ? "attachedRouters" : "attchedRouters"))  // FRR 8.4
      network.listed.insert(one.at("attachedRouterId").get<std::string>());
  }

  // Of only two routers, the one that lives stops listing the network. Of more, the others' LSAs do not change.
  size_t drop_unlisted(const std::string& name, Network& network) const {
    const auto is_gone = [&](const auto& one) { return !network.listed.contains(draft_.routers[one.first].name); };
    if (knows_networks_) return std::erase_if(network.members, is_gone);
    if (network.members.size() <= 2) return 0;
    throw BadInput(source_.file,
                   fmt::format("this does not say which routers are still on the network of {}; {}", name, kAdvice));
  }

  void add_link(const std::string& area, size_t router, const json& link) {
    const auto cost = [&] { return std::clamp<double>(link.at("tos0Metric"), 1, UINT16_MAX); };
    if (link.contains("designatedRouterAddress")) {
      networks_[{area, link["designatedRouterAddress"].get<std::string>()}].members[router] = cost();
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

  const Source& source_;
  Draft draft_{.directed = true};
  std::map<std::pair<std::string, std::string>, Network> networks_;  // by area, and the designated router's address
  bool knows_networks_ = false;
  size_t other_vrfs_ = 0;
};

}  // namespace

Draft read_frr(const Source& source) {
  std::istringstream text(source.text);
  size_t start = 0;
  try {
    Database database(source);
    for (json document; !(text >> std::ws).eof(); database.add(document)) {
      start = static_cast<size_t>(text.tellg());
      text >> document;
    }
    return std::move(database).finish();
  } catch (const json::parse_error& error) {
    throw BadInput(source.file, source.line_at(start + error.byte), fmt::format("this is not whole JSON; {}", kAdvice));
  } catch (const json::exception&) {
    throw BadInput(source.file, fmt::format("this does not list the links of OSPF routers; {}", kAdvice));
  }
}

}  // namespace tallymesh::topology
