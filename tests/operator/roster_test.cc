#include <fmt/format.h>
#include <gmock/gmock.h>

#include "operator/daemon_config.h"
#include "operator/key_files.h"
#include "operator/keygen.h"
#include "operator/roster_file.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

// r0 is linked to all the others.
class ARoster : public testing::Test {
 protected:
  KeygenResult make_mesh(size_t size) {
    std::string routers;
    std::string links;
    for (size_t id = 0; id < size; ++id) {
      routers += fmt::format("{{name: r{}, address: 192.0.2.{}}},", id, id + 1);
      if (id > 0) links += fmt::format("{{ends: [r0, r{}]}},", id);
    }
    write_file(folder_ / "mesh.yaml", fmt::format("routers: [{}]\nlinks: [{}]\n", routers, links));
    return keygen(folder_ / "mesh.yaml", folder_.path());
  }
  DaemonConfig config_of(const std::string& name) const {
    return read_daemon_config(folder_ / "routers" / name / "tallyd.yaml");
  }
  std::shared_ptr<const wire::Roster> roster_of(const std::string& name) const {
    const DaemonConfig config = config_of(name);
    return read_roster(config.roster, config.router.operator_key);
  }
  bool lists(const wire::Roster& roster, const std::string& name,
             const std::optional<wire::OperatorKey>& key = {}) const {
    const auto own = wire::Certificate::read(config_of(name).router.certificate).value();
    const auto listed = roster.find(own.id, own.serial, key.value_or(config_of(name).router.operator_key));
    return listed && listed->envelope.SerializeAsString() == own.envelope.SerializeAsString();
  }
  std::filesystem::path folder() const { return folder_.path(); }

 private:
  TempFolder folder_;
};

TEST_F(ARoster, IsNotWrittenForASmallMesh) {
  make_mesh(3);
  EXPECT_EQ(roster_of("r1"), nullptr);
}

TEST_F(ARoster, FollowsTheMeshFileWithoutMakingOtherRoutersNeedNewFiles) {
  make_mesh(100);
  const auto old = roster_of("r7");
  EXPECT_THAT(make_mesh(101).updated, testing::ElementsAre("r0"));
  for (const char* name : {"r0", "r50", "r100"}) EXPECT_TRUE(lists(*roster_of("r7"), name)) << name;
  EXPECT_TRUE(lists(*old, "r50"));
  EXPECT_FALSE(lists(*old, "r0"));
  EXPECT_FALSE(lists(*old, "r100"));
}

TEST_F(ARoster, IsNotSignedAgainByARunThatChangesNothing) {
  make_mesh(100);
  replace_key(folder(), "r5");
  const std::string before = read_file(folder() / "routers/r7/mesh.roster");
  make_mesh(100);
  EXPECT_TRUE(read_file(folder() / "routers/r7/mesh.roster") == before);
  make_mesh(101);
  EXPECT_TRUE(lists(*roster_of("r7"), "r5"));
}

TEST_F(ARoster, OfARetiredKeyIsNoFaultAndListsNothingUnlessItIsKept) {
  make_mesh(100);
  const DaemonConfig config = config_of("r1");
  const wire::OperatorKey next(crypto::SecretKey({1}).public_key(), {config.router.operator_key.current()}, {});
  EXPECT_FALSE(lists(*read_roster(config.roster, next), "r1"));
}

TEST_F(ARoster, ThatIsKeptListsOnlyTheCertificatesThatAreKeptToo) {
  make_mesh(100);
  const DaemonConfig config = config_of("r1");
  const auto id_of = [&](const char* name) { return wire::signature_id(config_of(name).router.certificate); };
  pb::Signed envelope;
  ASSERT_TRUE(envelope.ParseFromString(read_file(config.roster)));
  const auto next = wire::OperatorKey(crypto::SecretKey({1}).public_key(), {config.router.operator_key.current()},
                                      {wire::signature_id(envelope), id_of("r1")})
                        .disowning({id_of("r2")});
  for (const auto& roster : {/*at a reload*/ roster_of("r1"), /*at a start*/ read_roster(config.roster, next)}) {
    EXPECT_TRUE(lists(*roster, "r1", next));
    EXPECT_FALSE(lists(*roster, "r2", next));
    EXPECT_FALSE(lists(*roster, "r3", next));
  }
}

TEST_F(ARoster, IsRefusedIfItIsDamagedOrAnotherOperators) {
  make_mesh(3);
  const DaemonConfig config = config_of("r1");
  const std::string foreign =
      wire::Roster::sign({config.router.certificate}, crypto::SecretKey({1})).SerializeAsString();
  for (const std::string& text : {std::string(), std::string("junk"), foreign}) {
    write_file(config.roster, text);
    EXPECT_THAT([&] { roster_of("r1"); }, testing::ThrowsMessage<BadInput>(testing::HasSubstr("mesh.roster")));
  }
}

}  // namespace
}  // namespace tallymesh
