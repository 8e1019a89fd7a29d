#include "operator/keygen.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "operator/daemon_config.h"
#include "operator/key_files.h"
#include "temp_folder.h"
#include "wire/certificate.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::ThrowsMessage;

constexpr const char* kMesh = R"(settings:
  routes: [10.0.0.0/8]
  customers: {acme: [10.1.0.0/24, "2001:db8:1::/48"]}
routers:
  - {name: a, address: 192.0.2.1, prefixes: [10.1.0.0/16]}
  - {name: b, address: "192.0.2.2:9000"}
  - {name: c, address: 192.0.2.3, prefixes: [10.3.0.0/16], settings: {observe_only: true}}
links:
  - {ends: [a, b], cost: 10, capacity_mbps: 100}
  - {ends: [b, c]}
)";

class KeygenTest : public testing::Test {
 protected:
  KeygenTest() { run(kMesh); }

  KeygenResult run(const std::string& mesh) {
    write_file(folder / "mesh.yaml", mesh);
    return keygen(folder / "mesh.yaml", folder.path());
  }
  fs::path primary(const std::string& name) const { return folder / "routers" / name; }
  DaemonConfig config(const std::string& name) const { return read_daemon_config(primary(name) / "tallyd.yaml"); }
  pb::Certificate certificate(const std::string& name) const {
    return wire::peek<pb::Certificate>(config(name).router.certificate).value();
  }

  void expect_bad_mesh(const std::string& from, const std::string& to, const std::string& message) {
    EXPECT_THAT([&] { run(absl::StrReplaceAll(kMesh, {{from, to}})); }, ThrowsMessage<BadInput>(HasSubstr(message)));
  }
  void expect_bad_config(const std::string& from, const std::string& to, const std::string& message) {
    write_file(primary("a") / "bad.yaml", absl::StrReplaceAll(read_file(primary("a") / "tallyd.yaml"), {{from, to}}));
    EXPECT_THAT([&] { read_daemon_config(primary("a") / "bad.yaml"); },
                ThrowsMessage<BadInput>(AllOf(HasSubstr(message), testing::ContainsRegex("bad.yaml:[0-9]+: "))));
  }

  TempFolder folder;
};

TEST_F(KeygenTest, RoutesNoPrefixIntoTheMeshAtARouterThatSharesIt) {
  run(absl::StrReplaceAll(kMesh, {{"  routes: [10.0.0.0/8]\n", ""}, {"/16]", "/16, 172.16.0.0/12]"}}));
  EXPECT_THAT(config("a").routes, ElementsAre(wire::Prefix::parse("10.3.0.0/16").value()));
}

TEST_F(KeygenTest, LeavesItToTheRouterToSplitAnAggregateWhetherOrNotItLearns) {
  for (const char* setting : {"", "  learn_routes: false\n"}) {
    run(absl::StrReplaceAll(kMesh, {{"  routes: [10.0.0.0/8]\n", setting}, {"10.3.0.0/16", "10.0.0.0/8"}}));
    EXPECT_THAT(config("a").routes, ElementsAre(wire::Prefix::parse("10.0.0.0/8").value()));
    EXPECT_TRUE(config("a").splits_routes());
  }
  run(kMesh);
  EXPECT_FALSE(config("a").splits_routes());
}

TEST_F(KeygenTest, HandsOnAFallbackForWholeRoutesAndRefusesOneForAPart) {
  run(absl::StrReplaceAll(kMesh, {{"  routes:", "  fallback_routes: [10.0.0.0/7, 10.3.0.0/16]\n  routes:"}}));
  EXPECT_THAT(config("a").fallback_routes,
              ElementsAre(wire::Prefix::parse("10.0.0.0/7").value(), wire::Prefix::parse("10.3.0.0/16").value()));
  expect_bad_mesh("  routes:", "  fallback_routes: [10.3.0.0/16]\n  routes:", "10.3.0.0/16 is only a part of one");
}

TEST_F(KeygenTest, KeepsTheSizeOfDatagramsWhenAnIpv6RouterIsAdded) {
  const auto result = run(absl::StrReplaceAll(
      kMesh, {{"links:\n", "  - {name: d, address: \"2001:db8::4\"}\nlinks:\n  - {ends: [c, d]}\n"}}));
  EXPECT_THAT(result.updated, ElementsAre("c"));
  EXPECT_THAT(result.to_restart, IsEmpty());
  EXPECT_EQ(config("d").router.datagram_bytes, 1472);
}

