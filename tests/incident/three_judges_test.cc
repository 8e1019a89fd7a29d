// Random series of attacks and of the operator's acts. After each, a router, `tally` and the program tally-verify must
// judge every conviction that there ever was alike. tests/e2e/test_one_rule.py has routers' own summaries.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "cli/incident/scrutiny.h"
#include "incident/court.h"
#include "manage/namesakes.h"
#include "operator/key_files.h"

namespace tallymesh::court {
namespace {

using Key = std::pair<uint32_t, uint32_t>;  // id and generation

class ThreeJudges : public testing::TestWithParam<int> {
 protected:
  ThreeJudges() { std::filesystem::create_directories(folder_); }
  ~ThreeJudges() override { std::filesystem::remove_all(folder_); }

  void take_a_step() {
    const std::set<Key> before = convicts_at(*router_);
    const size_t f_before = mesh_.f;
    const size_t pardons_before = mesh_.pardons.size();
    act();
    for (int second = 0; second < 12; ++second, router_->flush()) {
      clock_.advance(clock_.now() + 1s);
      router_->ledger.poll();
    }
    SCOPED_TRACE(story_);
    const std::set<Key> convicts = convicts_at(*router_);
    if (mesh_.f <= f_before && mesh_.pardons.size() == pardons_before) {
      EXPECT_THAT(convicts, testing::IsSupersetOf(before));
    }
    collect_evidence();
    check_what_has_ended(convicts);
    check_other_routers(convicts);
    check_the_tools(convicts);
  }

  size_t convictions_so_far() const { return files_.size(); }

 private:
  struct File {
    Key convict;
    std::string path;
    bool is_in_force = false;  // the router hands out just this one
  };

  size_t below(size_t limit) { return random_() % limit; }

  // Low ids are the likeliest, so that accusations meet.
  size_t any_router() {
    for (;;) {
      const size_t others = mesh_.members.size() - 1;
      size_t id = 1 + std::min(below(others), below(others));
      while (id < others && mesh_.members[id].is_replaced) id = successors_.at(id);
      if (!mesh_.members[id].is_replaced) return id;
    }
  }

  void act() {
    const size_t choice = below(20);
    if (choice < 11) return attack();
    if (choice < 13) return pardon();
    if (choice < 15) return rule();
    if (choice < 18) return change_f();
    if (choice < 19) return reuse_a_name();
    story_ += "rotate and restart; ";
    mesh_.rotate();
    router_ = std::make_unique<Boot>(mesh_, clock_, router_->disk);
  }

  void attack() {
    std::vector<size_t> row;
    for (const size_t length = below(3) > 0 ? 2 : 3 + below(2); row.size() < length;) {
      if (const size_t next = any_router(); std::ranges::count(row, next) == 0) row.push_back(next);
    }
    pb::Record record;
    record.set_epoch(router_->ledger.next_epoch());
    *record.mutable_accusation() = mesh_.contradiction(row);
    const bool shows_old = below(4) == 0;
    for (const size_t id : row) {
      const auto& all = mesh_.members[id].certificates;
      *record.mutable_accusation()->add_certificates() = (shows_old ? all[below(all.size())] : all.back()).envelope;
    }
    story_ += fmt::format("accuse {}{}; ", fmt::join(row, "-"), shows_old ? " with old certificates" : "");
    router_->keep(record);
  }

  // Upholds, lifts or passes over each conviction that is in force or lapsed.
  void hand_over(pb::Pardon terms) {
    std::set<Key> open = convicts_at(*router_);
    for (const auto& [id, lapse] : router_->ledger.lapsed()) open.emplace(number(id), lapse.routers[0].generation);
    for (const Key& key : open) {
      const size_t choice = below(3);
      if (choice == 2) continue;
      (choice == 0 ? *terms.mutable_upheld() : *terms.mutable_lifted())[key.first] = key.second;
      (choice == 0 ? upheld_ : lifted_).insert(key);
      story_ += fmt::format("{} {}; ", choice == 0 ? "uphold" : "lift", key.first);
    }
    terms.set_epoch(router_->ledger.next_epoch());
    router_->keep(mesh_.sign(terms));
  }

  void rule() { hand_over({}); }

