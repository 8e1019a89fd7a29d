#include "control/flood/offers.h"

#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::link {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One router's part. It holds the items that a test gives it, and sends none.
class Holder final : Offers::Owner {
 public:
  static constexpr Duration kTurn = 200ms;

  Holder(audit::Chain& chain, size_t position)
      : offers(chain.clock, chain[position].counters, chain[position].links, *this, kTurn) {}

  std::map<RouterId, Offers::Item> items;
  std::vector<RouterId> requested;  // authors
  std::optional<RouterId> kept_waiting;
  Offers offers;

 private:
  Offers::Item item_of(RouterId author) const override {
    return items.contains(author) ? items.at(author) : Offers::Item();
  }
  void on_requested(RouterId, RouterId author) override { requested.push_back(author); }
  bool keeps_waiting(RouterId neighbor) const override { return neighbor == kept_waiting; }
  pb::Offers& offers_in(pb::Control& message) const override { return *message.mutable_advertisement_offers(); }
};

// The ends of a chain of three offer an item to its middle.
class AnOffer : public testing::Test {
 protected:
  static constexpr RouterId kFirst{0};
  static constexpr RouterId kMiddle{1};
  static constexpr RouterId kAuthor{77};

  AnOffer() {
    chain_.on_control = [this](RouterId from, RouterId to, pb::Control& message) {
      holders_.at(number(to)).offers.on_message(from, message.advertisement_offers());
      return false;
    };
  }
  void hold(size_t position, uint64_t sequence, std::string_view body = "body") {
    holders_.at(position).items[kAuthor] = {{1, sequence}, as_bytes(body)};
    if (position != number(kMiddle)) holders_.at(position).offers.offer(kMiddle, kAuthor);
  }
  void take_turns(int turns) {
    for (; turns > 0; --turns, chain_.wait(Holder::kTurn)) {
      for (Holder& holder : holders_) holder.offers.poll();
    }
  }
  uint64_t rejects(Reject reason) { return chain_[1].counters.rejects.at(static_cast<size_t>(reason)); }

  audit::Chain chain_{3};
  std::array<Holder, 3> holders_{Holder(chain_, 0), Holder(chain_, 1), Holder(chain_, 2)};
};

TEST_F(AnOffer, IsTakenUpFromOneNeighborAndATurnLaterFromAll) {
  hold(0, uint64_t{5} << 32);
  hold(2, uint64_t{5} << 32);
  hold(1, UINT32_MAX);
  take_turns(3);
  EXPECT_EQ(holders_[0].requested.size() + holders_[2].requested.size(), 1);
  take_turns(1);
  EXPECT_EQ(holders_[0].requested.size() + holders_[2].requested.size(), 2);
}

TEST_F(AnOffer, OfANeighborThatIsKeptWaitingIsTakenUpOnlyAfterwards) {
  hold(0, 5);
  hold(2, 5);
  holders_[1].kept_waiting = kFirst;
  take_turns(3);
  EXPECT_THAT(holders_[2].requested, ElementsAre(kAuthor));
  take_turns(10);
  EXPECT_THAT(holders_[0].requested, IsEmpty());
  holders_[1].kept_waiting.reset();
  take_turns(1);
  EXPECT_THAT(holders_[0].requested, ElementsAre(kAuthor));
}

TEST_F(AnOffer, OfWhatIsHeldOrOlderIsNotTakenUp) {
  hold(0, 5);
  hold(1, 5);
  hold(2, 4);
  take_turns(10);
  EXPECT_THAT(holders_[0].requested, IsEmpty());
  EXPECT_THAT(holders_[2].requested, IsEmpty());
}

TEST_F(AnOffer, OfAnotherBodyUnderTheSameVersionIsTakenUp) {
  hold(0, 5, "rival");
  hold(1, 5);
  take_turns(10);
  EXPECT_THAT(holders_[0].requested, ElementsAre(kAuthor));
}

TEST_F(AnOffer, AllowsOneRequest) {
  pb::Offers request;
  request.set_requests(std::string{static_cast<char>(kAuthor), 0});
  holders_[0].offers.on_message(kMiddle, request);
  EXPECT_THAT(holders_[0].requested, IsEmpty());
  hold(0, 5);
  take_turns(10);
  holders_[0].offers.on_message(kMiddle, request);
  EXPECT_THAT(holders_[0].requested, ElementsAre(kAuthor));
}

TEST_F(AnOffer, ThatIsCutShortIsRejected) {
  pb::Offers cut;
  cut.set_entries("abc");
  holders_[1].offers.on_message(kFirst, cut);
  EXPECT_EQ(rejects(Reject::kMalformed), 1);
}

