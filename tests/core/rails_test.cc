// How the routes of a large mesh share the routers of a site.
#include <gmock/gmock.h>

#include "control/steer/steering.h"

namespace tallymesh::routing {
namespace {

// A line of sites, each with four core routers and many edge routers. Core router 0 has the cheapest links.
class ALineOfSites : public testing::Test {
 protected:
  static constexpr int kSites = 5;
  static constexpr int kCores = 4;
  static constexpr int kPerSite = 204;
  static constexpr int kIngresses = 40;
  static constexpr uint64_t kWide = 1'000'000'000;

  struct Link {
    uint32_t cost = 0;
    uint64_t bps = kWide;
    bool is_up = true;
  };
  using Routes = std::vector<Route>;

  static RouterId core(int site, int rail) { return wire::router_id(site * kPerSite + rail); }
  static RouterId edge(int site, int index) { return core(site, kCores + index); }

  ALineOfSites() {
    for (int site = 0; site < kSites; ++site) {
      for (int rail = 0; rail < kCores; ++rail) {
        const uint32_t extra = rail == 0 ? 0 : 3;
        for (int index = 0; index < kPerSite - kCores; ++index)
          link(core(site, rail), edge(site, index)) = {20 + extra};
        for (int far = 0; far < kCores && site > 0; ++far) link(core(site, rail), core(site - 1, far)) = {100 + extra};
      }
    }
  }

  Link& link(RouterId a, RouterId b) { return links_[std::minmax(a, b)]; }
  void remove(RouterId a, RouterId b) { links_.erase(std::minmax(a, b)); }

  // Those that steering gives some edge routers of the first site, to four of the last.
  Routes routes() { return routes_in(map()); }
  Routes routes_in(const Topology& topology) {
    Routes all;
    for (int ingress = 0; ingress < kIngresses; ++ingress) {
      const wire::Self self{{}, crypto::SecretKey({}), {.id = edge(0, ingress), .max_adjacent = 2}};
      RouteTable table(self.id(), clock_, counters_, topology, excluded_);
      table.set_avoided(avoided);
      steer::Steering steering(self, clock_, random_, table, [](const auto&) {});
      for (int egress = 0; egress < 4; ++egress) all.push_back(steering.route_of(edge(kSites - 1, egress), 0));
    }
    return all;
  }

  static double share_of(const Routes& routes, const Route& part) {
    const auto passes = [&](const Route& route) {
      return std::search(route.begin(), route.end(), part.begin(), part.end()) != route.end();
    };
    return static_cast<double>(std::ranges::count_if(routes, passes)) / static_cast<double>(routes.size());
  }

  static void expect_even_shares(const Routes& routes) {
    for (int site = 0; site < kSites; ++site) {
      for (int rail = 0; rail < kCores; ++rail)
        EXPECT_NEAR(share_of(routes, {core(site, rail)}), 1.0 / kCores, 0.05) << site << " " << rail;
    }
  }

  Topology map() const {
    Topology topology;
    advertise(topology);
    return topology;
  }
  void advertise(Topology& topology) const {
    std::map<RouterId, wire::Certificate> certificates;
    std::map<RouterId, std::string> up;
    for (const auto& [ends, one] : links_) {
      for (const auto& [near, far] : {ends, std::pair(ends.second, ends.first)}) {
        auto& links = certificates[near].links;
        up[near].resize(links.size() / 8 + 1);
        up[near].back() = static_cast<char>(up[near].back() | static_cast<int>(one.is_up) << links.size() % 8);
        links.push_back({far, one.cost, one.bps});
      }
    }
    for (auto& [id, certificate] : certificates) {
      certificate.id = id;
      if (has_sites) certificate.site = std::to_string(number(id) / kPerSite);
      pb::Advertisement says;
      says.set_up(up[id]);
      const auto known = topology.node(id).certificate;
      topology.install(clock_.now(), known ? known : std::make_shared<wire::Certificate>(certificate), says, {});
    }
  }

  Routes avoided;
  bool has_sites = true;
  Clock clock_{Instant(1h), MeshTime(1h)};
  Counters counters_;
  verdict::ExcludedSet excluded_;

