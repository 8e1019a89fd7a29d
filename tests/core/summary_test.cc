#include "control/ledger/summary.h"

#include <gtest/gtest.h>

#include <functional>

namespace tallymesh::verdict {
namespace {

using Edit = std::function<void(pb::Summary&)>;

pb::Summary::Count count(std::vector<uint32_t> packets, std::vector<uint32_t> sums) {
  pb::Summary::Count made;
  made.mutable_packets()->Add(packets.begin(), packets.end());
  made.mutable_sums()->Add(sums.begin(), sums.end());
  return made;
}

std::optional<Summary> signed_by(std::vector<uint32_t> route, const Edit& edit) {
  pb::Summary says;
  for (const uint32_t id : route) says.add_route(id), says.add_generations(id + 10);
  says.set_first(1000);
  says.set_intervals(2);
  edit(says);
  return Summary::read(wire::sign(says, crypto::SecretKey(crypto::Secret{})));
}

// Router 1 opens, having sent 5 packets. Router 3 answers that 6 arrived.
std::optional<Route> accused(const Edit& edit_opening, const Edit& edit_answer) {
  const auto opening = signed_by({1, 2, 3}, [&](pb::Summary& says) {
    *says.mutable_sent() = count({5}, {7});
    edit_opening(says);
  });
  const auto answer = signed_by({3, 2, 1}, [&](pb::Summary& says) {
    *says.mutable_arrived() = count({6}, {8});
    says.set_after(wire::digest_of(opening.value().envelope));
    edit_answer(says);
  });
  return contradict(opening.value(), answer.value());
}

void as_it_is(pb::Summary&) {}

TEST(Summary, LossIsNoContradiction) {
  EXPECT_TRUE(is_subset(count({5, 2}, {7, 9}), count({5, 2}, {7, 9})));
  EXPECT_TRUE(is_subset(count({4, 2}, {1, 9}), count({5, 2}, {7, 9})));
  EXPECT_TRUE(is_subset({}, count({5, 2}, {7, 9})));
}

TEST(Summary, ASurplusOrAChangedSumInOneShareIsAContradictionEvenAmidLoss) {
  EXPECT_FALSE(is_subset(count({1, 3}, {1, 9}), count({5, 2}, {7, 9})));
  EXPECT_FALSE(is_subset(count({1, 2}, {1, 8}), count({5, 2}, {7, 9})));
  EXPECT_FALSE(is_subset(count({0, 0, 1}, {}), count({5, 2}, {7, 9})));
  EXPECT_FALSE(is_subset(count({5}, {}), count({5}, {7})));
}

TEST(Summary, TheAccusedSegmentRunsTheWayThatThePacketsWent) {
  EXPECT_EQ(accused(as_it_is, as_it_is), (Route{RouterId{1}, RouterId{2}, RouterId{3}}));
  EXPECT_EQ(
      accused([](auto& says) { *says.mutable_arrived() = count({1}, {1}); }, [](auto& says) { says.clear_arrived(); }),
      (Route{RouterId{3}, RouterId{2}, RouterId{1}}));
}

TEST(Summary, OnlyAnOpeningAndItsOwnAnswerCanContradictEachOther) {
  EXPECT_FALSE(accused([](auto& says) { says.set_blind(true); }, as_it_is));
  EXPECT_FALSE(accused([](auto& says) { says.set_after("an answer"); }, as_it_is));
  for (const Edit& edit : std::vector<Edit>{
           [](auto& says) { says.set_blind(true); },
           [](auto& says) { says.clear_after(); },
           [](auto& says) { says.set_after(std::string(32, 'x')); },
           [](auto& says) { says.set_first(1001); },
           [](auto& says) { says.set_intervals(3); },
           [](auto& says) { says.set_route(1, 4); },
           [](auto& says) { says.set_generations(1, 1); },
       }) {
    EXPECT_FALSE(accused(as_it_is, edit));
  }
}

TEST(Summary, ASegmentIsThreeToFiveDifferentRoutersEachWithAKey) {
  EXPECT_TRUE(signed_by({1, 2, 3, 4, 5}, as_it_is));
  EXPECT_FALSE(signed_by({1, 2}, as_it_is));
  EXPECT_FALSE(signed_by({1, 2, 3, 4, 5, 6}, as_it_is));
  EXPECT_FALSE(signed_by({1, 2, 1}, as_it_is));
  EXPECT_FALSE(signed_by({1, 2, 65537}, as_it_is));
  EXPECT_FALSE(signed_by({1, 2, 3}, [](auto& says) { says.add_generations(1); }));
}

}  // namespace
}  // namespace tallymesh::verdict