  void pardon() {
    const size_t id = any_router();
    Member& member = mesh_.members[id];
    member = {member.name, member.generation + 1};
    mesh_.certify(id);
    pb::Pardon terms;
    terms.set_router(id);
    terms.set_name(member.name);
    terms.set_generation(member.generation);
    story_ += fmt::format("pardon {}; ", id);
    hand_over(terms);
  }

  // One certificate raises it, and only all of them lower it.
  void change_f() {
    const size_t before = std::exchange(mesh_.f, 1 + below(4));
    const bool is_for_all = mesh_.f < before || below(2) == 0;
    for (size_t id = 0; id < (is_for_all ? mesh_.members.size() : 1); ++id) {
      if (!mesh_.members[id].is_replaced) mesh_.certify(id);
    }
    story_ += fmt::format("f = {} for {}; ", mesh_.f, is_for_all ? "all" : "one");
    router_->follow_f();
  }

  void reuse_a_name() {
    if (mesh_.members.size() == Operator::kMostMembers) return;
    const size_t id = any_router();
    successors_[id] = mesh_.members.size();
    mesh_.members[id].is_replaced = true;
    mesh_.add(mesh_.members[id].name);
    story_ += fmt::format("{} takes the name of {}; ", successors_[id], id);
  }

  static std::set<Key> convicts_at(const Boot& router) {
    std::set<Key> keys;
    for (const auto& [id, one] : router.ledger.excluded().all()) {
      if (one.verdict == verdict::Verdict::kConvicted)
        keys.emplace(number(one.routers[0].id), one.routers[0].generation);
    }
    return keys;
  }

  std::string saved(const std::string& name, const std::string& bytes) const {
    std::ofstream(folder_ / name, std::ios::binary) << bytes;
    return folder_ / name;
  }

  void collect_evidence() {
    for (auto& [bytes, file] : files_) file.is_in_force = false;
    for (const auto& [id, one] : router_->ledger.excluded().all()) {
      if (one.verdict != verdict::Verdict::kConvicted) continue;
      const std::string bytes = router_->ledger.evidence(id).value_or(pb::Evidence()).SerializeAsString();
      File& file = files_[bytes];
      if (file.path.empty()) file.path = saved(fmt::format("{}.evidence", files_.size()), bytes);
      file.convict = {number(one.routers[0].id), one.routers[0].generation};
      file.is_in_force = true;
    }
  }

  void check_what_has_ended(const std::set<Key>& convicts) {
    for (const Key& key : convicts) {
      if (given_up_.erase(key) > 0) lifted_.erase(key);
    }
    for (const auto& [bytes, file] : files_) {
      const Key& key = file.convict;
      if (convicts.contains(key) || mesh_.members[key.first].generation > key.second) continue;
      EXPECT_FALSE(upheld_.contains(key)) << key.first << " is upheld, and not convicted";
      EXPECT_NE(router_->ledger.lapsed().contains(wire::router_id(key.first)), lifted_.contains(key)) << key.first;
      if (lifted_.contains(key)) given_up_.insert(key);
    }
  }

  // They may draw more, from accusations that a conviction has replaced here. They would flood that.
  void check_other_routers(const std::set<Key>& convicts) {
    const Boot restarted(mesh_, clock_, router_->disk);
    EXPECT_EQ(restarted.damaged, 0);
    EXPECT_THAT(convicts_at(restarted), testing::IsSupersetOf(convicts));
    if (convicts_at(restarted) == convicts) {
      EXPECT_EQ(restarted.ledger.lapsed().size(), router_->ledger.lapsed().size());
    }
    Boot emptied(mesh_, clock_, {});
    for (const bool pardons : {true, false}) {
      for (const auto& [key, record] : router_->ledger.records()) {
        if (record.message->has_pardon() == pardons && !router_->ledger.is_moot(record)) emptied.keep(record.message);
      }
    }
    EXPECT_THAT(convicts_at(emptied), testing::IsSupersetOf(convicts));
  }

