// A mesh as a planner sees it: its map, what routes must avoid, and the traffic that its ingresses say they send.
#pragma once

#include <deque>

#include "cli/incident/accounts.h"
#include "control/routing/topology.h"
#include "wire/traffic.pb.h"

namespace tallymesh::whatif {

using incident::Names;

struct Change {
  enum class Kind : uint8_t { kConvict, kDrain, kLose };
  Kind kind;
  Route subject;  // a router, or the two ends of a link
};

// One direction of a link.
struct Link {
  RouterId from;
  RouterId to;
  double capacity_bps;   // 0 if it is not known to fill
  bool is_heard = true;  // else neither end has told its capacity, or whether it is drained
};

struct Path {
  Route route;
  std::vector<uint32_t> links;  // positions in Network::links()
};

// The traffic of one hash bucket.
struct Flow {
  const Path* path;  // null if there is no way
  double bps;
  uint32_t demand;  // its position in Network::demands()
  uint16_t bucket;
  uint16_t bucket_count;
  bool is_detour;
};

// All that goes from one ingress to one egress.
struct Demand {
  RouterId from;
  RouterId to;
  Names customers;
};

// What decides where routes go.
struct Conditions {
  routing::Topology topology;
  verdict::Records verdicts;
  std::vector<Route> avoided;  // by the operator's orders
  std::set<RouterId> congested;
  std::set<RouterId> lost;
};

class Network {
 public:
  // Of verdicts and orders it takes those that most of the routers heard hold.
  Network(const pb::Status& map, const incident::Accounts& accounts);
  Network(const Network&) = delete;

  // An ingress speaks only for routes that begin with it and follow the map's links. The rest is left out.
  void add_traffic(const std::string& ingress, const pb::Traffic& traffic);

  // Throws BadInput unless it is the name of a router, or two with a colon between that have a link.
  Route subject_named(const std::string& text) const;
  const std::string& name_of(RouterId router) const { return routers_.at(router).name; }
  std::vector<RouterId> routers() const;
  size_t most_compromised() const { return f_; }

  const std::vector<Link>& links() const { return links_; }
  const std::vector<Demand>& demands() const { return demands_; }
  // By ingress, and then by demand.
  const std::vector<Flow>& flows() const { return flows_; }
  // Empty if it leaves the map's links.
  std::optional<Path> path_of(Route route) const;

  const Conditions& present() const { return present_; }
  Conditions after(std::span<const Change> changes) const;

 private:
  struct Router {
    std::string name;
    std::shared_ptr<wire::Certificate> certificate;
    pb::Advertisement says;
  };

  void add_routers(const pb::Status& map);
  void add_links(const pb::Status& map, const incident::Accounts& accounts);
  void add_what_most_hold(const incident::Accounts& accounts);
  void add_verdict(verdict::Verdict verdict, const Route& subject, verdict::Records& records) const;
  void add_share(const pb::Traffic::Share& share, const Path& path, uint16_t bucket_count);
  std::optional<RouterId> id_of(const std::string& name) const;

  size_t f_;
  std::map<RouterId, Router> routers_;
  std::map<std::string, RouterId> ids_;
  std::vector<Link> links_;
  HashMap<std::pair<RouterId, RouterId>, uint32_t> positions_;
  Conditions present_;
  std::deque<Path> paths_;
  std::vector<Demand> demands_;
  std::vector<Flow> flows_;
};

}  // namespace tallymesh::whatif