TEST_F(KeygenTest, ChangesThatSizeOnlyInStepsThatRoutersCanTakeOneAtATime) {
  const auto with = [&](const std::string& settings) {
    return run(absl::StrReplaceAll(kMesh, {{"  routes:", settings + "\n  routes:"}}));
  };
  EXPECT_THROW(with("  datagram_bytes: 8972"), BadInput);
  EXPECT_THROW(with("  datagram_bytes: 1400\n  accept_datagram_bytes: 1400"), BadInput);
  EXPECT_THAT(with("  datagram_bytes: 1400").to_restart, ElementsAre("a", "b", "c"));
  EXPECT_THAT(with("  datagram_bytes: 1400").updated, IsEmpty());
  EXPECT_EQ(config("a").router.largest_datagram(), 1472);
  with("  datagram_bytes: 1400\n  accept_datagram_bytes: 1400");
  EXPECT_EQ(config("a").router.largest_datagram(), 1400);
  with("  accept_datagram_bytes: 8972");
  with("  datagram_bytes: 8972");
  EXPECT_EQ(config("a").router.datagram_bytes, 8972);
}

TEST_F(KeygenTest, WritesConfigurationsThatTallydReads) {
  const DaemonConfig a = config("a");
  EXPECT_EQ(a.listen.text(), "192.0.2.1:7475");
  EXPECT_EQ(a.neighbors.at("b").text(), "192.0.2.2:9000");
  EXPECT_EQ(to_text(a.router.customers.at(0).prefixes.at(1)), "2001:db8:1::/48");
  EXPECT_EQ(certificate("a").links(0).capacity_bps(), 100'000'000);
  EXPECT_EQ(config("b").tun, "");
  EXPECT_TRUE(config("c").router.observe_only && !a.router.observe_only);
}

TEST_F(KeygenTest, RefusesPrefixesThatAreFurtherApartThanARouteHolds) {
  // A line of 130 routers, with prefixes at the first and at one other.
  const auto line = [](int other, const std::string& shortcut = "") {
    std::string routers = "routers:\n";
    std::string links = "links:\n" + shortcut;
    for (int at = 1; at <= 130; ++at) {
      const std::string id = std::to_string(at);
      const std::string prefixes = at == 1 || at == other ? ", prefixes: [10." + id + ".0.0/16]" : "";
      routers += "  - {name: r" + id + ", address: 192.0.2." + id + prefixes + "}\n";
      if (at > 1) links += "  - {ends: [r" + std::to_string(at - 1) + ", r" + id + "], cost: 1}\n";
    }
    return routers + links;
  };
  EXPECT_THAT([&] { run(line(129)); }, ThrowsMessage<BadInput>(HasSubstr("from r1 to r129 has 129 routers")));
  EXPECT_FALSE(fs::exists(primary("r1")));
  EXPECT_NO_THROW(run(line(128)));
  EXPECT_NO_THROW(run(line(129, "  - {ends: [r1, r3], cost: 1000}\n")));
}

TEST_F(KeygenTest, ChangesNothingWhenRunAgain) { EXPECT_EQ(run(kMesh).unchanged, 3); }

TEST_F(KeygenTest, AddingARouterTouchesOnlyItsNeighbours) {
  const pb::Certificate before = certificate("c");
  const KeygenResult result = run(absl::StrReplaceAll(
      kMesh, {{"routers:\n", "routers:\n  - {name: d, address: 192.0.2.4, prefixes: [10.4.0.0/16]}\n"},
              {"links:\n", "links:\n  - {ends: [c, d]}\n"}}));
  EXPECT_THAT(result.created, ElementsAre("d"));
  EXPECT_THAT(result.updated, ElementsAre("c"));
  EXPECT_GT(certificate("c").serial(), before.serial());
  EXPECT_EQ(certificate("c").key(), before.key());
  EXPECT_EQ(certificate("c").id(), before.id());
  EXPECT_EQ(certificate("d").id(), 3);
}

TEST_F(KeygenTest, ReplacingAKeySignsAPardonAndLastsThroughTheNextRun) {
  const pb::Certificate before = certificate("b");
  const Replacement made = replace_key(folder.path(), "b");
  const auto pardon = wire::open<pb::Pardon>(read_signed(made.pardon_file), read_public_key(folder / "operator.pub"));
  EXPECT_EQ(pardon.value().generation(), 2);
  EXPECT_EQ(pardon.value().router(), before.id());
  EXPECT_THAT(run(kMesh).updated, IsEmpty());
  EXPECT_EQ(certificate("b").generation(), 2);
  EXPECT_NE(certificate("b").key(), before.key());
}

