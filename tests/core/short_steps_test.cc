// A dark site gives a large ingress thousands of things to do at once. No packet moves meanwhile, so it takes several
// polls over them.
#include <gmock/gmock.h>

#include "core/chain.h"
#include "dataplane/forward/notices.h"

namespace tallymesh::audit {
namespace {

constexpr size_t kMany = 4000;

class ALargeIngress : public testing::Test, protected count::Observer, protected count::SentRuns::Listener {
 protected:
  // Each poll does at most half of the work, and a second does all.
  void expect_short_steps(const size_t& done, size_t all, const std::function<void()>& step) {
    for (int steps = 0; done == 0 && steps < 500; ++steps) step();
    for (int steps = 0; steps < 50; ++steps) {
      EXPECT_TRUE(steps > 0 || done <= all / 2) << done;
      step();
    }
    EXPECT_EQ(done, all);
  }
  static Route route_to(size_t egress) { return route({0, 1, 2, 3, static_cast<uint16_t>(100 + egress)}); }

  void on_outcomes(const Route&, std::span<const count::Outcome>) override {}
  void on_report(const Route&, std::span<const wire::Note>) override {}
  void on_damage(const Route&, const count::Damage&) override {}
  void on_disorder(const Route&, std::string_view, bool) override { ++given_up_; }
  void on_link_failure(const Route&, size_t) override {}

  Chain chain_{6, 2};
  size_t given_up_ = 0;
};

TEST_F(ALargeIngress, HeedsManyNoticesInOrderOverSeveralPolls) {
  size_t heeded = 0;
  forward::Notices notices(chain_[0].context,
                           [&](const wire::Notice& notice) { EXPECT_EQ(notice.run, wire::RunId(heeded++)); });
  for (size_t run = 0; run < kMany; ++run)
    notices.on_frame(RouterId{1}, wire::Notice{chain_.whole(), wire::RunId(run), 2, true}.write());
  expect_short_steps(heeded, kMany, [&] { notices.poll(); });
}

TEST_F(ALargeIngress, GivesUpManyRunsOverSeveralPolls) {
  count::SentRuns runs(chain_[0].context, *this, *this);
  const Route whole = chain_.whole();
  for (size_t length = 2; length <= whole.size(); ++length) {
    for (size_t packet = 0; packet < 2 * kMany; ++packet) {
      Buffer frame;
      runs.stamp(frame, Route(whole.begin(), whole.begin() + length), {});
    }
  }
  expect_short_steps(given_up_, whole.size() - 1, [&] { chain_.wait(Chain::kStep), runs.poll(); });
}

TEST_F(ALargeIngress, ReviewsManyFailuresOverSeveralPolls) {
  Investigation& investigation = chain_[0].auditor.investigation;
  for (const Duration wait : {Duration(limits::kDeathKnown + Chain::kStep), Duration()}) {
    for (size_t egress = 0; egress < kMany; ++egress) investigation.on_link_failure(route_to(egress), 0);
    chain_.wait(wait);
  }
  size_t suspicions = 0;
  expect_short_steps(suspicions, kMany, [&] { chain_.wait(Chain::kStep), suspicions = chain_[0].suspicions.size(); });
}

// The routers that the searches of one poll pass, where every router has a link to every other.
uint64_t work_of_copy_test(bool saw_malice) {
  constexpr size_t kRouters = 200;
  Chain chain(6, 2);
  Route suspects;
  for (size_t id = 0; id < kRouters; ++id) {
    auto certificate = std::make_shared<wire::Certificate>(wire::Certificate{.id = wire::router_id(id)});
    for (size_t other = 0; other < kRouters; ++other) {
      if (other != id) certificate->links.push_back({wire::router_id(other), 1, 0});
    }
    pb::Advertisement all_up;
    all_up.set_up(std::string(kRouters / 8, '\xff'));
    chain.topology.install(chain.clock.now(), certificate, all_up, {});
    if (id > 5) suspects.push_back(wire::router_id(id));
  }
  CopyTester& tester = chain[0].auditor.copy_tester;
  tester.examine(chain.whole(), std::array{CustomerId{7}}, suspects, 0, saw_malice);
  const uint64_t before = chain[0].table.work();
  tester.poll();
  return chain[0].table.work() - before;
}

TEST(ACopyTest, SearchesLessInEachPollIfItsIngressHasSeenNoMalice) {
  EXPECT_THAT(work_of_copy_test(false), testing::AllOf(testing::Gt(0), testing::Lt(work_of_copy_test(true) / 2)));
}

}  // namespace
}  // namespace tallymesh::audit