  // On the word of one router, which may be lying.
  bool is_proven_to_tally(const std::string& bytes, const Key& convict) const {
    incident::Credentials credentials(mesh_.key(), folder_);
    const auto in_hex = [](const pb::Signed& envelope) { return to_hex(as_bytes(envelope.SerializeAsString())); };
    Json pardons = Json::array();
    for (const pb::Signed& pardon : mesh_.pardons) pardons.push_back(in_hex(pardon));
    credentials.add(Json{{"pardons", pardons}, {"certificate", in_hex(mesh_.members[0].certificates.back().envelope)}});
    for (const Member& member : mesh_.members) {
      if (!member.is_replaced) credentials.add(member.certificates.back().envelope);
    }
    const Member& member = mesh_.members[convict.first];
    const verdict::Record::Party party{wire::router_id(convict.first), convict.second, member.name};
    const std::string id = "convicted:" + (member.is_replaced ? name_with_id(party) : member.name);
    pb::Status status;
    pb::Exclusion& claim = *status.add_exclusions();
    claim.set_id(id);
    claim.set_verdict("convicted");
    const incident::Account account{"r0", status};
    incident::Docket docket({account.name}, mesh_.key());
    const auto hand_out = [&](const std::string&) { return Json{{"evidence", to_hex(as_bytes(bytes))}}.dump(); };
    docket.fetch(account, ControlClient(account.name, hand_out));
    return docket.scrutinise({account}, &credentials).standing(id) == incident::Standing::kProven;
  }

  // Its answers, in the order of the files.
  std::vector<Json> run_tally_verify() const {
    const wire::OperatorKey key = mesh_.key();
    std::string lines = to_hex(key.current()) + "\n";
    for (const auto& retired : key.retired()) lines += "retired " + to_hex(retired) + "\n";
    for (const auto& kept : key.kept()) lines += "kept " + to_hex(kept) + "\n";
    std::string command = fmt::format("'{}' --json --key '{}'", TALLYMESH_VERIFIER, saved("operator.pub", lines));
    for (size_t place = 0; place < mesh_.pardons.size(); ++place) {
      command += fmt::format(" --pardon '{}'",
                             saved(fmt::format("{}.pardon", place), mesh_.pardons[place].SerializeAsString()));
    }
    for (const auto& [bytes, file] : files_) command += fmt::format(" '{}'", file.path);
    const std::string output = folder_ / "answers";
    EXPECT_NE(std::system(fmt::format("{} > '{}'", command, output).c_str()), -1);
    std::vector<Json> answers;
    std::ifstream in(output);
    for (std::string line; std::getline(in, line);) answers.push_back(Json::parse(line));
    return answers;
  }

  // An outsider compares the f that tally-verify prints with the mesh's, unless the conviction is upheld.
  void check_the_tools(const std::set<Key>& convicts) {
    if (files_.empty()) return;
    const std::array inputs{files_.size(), mesh_.pardons.size(), mesh_.key().retired().size()};
    if (std::exchange(verified_inputs_, inputs) != inputs) answers_ = run_tally_verify();
    ASSERT_EQ(answers_.size(), files_.size());
    auto answer = answers_.begin();
    for (const auto& [bytes, file] : files_) {
      const std::string proves = answer->value("proves", "f = 0");
      const size_t f = std::stoul(proves.substr(proves.find("f = ") + 4));
      const bool is_proven = answer->at("valid") == true && (f >= mesh_.f || upheld_.contains(file.convict));
      EXPECT_EQ(is_proven_to_tally(bytes, file.convict), is_proven) << *answer;
      EXPECT_TRUE(is_proven ? convicts.contains(file.convict) : !file.is_in_force) << *answer;
      ++answer;
    }
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::filesystem::path folder_ = testing::TempDir() + fmt::format("three-judges-{}", getpid());
  Clock clock_{Instant(1h), MeshTime(1'800'000'000s)};
  Operator mesh_{12};
  std::unique_ptr<Boot> router_ = std::make_unique<Boot>(mesh_, clock_, Boot::Disk());
  std::map<size_t, size_t> successors_;
  std::map<std::string, File> files_;  // by their bytes
  std::set<Key> upheld_;
  std::set<Key> lifted_;    // since the key's last conviction began
  std::set<Key> given_up_;  // lifted, and fallen
  std::array<size_t, 3> verified_inputs_{};
  std::vector<Json> answers_;
  std::string story_;
};

TEST_P(ThreeJudges, AgreeAfterEveryStepAndNoConvictionEndsInSilence) {
  for (int step = 0; !HasFailure() && step < 400 && (step < 40 || convictions_so_far() == 0); ++step) take_a_step();
  EXPECT_GT(convictions_so_far(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, ThreeJudges, testing::Values(0, 1, 2, 3, 4, 5, 6, 7, 10, 51, 85, 95));

}  // namespace
}  // namespace tallymesh::court