 private:
  std::map<std::pair<RouterId, RouterId>, Link> links_;
  crypto::Random random_{{}};
};

TEST_F(ALineOfSites, SharesItsTrunkEvenlyWithOneSegmentForEachRail) {
  const Routes all = routes();
  expect_even_shares(all);
  std::set<Route> segments;
  for (const Route& route : all) {
    ASSERT_EQ(route.size(), kSites + 2);
    segments.emplace(route.begin() + 1, route.begin() + 5);
  }
  EXPECT_EQ(segments.size(), kCores);
}

TEST_F(ALineOfSites, CrossesTwoRailsWhereOneHasNoLink) {
  remove(core(1, 2), core(2, 2));
  expect_even_shares(routes());
}

// Rail 0 is the shortest way, which the other rails' routes are made from.
TEST_F(ALineOfSites, MovesOnlyTheRoutesThatHaveLostALink) {
  const Routes before = routes();
  link(core(1, 0), core(2, 0)).is_up = false;
  const Routes after = routes();
  for (size_t index = 0; index < before.size(); ++index) {
    EXPECT_EQ(after[index] == before[index], before[index][2] != core(1, 0));
    EXPECT_EQ(after[index][1], before[index][1]);
  }
}

TEST_F(ALineOfSites, LeavesOutLinksThatAreThinnerOrCostedOut) {
  link(core(1, 2), core(2, 2)).bps = kWide / 2;
  link(core(1, 3), core(2, 3)).cost = 150;
  const Routes all = routes();
  EXPECT_EQ(share_of(all, {core(1, 2), core(2, 2)}), 0);
  EXPECT_EQ(share_of(all, {core(1, 3), core(2, 3)}), 0);
  EXPECT_GT(share_of(all, {core(3, 2)}), 0.2);
}

TEST_F(ALineOfSites, LeavesOutRoutersLinksAndSegmentsThatAreAvoided) {
  avoided = {{core(1, 1)}, {core(2, 2), core(3, 2)}, {core(2, 3), core(3, 3), core(4, 3)}};
  const Routes all = routes();
  for (const Route& part : avoided) EXPECT_EQ(share_of(all, part), 0);
  EXPECT_GT(share_of(all, {core(3, 1)}), 0.2);
}

TEST_F(ALineOfSites, ScattersTheRailOfARouterThatIsAvoidedOverItsSite) {
  avoided = {{core(2, 1)}};
  const Routes all = routes();
  for (int rail = 0; rail < kCores; ++rail)
    EXPECT_NEAR(share_of(all, {core(2, rail)}), rail == 1 ? 0 : 1.0 / (kCores - 1), 0.05) << rail;
}

TEST_F(ALineOfSites, LeavesTheRailAtTheLastSiteForAnEgressWithOneLink) {
  for (int egress = 0; egress < 4; ++egress) {
    for (int rail = 1; rail < kCores; ++rail) remove(core(kSites - 1, rail), edge(kSites - 1, egress));
  }
  const Routes all = routes();
  EXPECT_EQ(share_of(all, {core(kSites - 1, 0)}), 1);
  EXPECT_NEAR(share_of(all, {core(kSites - 2, 0)}), 1.0 / kCores, 0.05);
}

// Longer links lead round the middle site.
class ALineWithABypass : public ALineOfSites {
 protected:
  ALineWithABypass() {
    for (int rail = 0; rail < kCores; ++rail) link(core(1, rail), core(3, rail)) = {300};
    advertise(topology_);
  }
  // Those of the middle site's routers.
  void bring_up(int rails) {
    for (int rail = 0; rail < kCores; ++rail) {
      for (int far = 0; far < kCores; ++far)
        link(core(2, rail), core(1, far)).is_up = link(core(2, rail), core(3, far)).is_up = rail < rails;
    }
    clock_.advance(clock_.now() + 1s);
    advertise(topology_);
  }

  Topology topology_;
};

TEST_F(ALineWithABypass, KeepsOffASiteThatReturnsUntilItIsWhole) {
  bring_up(0);
  bring_up(1);
  EXPECT_EQ(share_of(routes_in(topology_), {core(2, 0)}), 0);
  bring_up(kCores);
  expect_even_shares(routes_in(topology_));
}

TEST_F(ALineWithABypass, DoesNotWaitLongForTheRestOfASite) {
  bring_up(0);
  bring_up(1);
  RouteTable table(edge(0, 0), clock_, counters_, topology_, excluded_);
  EXPECT_EQ(table.common().of(core(2, 0)), kDoubted);
  clock_.advance(clock_.now() + Rails::kLongestReturn);
  table.poll();
  EXPECT_EQ(table.common().of(core(2, 0)), 0);
}

TEST_F(ALineWithABypass, StaysOnASiteOfWhichOneRouterHasLasted) {
  bring_up(1);
  bring_up(2);
  const Routes all = routes_in(topology_);
  EXPECT_EQ(share_of(all, {core(2, 0)}) + share_of(all, {core(2, 1)}), 1);
}

// All of one neighbouring site lie, and one router within. Each link that has lasted has two correct ends.
TEST_F(ALineWithABypass, KeepsOffNoSiteForLiarsThatFlapTheirLinks) {
  const auto flap_and_ask = [&] {
    for (const bool is_up : {false, true}) {
      for (int far = 0; far < kCores; ++far) {
        for (int rail = 0; rail < kCores; ++rail) link(core(2, rail), core(1, far)).is_up = is_up && far > 0;
        link(core(2, 0), core(3, far)).is_up = is_up;
      }
      clock_.advance(clock_.now() + 500ms);
      advertise(topology_);
    }
    return RouteTable(edge(0, 0), clock_, counters_, topology_, excluded_).common().of(core(2, 1));
  };
  EXPECT_EQ(flap_and_ask(), 0);
  bring_up(0);
  bring_up(kCores);
  const Instant until = clock_.now() + Rails::kLongestReturn;
  for (int second = 0; second < 10; ++second) {
    const Penalty penalty = flap_and_ask();
    EXPECT_EQ(penalty, clock_.now() < until ? kDoubted : 0) << second;
  }
}

TEST_F(ALineWithABypass, KeepsOffNoRouterThatReturnsIfCertificatesNameNoSites) {
  has_sites = false;
  topology_ = map();
  bring_up(0);
  bring_up(1);
  EXPECT_EQ(RouteTable(edge(0, 0), clock_, counters_, topology_, excluded_).common().of(core(2, 0)), 0);
}

}  // namespace
}  // namespace tallymesh::routing