TEST_F(KeygenTest, WritesNothingOverTheKeyOfARouterWhoseFolderWasRenamed) {
  const std::string key = read_file(primary("c") / "router.key");
  fs::rename(primary("c"), primary("d"));
  EXPECT_THAT(
      [&] {
        run(absl::StrReplaceAll(kMesh, {{"name: c", "name: d"}, {"[b, c]", "[b, d]"}}));
      },
      ThrowsMessage<BadInput>(HasSubstr("is the certificate of c")));
  EXPECT_EQ(read_file(primary("d") / "router.key"), key);
}

TEST_F(KeygenTest, NamesARemovedRouterUntilItsKeyIsRetired) {
  const std::string smaller = absl::StrReplaceAll(kMesh, {{"  - {name: c", "#"}, {"  - {ends: [b, c]}\n", ""}});
  for (int runs = 0; runs < 2; ++runs) EXPECT_THAT(run(smaller).removed, ElementsAre("c"));
  EXPECT_EQ(wire::peek<pb::Pardon>(read_signed(retire_key(folder.path(), "c"))).value().generation(), 2);
  EXPECT_THAT(run(smaller).removed, IsEmpty());
  EXPECT_THAT([&] { run(kMesh); }, ThrowsMessage<BadInput>(HasSubstr("--replace c")));
  replace_key(folder.path(), "c");
  EXPECT_NO_THROW(run(kMesh));
}

TEST_F(KeygenTest, GivesNoIdAgainThatWasGivenAndLeftSinceABackup) {
  const auto with = [](const std::string& name) {
    return absl::StrReplaceAll(
        kMesh, {{"links:\n", "  - {name: " + name + ", address: 192.0.2.9}\nlinks:\n  - {ends: [c, " + name + "]}\n"}});
  };
  run(with("z"));
  const uint32_t id = certificate("z").id();
  run(kMesh);
  fs::remove_all(primary("z"));  // all that is missing once the routers' certificates have been copied into the backup
  EXPECT_THAT(run(with("w")).updated, ElementsAre("c"));
  EXPECT_GT(certificate("w").id(), id);
}

TEST_F(KeygenTest, NamesTheRoutersToRestartAgainAfterARunThatFailed) {
  const std::string next =
      absl::StrReplaceAll(kMesh, {{"observe_only: true", "dead_time_ms: 100"}, {"cost: 10", "cost: 9"}});
  write_file(folder / "mesh.yaml", next);
  const auto fail = [](const KeygenResult&) { throw std::runtime_error("the output is full"); };
  for (int runs = 0; runs < 2; ++runs) EXPECT_ANY_THROW(keygen(folder / "mesh.yaml", folder.path(), fail));
  const KeygenResult result = run(next);
  EXPECT_THAT(result.updated, ElementsAre("a", "b", "c"));
  EXPECT_THAT(result.to_restart, ElementsAre("c"));
  EXPECT_THAT(run(next).to_restart, IsEmpty());
}

TEST_F(KeygenTest, NeverMakesASecondOperatorKey) {
  fs::remove(folder / "operator.key");
  EXPECT_THAT([&] { run(kMesh); }, ThrowsMessage<BadInput>(HasSubstr("put it back")));
}

TEST_F(KeygenTest, NorDoesItWhenThePublicKeyIsGoneToo) {
  fs::rename(folder / "operator.key", folder / "kept");
  fs::remove(folder / "operator.pub");
  EXPECT_THAT([&] { run(kMesh); }, ThrowsMessage<BadInput>(HasSubstr("operator.key: this key is missing")));
  EXPECT_FALSE(fs::exists(folder / "operator.key"));
  fs::rename(folder / "kept", folder / "operator.key");
  EXPECT_EQ(run(kMesh).unchanged, 3);
}

