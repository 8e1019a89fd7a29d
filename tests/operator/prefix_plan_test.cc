// From mesh files to the owners that a router finds, when it has some of the certificates of each run.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "control/routing/prefix_owners.h"
#include "operator/daemon_config.h"
#include "operator/key_files.h"
#include "operator/keygen.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PrefixPlanTest : public testing::Test {
 protected:
  using Prefixes = std::map<std::string, std::vector<std::string>>;  // by router; each is linked to "hub"

  KeygenResult run(const Prefixes& routers, const std::string& settings = "routes: []") {
    std::string text = fmt::format("settings: {{{}}}\nrouters:\n  - {{name: hub, address: 192.0.2.1}}\n", settings);
    std::string links = "links:\n";
    for (const auto& [name, prefixes] : routers) {
      text += fmt::format("  - {{name: {}, address: \"192.0.2.2:{}\", prefixes: [{}]}}\n", name,
                          wire::print_of_name(name) | 1U, fmt::join(prefixes, ", "));
      links += fmt::format("  - {{ends: [hub, {}]}}\n", name);
    }
    write_file(folder / "mesh.yaml", text + links);
    return keygen(folder / "mesh.yaml", folder.path());
  }

  void reload(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const auto certificate = wire::Certificate::read(read_signed(folder / "routers" / name / "router.cert")).value();
      topology.install({}, std::make_shared<const wire::Certificate>(certificate), {}, {});
      owners.follow(topology);
    }
  }

  // Of every prefix that holds it. A router that has got the same certificates all at once must agree.
  std::set<std::string> owners_of(const std::string& address) const {
    forward::PrefixOwners fresh;
    fresh.follow(topology);
    EXPECT_EQ(names_in(fresh, address), names_in(owners, address));
    return names_in(owners, address);
  }

  std::set<std::string> names_in(const forward::PrefixOwners& table, const std::string& address) const {
    std::set<std::string> names;
    table.table().any_match(parse_address(address).value(), [&](const auto& routers) {
      for (const RouterId router : routers) names.insert(topology.name_of(router));
      return false;
    });
    return names;
  }

  std::map<std::filesystem::path, std::filesystem::file_time_type> dates() const {
    std::map<std::filesystem::path, std::filesystem::file_time_type> all;
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder.path())) {
      if (file.path().filename() != "mesh.yaml") all[file] = file.last_write_time();
    }
    return all;
  }

  const std::string wide = "10.9.0.0/16";
  const std::string narrow = "10.9.1.0/24";
  const std::string customer = "10.9.1.1";
  TempFolder folder;
  routing::Topology topology;
  forward::PrefixOwners owners;
};

TEST_F(PrefixPlanTest, APrefixThatMovesTwiceStaysWithNeitherFormerOwner) {
  run({{"b", {wide}}, {"c", {}}, {"d", {}}});
  reload({"b"});
  run({{"b", {}}, {"c", {wide}}, {"d", {}}});
  run({{"b", {}}, {"c", {}}, {"d", {wide}}});
  reload({"d"});
  EXPECT_THAT(owners_of(customer), ElementsAre("d"));
}

TEST_F(PrefixPlanTest, TheFolderRemembersAPrefixThatIsNobodysForAWhile) {
  run({{"b", {wide}}, {"c", {}}});
  reload({"b"});
  run({{"b", {}}, {"c", {}}});
  run({{"b", {}}, {"c", {narrow}}});
  EXPECT_THAT(run({{"b", {}}, {"c", {narrow}}}).updated, IsEmpty());
  reload({"c"});
  EXPECT_THAT(owners_of(customer), ElementsAre("c"));
}

TEST_F(PrefixPlanTest, APrefixLeavesAnOwnerThatDoesNotReloadThoughItsNewOwnerIsUnknown) {
  run({{"b", {wide}}, {"c", {}}});
  reload({"b", "hub"});
  run({{"b", {}}, {"c", {wide}}});
  reload({"hub"});
  EXPECT_THAT(owners_of(customer), IsEmpty());
}

TEST_F(PrefixPlanTest, APrefixThatGoesToNobodyLeavesAnOwnerThatDoesNotReloadAndCanComeBack) {
  run({{"b", {wide}}});
  reload({"b", "hub"});
  run({{"b", {}}});
  EXPECT_THAT(run({{"b", {}}}).updated, IsEmpty());
  reload({"hub"});
  EXPECT_THAT(owners_of(customer), IsEmpty());
  run({{"b", {wide}}});
  reload({"b"});
  EXPECT_THAT(owners_of(customer), ElementsAre("b"));
}

TEST_F(PrefixPlanTest, OwnersThatStayLoseNothingWhileTheyHaveYetToReload) {
  run({{"b", {wide, "10.2.0.0/16"}}, {"c", {wide}}, {"d", {wide}}, {"e", {}}});
  reload({"b", "c", "d"});
  run({{"b", {"10.2.0.0/16"}}, {"c", {wide}}, {"d", {wide}}, {"e", {wide}}});
  reload({"e"});
  EXPECT_THAT(owners_of(customer), ElementsAre("c", "d", "e"));
  EXPECT_THAT(owners_of("10.2.0.1"), ElementsAre("b"));
}

