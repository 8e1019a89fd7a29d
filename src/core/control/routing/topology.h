// The link-state database: every router's certificate and latest advertisement, and the graph that they make.
#pragma once

#include <compare>
#include <functional>
#include <map>
#include <set>

#include "base/clock.h"
#include "base/hash_map.h"
#include "control/clock/clock_vote.h"
#include "control/routing/names.h"
#include "wire/certificate.h"
#include "wire/ip.h"

namespace tallymesh::routing {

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
  Epoch signed_in = 0;       // by its own clock
  Duration ahead_of_host{};  // its clock, if that is contradicted
  Shift shift{};
  std::optional<link::Dissent> dissent;
  Duration slowest{};                               // of its links that are up, one way
  std::vector<Edge> edges;                          // by `to`
  std::vector<std::pair<RouterId, float>> reduced;  // what it says is left of links that have a circuit down
  std::vector<Backlog> backlogs;

  bool operator==(const Node& other) const;
};

// For a process with many routers. It returns an equal node. Any that it gives to several maps it holds for as long as
// they do.
using NodePool = std::function<std::shared_ptr<Node>(std::shared_ptr<Node>)>;

class Topology {
 public:
  // Both are authentic, and the advertisement is for this certificate.
  void install(Instant now, std::shared_ptr<const wire::Certificate> certificate, const pb::Advertisement& says,
               const pb::Signed& envelope);
  // For a router whose key is dead.
  void withdraw_links(Instant now, RouterId router);
  // Saves memory, and changes nothing else: a node that is shared is copied before it is written.
  void share(const NodePool& pool);

  // One more than the highest id in any certificate.
  size_t size() const { return nodes_.size(); }
  // Nodes and edges last until the map next changes.
  const Node& node(RouterId router) const {
    return number(router) < size() && nodes_[number(router)] ? *nodes_[number(router)] : unknown_;
  }
  const wire::Certificate* certificate(RouterId router) const { return node(router).certificate.get(); }
  std::string name_of(RouterId router) const;
  std::span<const Names::Entry> perhaps_named(std::string_view name) const { return names_.candidates(*this, name); }
  // The highest, by their own certificates.
  std::optional<RouterId> router_named(std::string_view name) const { return names_.highest(*this, name); }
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
  // Each time that both ends have come to certify a link, but for the map that this router got as it started.
  std::span<const std::pair<RouterId, RouterId>> later_links() const { return later_links_; }
  // It is in the certificate of `from`, or was in the one that has been replaced since then.
  bool was_certified_since(RouterId from, RouterId to, Instant since) const;

  // Certificates that have outlived a restart, only to say who has which name: see manage/namesakes.h.
  const std::vector<wire::Certificate>& kept() const { return kept_; }
  void keep(std::vector<wire::Certificate> certificates) { kept_ = std::move(certificates); }

  bool is_up(RouterId a, RouterId b) const;
  bool was_up_since(RouterId a, RouterId b, Instant since) const;
  // The same, but for a link that is up again both ends must have spoken. One end alone could show a short failure to
  // some routers and not to others, as only its last word is relayed.
  bool is_steady_since(RouterId a, RouterId b, Instant since) const;

  // Since when each has been advertised without a break, by who says so and the far end of the link. For a whole router
  // both are the same.
  using Drains = std::map<std::pair<RouterId, RouterId>, Instant>;
  const Drains& drains() const { return drains_; }

  // Each router that says that it refuses a neighbour's records, with that neighbour: see sync/refusals.h.
  using Refused = std::set<std::pair<RouterId, RouterId>>;
  const Refused& refused() const { return refused_; }

  // The routers that have said nothing since a neighbour gave up their link.
  struct Denial {
    Instant latest;
    RouterId first_witness;
    RouterId other_witness;  // the same, if there is no other
  };
  const std::map<RouterId, Denial>& denials() const { return denials_; }

  // Grows whenever a path might change.
  uint64_t revision() const { return revision_; }
  // How often a link has gone down.
  uint64_t failures() const { return failures_; }
  // Grows whenever a link might become certified, or cease to be.
  uint64_t certificates_seen() const { return certificates_seen_; }
  bool has_every_certificate() const { return certified_ == nodes_.size(); }
  // In any certificate that has ever been in the map.
  uint32_t highest_f_seen() const { return highest_f_seen_; }
  // In any advertisement that has.
  wire::FeatureSet features_seen() const { return features_seen_; }
  // Grows whenever a router advertises another boot.
  uint64_t boots_seen() const { return boots_seen_; }

 private:
  struct Arrivals {
    Instant advertisement{};
    Instant certificate{};
    Instant first_certificate = Instant::never();
  };

  void note_added_links(Instant now, RouterId router, const std::vector<Edge>& edges);
  void set_drains(Instant now, RouterId router, const pb::Advertisement& says);
  void set_refused(RouterId router, const pb::Advertisement& says);
  void set_edges(Instant now, RouterId router, std::vector<Edge> edges, Instant certified);
  void join(Instant now, RouterId router, Edge& out, Instant certified);
  void note_denial(Instant now, RouterId witness, RouterId router);
  Node& writable(RouterId router);
  Edge& writable(RouterId from, RouterId to);

  std::vector<std::shared_ptr<Node>> nodes_;  // null if the router is unknown
  std::vector<Arrivals> arrivals_;
  // Most links have been up since the later of their two certificates came, and are left out.
  HashMap<LinkId, LinkTimes> times_;
  HashMap<LinkId, Instant> added_;  // those that were not in the first certificate seen of an end
  std::vector<std::pair<RouterId, RouterId>> later_links_;
  Instant filling_at_{};  // when a first certificate last came, with no long pause before any
  Instant last_certificate_ = Instant::never();
  Instant last_change_{};          // of any link
  std::vector<RouterId> written_;  // since share()
  std::vector<bool> is_written_;
  Node unknown_;
  Drains drains_;
  Refused refused_;
  std::map<RouterId, Denial> denials_;
  std::vector<wire::Certificate> kept_;
  mutable Names names_;
  uint64_t revision_ = 0;
  uint64_t failures_ = 0;
  uint64_t certificates_seen_ = 0;
  size_t certified_ = 0;  // nodes
  uint32_t highest_f_seen_ = 0;
  wire::FeatureSet features_seen_ = 0;
  uint64_t boots_seen_ = 0;
};

}  // namespace tallymesh::routing