TEST_F(KeygenTest, WarnsOfJustThePrefixesThatRoutesLeaveOut) {
  const auto uncovered = [&](const std::string& routes, const std::string& prefix) {
    return run(absl::StrReplaceAll(kMesh, {{"10.0.0.0/8", routes}, {"10.3.0.0/16", prefix}})).uncovered;
  };
  EXPECT_THAT(uncovered("10.0.0.0/8", "10.3.0.0/16"), IsEmpty());
  EXPECT_THAT(uncovered("10.0.0.0/8", "198.51.100.0/24"), ElementsAre("198.51.100.0/24 of c at a"));
  EXPECT_THAT(uncovered("10.0.0.0/8", "10.0.0.0/7"), ElementsAre("10.0.0.0/7 of c at a"));
  EXPECT_THAT(uncovered("10.0.0.0/8, 11.0.0.0/8", "10.0.0.0/7"), IsEmpty());
  EXPECT_THAT(uncovered("10.0.0.0/16", "10.0.0.0/15"), IsEmpty());  // the rest is a's own
  EXPECT_THAT(uncovered("0.0.0.0/0", "'3fff::/32'"), ElementsAre("3fff::/32 of c at a"));
  EXPECT_THAT(uncovered("", "198.51.100.0/24"), IsEmpty());
}

