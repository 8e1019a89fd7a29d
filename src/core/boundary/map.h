// The map: every router's certificate and latest advertisement, and the graph that they make. It can only be read, and
// offers no search. A copy shares its nodes, and no later change reaches it.
#pragma once

#include <compare>

#include "base/clock.h"
#include "base/hash_map.h"
#include "wire/certificate.h"

namespace tallymesh::routing {

// A neighbour that keeps another time than a router whose host is synchronised.
struct Dissent {
  RouterId neighbor;
  Duration ahead;
};

struct Version {
  uint32_t serial = 0;
  uint64_t sequence = 0;
  auto operator<=>(const Version&) const = default;
};

struct Edge {
  RouterId to{};
  uint16_t certified_cost = 0;
  uint16_t cost = 0;        // the higher of the two ends'
  bool advertised = false;  // by this end
  bool up = false;          // by both
  float certified_bps = 0;
  float capacity_bps = 0;  // the lower of the two ends', or else as measured; 0 if it is not known to fill
  bool operator==(const Edge&) const = default;
};

// By this router's clock.
struct LinkTimes {
  Instant changed{};                  // when `up` last did
  Instant failed = Instant::never();  // when it last went down
  bool operator==(const LinkTimes&) const = default;
};

// As in pb::Advertisement.
struct Backlog {
  RouterId neighbor{};
  uint8_t waited_s = 0;
  uint8_t busy_s = 0;
  bool operator==(const Backlog&) const = default;
};

// It holds no time of arrival, so routers that have heard the same hold equal nodes.
struct Node {
  std::shared_ptr<const wire::Certificate> certificate;  // null if the router is unknown
  std::shared_ptr<const wire::Certificate> former;       // the one that it replaced, if any
  pb::Signed advertisement;
  Version version;
  BootId boot{};
  wire::FeatureSet features = 0;
  bool drained = false;
  bool cannot_deliver = false;
  bool observes_only = false;
  Clock::Basis time_basis = Clock::Basis::kGuessed;
  bool was_absent = false;
  bool may_have_old_key = false;
  uint16_t retired_keys = 0;  // in its operator.pub
  Epoch signed_in = 0;        // by its own clock
  Duration ahead_of_host{};   // its clock, if that is contradicted
  Shift shift{};
  std::optional<Dissent> dissent;
  Duration slowest{};                               // of its links that are up, one way
  std::vector<Edge> edges;                          // by `to`
  std::vector<std::pair<RouterId, float>> reduced;  // what it says is left of links that have a circuit down
  std::vector<Backlog> backlogs;

  bool operator==(const Node& other) const;
};

class Map {
 public:
  // One more than the highest id in any certificate.
  size_t size() const { return nodes_.size(); }
  // Nodes and edges last until the map next changes.
  const Node& node(RouterId router) const {
    return number(router) < size() && nodes_[number(router)] ? *nodes_[number(router)] : unknown_;
  }
  const wire::Certificate* certificate(RouterId router) const { return node(router).certificate.get(); }
  const Edge* edge(RouterId from, RouterId to) const;
  // Of an edge that exists.
  LinkTimes times_of(RouterId from, RouterId to) const;
  // Instant::never() if there is no such edge, or it has never failed.
  Instant failed_at(RouterId from, RouterId to) const;
  // When the latest advertisement of a router in the map came.
  Instant heard_at(RouterId router) const { return arrivals_[number(router)].advertisement; }
  bool has_new_certificate(RouterId router, Instant since) const;
  bool has_any_new_certificate(Instant since) const { return last_certificate_ > since; }
  // Since then, a certificate has come that has this link, from an end whose last one had not.
  bool is_new_link(RouterId a, RouterId b, Instant since) const;
  // It is in the certificate of `from`, or was in the one that has been replaced since then.
  bool was_certified_since(RouterId from, RouterId to, Instant since) const;

  bool is_up(RouterId a, RouterId b) const;
  bool was_up_since(RouterId a, RouterId b, Instant since) const;
  // The same, but for a link that is up again both ends must have spoken. One end alone could show a short failure to
  // some routers and not to others, as only its last word is relayed.
  bool is_steady_since(RouterId a, RouterId b, Instant since) const;

  // Grows whenever a path might change.
  uint64_t revision() const { return revision_; }
  // Grows whenever a link might become certified, or cease to be.
  uint64_t certificates_seen() const { return certificates_seen_; }
  // Grows whenever a router advertises another boot.
  uint64_t boots_seen() const { return boots_seen_; }

 private:
  friend class Topology;

  struct Arrivals {
    Instant advertisement{};
    Instant certificate{};
    Instant first_certificate = Instant::never();
  };

  std::vector<std::shared_ptr<Node>> nodes_;  // null if the router is unknown
  std::vector<Arrivals> arrivals_;
  // Most links have been up since the later of their two certificates came, and are left out.
  HashMap<LinkId, LinkTimes> times_;
  HashMap<LinkId, Instant> added_;  // those that were not in the first certificate seen of an end
  Instant last_certificate_ = Instant::never();
  Instant last_change_{};  // of any link
  Node unknown_;
  uint64_t revision_ = 0;
  uint64_t certificates_seen_ = 0;
  uint64_t boots_seen_ = 0;
};

bool is_up(const Map& map, const Route& route);
// In bits a second; 0 if the link never congests.
uint64_t capacity_of(const Map& map, RouterId from, RouterId to);

}  // namespace tallymesh::routing