TEST_F(PrefixPlanTest, APrefixMovesBackWhicheverRouterReloads) {
  run({{"b", {wide}}, {"c", {}}});
  reload({"b"});
  run({{"b", {}}, {"c", {wide}}});
  reload({"c"});
  run({{"b", {wide}}, {"c", {}}});
  reload({"c"});
  EXPECT_THAT(owners_of(customer), ElementsAre("b"));
}

TEST_F(PrefixPlanTest, ARemovedRoutersPrefixGoesToTheAggregateUntilItIsListedAgain) {
  run({{"b", {narrow}}, {"c", {wide}}});
  reload({"b"});
  run({{"c", {wide}}});
  EXPECT_THAT(run({{"c", {wide}}}).updated, IsEmpty());
  reload({"c"});
  EXPECT_THAT(owners_of(customer), ElementsAre("c"));
  run({{"b", {narrow}}, {"c", {wide}}});
  reload({"b"});
  EXPECT_THAT(owners_of(customer), ElementsAre("b", "c"));
}

TEST_F(PrefixPlanTest, AReplacedKeyKeepsThePrefixThatHasComeBack) {
  run({{"b", {wide}}, {"c", {}}});
  run({{"b", {}}, {"c", {wide}}});
  reload({"c"});
  run({{"b", {wide}}, {"c", {}}});
  replace_key(folder.path(), "b");
  EXPECT_THAT(run({{"b", {wide}}, {"c", {}}}).updated, IsEmpty());
  reload({"b"});
  EXPECT_THAT(owners_of(customer), ElementsAre("b"));
}

TEST_F(PrefixPlanTest, RemovingAnAggregateChangesNoRouterWithinIt) {
  run({{"b", {wide}}, {"c", {narrow}}});
  EXPECT_THAT(run({{"b", {}}, {"c", {narrow}}}).updated, ElementsAre("hub", "b"));
}

TEST_F(PrefixPlanTest, AnAggregateKnowsOfTheSitesWithinItThatTheMapLacks) {
  run({{"b", {"10.0.0.0/8", narrow}}, {"c", {wide}}});
  reload({"b"});
  const auto is_hole = [&](const char* address) {
    return owners.is_in_a_hole(parse_address(address).value(), topology.router_named("b").value());
  };
  EXPECT_TRUE(is_hole("10.9.2.1"));
  EXPECT_FALSE(is_hole("10.9.1.1") || is_hole("10.8.0.1"));
}

TEST_F(PrefixPlanTest, AFullCertificateIsNamedAndStillIssued) {
  std::vector<std::string> many;
  for (unsigned n = 0; n < 7000; ++n) many.push_back(fmt::format("20.{}.{}.0/24", n / 256, n % 256));
  run({{"b", many}, {"c", {}}});
  EXPECT_THAT(run({{"b", {}}, {"c", many}}).full, ElementsAre("b", "c"));
  EXPECT_THAT(run({{"b", {}}, {"c", many}}).updated, IsEmpty());
}

TEST_F(PrefixPlanTest, ARunThatChangesNothingTouchesNoFileNorAnyRoster) {
  Prefixes routers;
  for (int n = 0; n < 100; ++n) routers[fmt::format("r{}", n)] = {fmt::format("10.{}.0.0/16", n)};
  run(routers);
  for (const auto& [file, date] : dates()) std::filesystem::last_write_time(file, date - 1h);
  const auto before = dates();
  ASSERT_TRUE(before.contains(folder / "routers/r0/mesh.roster"));
  run(routers);
  EXPECT_TRUE(dates() == before);
}

TEST_F(PrefixPlanTest, TwoCustomersCannotHaveOnePrefix) {
  const auto is_refused_at = [](const char* place) {
    return testing::ThrowsMessage<BadInput>(testing::ContainsRegex(
        fmt::format("{}: the customers acme and globex both have 10.9.1.0/24.*take it from one", place)));
  };
  const auto with = [&](const std::string& prefix) {
    run({{"b", {wide}}}, fmt::format("customers: {{acme: [{0}, {0}], globex: [{1}]}}", narrow, prefix));
  };
  EXPECT_THAT([&] { with(narrow); }, is_refused_at("mesh.yaml:1"));
  with("10.9.1.0/25");
  const auto file = folder / "routers/b/tallyd.yaml";
  std::string text = read_file(file);
  write_file(file, text.replace(text.find("/25"), 3, "/24"));
  EXPECT_THAT([&] { read_daemon_config(file); }, is_refused_at("tallyd.yaml:[0-9]+"));
}

}  // namespace
}  // namespace tallymesh