TEST_F(KeygenTest, PrivateKeysAreForTheirOwnerAndRefusedOtherwise) {
  for (const fs::path& key : {folder / "operator.key", primary("a") / "router.key"}) {
    EXPECT_EQ(fs::status(key).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  fs::permissions(primary("a") / "router.key", fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT([&] { config("a"); }, ThrowsMessage<BadInput>(HasSubstr("chmod 600")));
}

TEST_F(KeygenTest, AKeyFileInTheWrongPlaceIsNeverQuoted) {
  const fs::path key = primary("a") / "router.key";
  EXPECT_THAT([&] { read_daemon_config(key); }, ThrowsMessage<BadInput>(Not(HasSubstr(read_file(key).substr(0, 16)))));
}

TEST_F(KeygenTest, AMistakeInTheMeshFileIsPointedAt) {
  expect_bad_mesh("[b, c]", "[b, x]", "mesh.yaml:10: unknown router 'x'");
  expect_bad_mesh("[b, c]", "[b, a]", "mesh.yaml:10: these two routers already have a link");
  expect_bad_mesh("cost: 10", "cost: 0", "mesh.yaml:9: 'cost' must be a whole number from 1 to 65535, not '0'");
  expect_bad_mesh("name: c", "name: a", "mesh.yaml:7: the router on line 5 has the same name");
  expect_bad_mesh("name: c", "name: ../c", "mesh.yaml:7: '../c' cannot be a name");
  expect_bad_mesh("10.3.0.0/16", "10.3.0.1/16", "mesh.yaml:7: '10.3.0.1/16' is no prefix");
  expect_bad_mesh("192.0.2.3", "c.example", "mesh.yaml:7: write an address and a port");
  expect_bad_mesh("links:", "linkz:", "mesh.yaml:8: unknown key 'linkz'; did you mean 'links'?");
  expect_bad_mesh("[a, b]", "[a, b", "not valid YAML");
}

TEST_F(KeygenTest, WhatWouldBeMisreadIsRefusedWithItsLine) {
  expect_bad_mesh("links:", "---\nlinks:", "mesh.yaml:8: a second YAML document begins here");
  expect_bad_mesh("links:", "...\nlinks:", "mesh.yaml:9: a second YAML document begins here");
  expect_bad_mesh("settings:\n", " settings:\n", "mesh.yaml:4: a second YAML document begins here");
  expect_bad_mesh(kMesh, ",", "mesh.yaml:1: a second YAML document begins here");
  expect_bad_mesh("cost: 10", "cost: 0100", "mesh.yaml:9: 'cost' is '0100', which YAML may take for octal");
  expect_bad_mesh("cost: 10", "cost: ", "mesh.yaml:9: 'cost' has no value; it must be a whole number");
  expect_bad_mesh("  routes:", "  observe_only:\n\n  routes:", "mesh.yaml:2: 'observe_only' has no value");
  expect_bad_mesh("[10.0.0.0/8]", "", "mesh.yaml:2: 'routes' has no value; write [] for none");
  expect_bad_mesh("  routes:", "\troutes:", "mesh.yaml:2: this is not valid YAML: indent with spaces");
  expect_bad_mesh("routes: ", "routes:\xc2\xa0", "mesh.yaml:2: this is not valid YAML: there is a no-break space");
  expect_bad_mesh("settings:\n", "```yaml\nsettings:\n", "mesh.yaml:1: this is not valid YAML: remove the lines");
  expect_bad_config("batch_ms: 0", "underlay_devices:", "'underlay_devices' has no value");
}

TEST_F(KeygenTest, ProbesEveryLinkOfAMeshWithoutCustomersAndOtherwiseThoseThatAsk) {
  using testing::Pair;
  EXPECT_THAT(config("b").probed_links, IsEmpty());
  run(absl::StrReplaceAll(kMesh, {{"cost: 10", "probe: true, circuit_id: X-4711"},
                                  {"  routes:", "  probe: {pps: 50, dscps: [46]}\n  routes:"}}));
  EXPECT_THAT(config("b").probed_links, ElementsAre(Pair("a", "X-4711")));
  EXPECT_EQ(config("b").probe, (probe::Plan{.pps = 50, .dscps = {46}}));
  run(absl::StrReplaceAll(
      kMesh, {{", prefixes: [10.1.0.0/16]", ""}, {"prefixes: [10.3.0.0/16], ", ""}, {"cost: 10", "probe: false"}}));
  EXPECT_THAT(config("b").probed_links, ElementsAre(Pair("c", "")));

  expect_bad_mesh("cost: 10", "circuit_id: 'a b'", "mesh.yaml:9: write a circuit's id in");
  expect_bad_mesh("observe_only: true", "probe: {sizes: [9000]}", "1472");
  expect_bad_mesh("observe_only: true", "probe: {dscps: []}", "list from 1 to 16");
  expect_bad_mesh("observe_only: true", "probe: {rate: 5}", "unknown key");
  expect_bad_mesh("observe_only: true", "probe: true", "'probe'");
  expect_bad_config("batch_ms: 0", "probed_links: {c: ''}", "'c' is not a router among the 'neighbors'");
}

TEST_F(KeygenTest, EverySettingWithNoValueIsRefused) {
  for (const std::string_view key : kSettingKeys)
    expect_bad_mesh("observe_only: true", fmt::format("{}: ", key), fmt::format("'{}' has no value", key));
  expect_bad_mesh("observe_only: true", "customers: {acme: }", "'acme' has no value");
  expect_bad_config("batch_ms: 0", "sources:", "'sources' has no value; write {} for none");
}

TEST_F(KeygenTest, ARouterListensForTheNocInTheFamilyInWhichItIsAsked) {
  run(absl::StrReplaceAll(kMesh, {{"  routes:", "  noc: 0.0.0.0:7477\n  routes:"}, {"192.0.2.3", "'fd00::3'"}}));
  EXPECT_EQ(config("a").noc, Endpoint::parse("0.0.0.0:7477"));
  EXPECT_EQ(config("c").noc, Endpoint::parse("[::]:7477"));
}

TEST_F(KeygenTest, ANeighbourThatNobodyCouldSendToIsRefused) {
  for (const std::string address : {"0.0.0.0", "224.0.0.5", "255.255.255.255", "ff02::1", "::"}) {
    const std::string why = ": " + address + " is not the address of one host";
    expect_bad_mesh("192.0.2.3", '"' + address + '"', "mesh.yaml:7" + why);
    expect_bad_mesh("[b, c]", "[b, c], addresses: [192.0.2.2, \"" + address + "\"]", "mesh.yaml:10" + why);
  }
  expect_bad_mesh(":9000", ":0", "mesh.yaml:6: no neighbour can send to port 0");
  expect_bad_config("192.0.2.2:9000", "0.0.0.0:9000", "is not the address of one host");
}

TEST_F(KeygenTest, HarmlessWaysToWriteTheSameFileChangeNothing) {
  const std::string mesh = kMesh;
  for (const std::string& same :
       {"---\n" + mesh + "...\n", mesh + "---\n# no more\n", "\xef\xbb\xbf" + mesh, mesh + "protocol:\n  # k: 3\n",
        absl::StrReplaceAll(mesh, {{"\n", " # note\r"}}), absl::StrReplaceAll(mesh, {{"\n", "\r\n"}}),
        absl::StrReplaceAll(mesh, {{"cost: 10", "cost: 0xa"}, {"9000\"", "9000\", prefixes: , settings: "}})}) {
    EXPECT_EQ(run(same).unchanged, 3) << same;
  }
}

TEST_F(KeygenTest, AMistakeInAConfigurationIsPointedAt) {
  expect_bad_config("batch_ms: 0", "batch_ms: soon", "'batch_ms' must be a number from 0 to 20, not 'soon'");
  expect_bad_config("batch_ms: 0", "batch_ms: 0\nbatch_ms: 1", "given twice");
  expect_bad_config("  b: ", "  c: ", "the certificate has no link to 'c'");
  expect_bad_config("  b: ", "#", "give its address");
  expect_bad_config("listen:", "#", "'listen' is missing");
  expect_bad_config("key: router.key", "key: ../b/router.key", "is for another key");
  expect_bad_config("192.0.2.2:9000", "\"[2001:db8::2]:9000\"", "another family");
}

TEST_F(KeygenTest, ACertificateFromAnotherOperatorIsRefused) {
  write_public_key(primary("a") / "operator.pub", crypto::SecretKey(fresh_secret()).public_key());
  EXPECT_THAT([&] { config("a"); }, ThrowsMessage<BadInput>(HasSubstr("did not sign this certificate")));
}

TEST_F(KeygenTest, NamesTheRoutersThatNoLinksJoinToTheRest) {
  EXPECT_THAT(run(kMesh).cut_off, IsEmpty());
  EXPECT_THAT(run(absl::StrReplaceAll(kMesh, {{"  - {ends: [b, c]}\n", ""}})).cut_off, ElementsAre("c"));
}

TEST_F(KeygenTest, RenewsNoCertificateForHavingTheDateThatEarlierReleasesGaveIt) {
  for (const std::string name : {"a", "b", "c"}) {
    pb::Certificate old = certificate(name);
    old.set_founded(1000);
    const crypto::SecretKey signer(read_private_key(folder / "operator.key"));
    write_file(primary(name) / "router.cert", wire::certify(old, signer).SerializeAsString());
  }
  const std::string grown =
      absl::StrReplaceAll(kMesh, {{"links:", "  - {name: d, address: 192.0.2.4}\nlinks:\n  - {ends: [c, d]}"}});
  EXPECT_THAT(run(grown).updated, ElementsAre("c"));
}

TEST_F(KeygenTest, RenewsTheSizeOfTheMeshInEveryCertificateOnceItIsFarOff) {
  EXPECT_EQ(certificate("a").mesh_size(), 3);
  run(absl::StrReplaceAll(kMesh, {{"links:", R"(  - {name: d, address: 192.0.2.4}
  - {name: e, address: 192.0.2.5}
  - {name: f, address: 192.0.2.6}
links:
  - {ends: [c, d]}
  - {ends: [d, e]}
  - {ends: [e, f]})"}}));
  EXPECT_EQ(certificate("a").mesh_size(), 6);
  run(kMesh);
  EXPECT_EQ(certificate("a").mesh_size(), 3);
}

// Routers a, b and so on, in a line.
std::string line_of(int size) {
  std::string routers = "routers:\n";
  std::string links = "links:\n";
  for (int index = 0; index < size; ++index) {
    const char name = static_cast<char>('a' + index);
    routers += fmt::format("  - {{name: {}, address: 192.0.2.{}}}\n", name, 1 + index);
    if (index > 0) links += fmt::format("  - {{ends: [{}, {}]}}\n", static_cast<char>(name - 1), name);
  }
  return routers + links;
}

// Or `tally resume` would need the mesh file even when all routers are there.
TEST_F(KeygenTest, LeavesEveryRouterASizeOfWhichTheWholeMeshIsOverHalf) {
  for (const int size : {9, 8, 7, 6, 5, 4, 3, 2, 1, 2, 3, 4, 8, 4}) {
    run(line_of(size));
    replace_key(folder.path(), "a", {});
    EXPECT_LT(certificate("a").mesh_size(), 2 * size);
    EXPECT_GT(2 * certificate("a").mesh_size(), size);
  }
}

TEST_F(KeygenTest, GivesASizeToAMeshWhoseCertificatesAreOfAnEarlierVersion) {
  for (const std::string name : {"a", "b", "c"}) {
    pb::Certificate old = certificate(name);
    old.clear_mesh_size();
    const crypto::SecretKey signer(read_private_key(folder / "operator.key"));
    write_file(primary(name) / "router.cert", wire::certify(old, signer).SerializeAsString());
  }
  ASSERT_THAT(run(kMesh).updated, ElementsAre("a", "b", "c"));
  EXPECT_EQ(certificate("a").mesh_size(), 3);
}

}  // namespace
}  // namespace tallymesh