TEST_F(AnOffer, OfEveryPossibleRouterIsKeptOnlyInPartAndNotAwaitedForLong) {
  Offers& offers = holders_[1].offers;
  for (uint16_t id = 0; id < number(kAnyRouter); ++id) offers.on_listed_by(kFirst, RouterId{id}, {1, 1});
  EXPECT_EQ(rejects(Reject::kOverBudget), number(kAnyRouter) - limits::kMostOffers);
  EXPECT_TRUE(offers.awaits_listed(kFirst));
  take_turns(10);
  EXPECT_FALSE(offers.awaits_listed(kFirst));
}

TEST_F(AnOffer, OfTheNewsOfAFewSitesTakesUnderAByteForEachRouter) {
  constexpr uint16_t kAuthors = 96;
  for (uint16_t id = 0; id < kAuthors; ++id) {
    for (Holder& holder : holders_) holder.items[RouterId{id}] = {{1, 5}, as_bytes(std::string_view("body"))};
    holders_[0].offers.offer(kMiddle, RouterId{id});
  }
  size_t bytes = 0;
  chain_.on_control = [&](RouterId, RouterId, pb::Control& message) { return bytes += message.ByteSizeLong(), false; };
  take_turns(10);
  EXPECT_THAT(bytes, testing::AllOf(testing::Gt(0), testing::Lt(kAuthors)));
}

class AWholeMap : public AnOffer {
 protected:
  static constexpr uint16_t kAuthors = 3200;

  AWholeMap() {
    for (uint16_t id = 0; id < kAuthors; ++id) {
      for (Holder& holder : holders_) holder.items[RouterId{id}] = {{1, 5}, as_bytes(std::string_view("body"))};
      holders_[0].offers.offer(kMiddle, RouterId{id});
    }
  }
};

TEST_F(AWholeMap, IsOfferedInUnderAByteForEachRouter) {
  size_t bytes = 0;
  chain_.on_control = [&, pass_on = chain_.on_control](RouterId from, RouterId to, pb::Control& message) {
    bytes += message.ByteSizeLong();
    return pass_on(from, to, message);
  };
  take_turns(10);
  EXPECT_THAT(bytes, testing::AllOf(testing::Gt(0), testing::Lt(kAuthors)));
  EXPECT_THAT(holders_[0].requested, IsEmpty());
}

TEST_F(AWholeMap, IsSpeltOutOnlyWhereItDiffersThoughMoreNewsKeepsComing) {
  holders_[1].items[kAuthor].version = {1, 4};
  size_t bytes = 0;
  chain_.on_control = [&, pass_on = chain_.on_control](RouterId from, RouterId to, pb::Control& message) {
    bytes += message.advertisement_offers().entries().size();
    return pass_on(from, to, message);
  };
  for (int turn = 0; turn < 10; ++turn) {
    for (uint16_t id = 320; id < 640; ++id) holders_[0].offers.offer(kMiddle, wire::router_id(id + turn % 4 * 320));
    take_turns(1);
  }
  EXPECT_THAT(holders_[0].requested, ElementsAre(kAuthor));
  EXPECT_LT(bytes, 1000);
}

TEST_F(AWholeMap, YieldsEachItemThatIsMissingOlderOrARival) {
  holders_[1].items.erase(RouterId{0});
  holders_[1].items[kAuthor].version = {1, 4};
  holders_[1].items[RouterId{kAuthors - 1}].body = as_bytes(std::string_view("mine"));
  take_turns(10);
  EXPECT_THAT(holders_[0].requested, testing::UnorderedElementsAre(RouterId{0}, kAuthor, RouterId{kAuthors - 1}));
}

TEST_F(AWholeMap, IsAskedForOnlyWhenNewsHasCeasedToPourIn) {
  holders_[1].items.clear();
  for (uint16_t id = 0; id < 1000; ++id) {
    holders_[1].items[RouterId{id}] = holders_[0].items[RouterId{id}];
    holders_[1].offers.on_item(RouterId{2}, RouterId{id}, true);
    if (id % 100 == 99) take_turns(1);
  }
  EXPECT_THAT(holders_[0].requested, IsEmpty());
  take_turns(10);
  EXPECT_EQ(holders_[0].requested.size(), kAuthors - 1000);
}

TEST_F(AnOffer, OfAGroupThatIsCutShortOrOutOfRangeIsRejected) {
  for (const std::string& groups : {std::string(17, '\0'), std::string(18, '\xff')}) {
    pb::Offers bad;
    bad.set_groups(groups);
    holders_[1].offers.on_message(kFirst, bad);
  }
  EXPECT_EQ(rejects(Reject::kMalformed), 2);
}

}  // namespace
}  // namespace tallymesh::link
