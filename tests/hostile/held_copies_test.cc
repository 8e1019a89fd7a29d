// The core's part in the copies that neighbours hold: it carries them, and takes back who was hurt.
#include "hostile/row.h"

namespace tallymesh {
namespace {

TEST(TheCopyChannel, CarriesALargeMessageWithinAHundredthOfTheLinkAndLosesNoPacket) {
  Row row;
  EXPECT_FALSE(row.nodes[0].router->send_copy_message(RouterId{1}, "too early"));
  row.run(8s);
  EXPECT_EQ(row.nodes[1].copy_channels, 2);
  const size_t delivered = row.nodes[2].delivered;
  const std::string large(100'000, 'x');  // for 4 s, as a link of unknown capacity is taken for 20 Mbit/s
  ASSERT_TRUE(row.nodes[0].router->send_copy_message(RouterId{1}, large));
  ASSERT_TRUE(row.nodes[0].router->send_copy_message(RouterId{1}, "next"));
  row.run(3s);
  EXPECT_THAT(row.nodes[1].copy_messages, testing::IsEmpty());
  row.run(3s);
  EXPECT_THAT(row.nodes[1].copy_messages, testing::ElementsAre(large, "next"));
  EXPECT_EQ(row.nodes[2].delivered - delivered, 6s / kPollPeriod);
}

TEST(TheCopyChannel, GivesItsHostFewOfANeighborsManyMessages) {
  Row row;
  row.run(8s);
  for (int poll = 0; poll < 500; ++poll) {
    row.nodes[0].router->send_copy_message(RouterId{1}, "again");
    row.run(kPollPeriod);
  }
  EXPECT_THAT(row.nodes[1].copy_messages, testing::SizeIs(testing::AllOf(testing::Gt(0), testing::Le(17 * 11))));
}

class ACopyOfWhoWasHurt : public testing::Test {
 protected:
  ACopyOfWhoWasHurt() { row_.run(8s); }

  Router& ingress() { return *row_.nodes[0].router; }
  std::vector<pb::Harm> hurt_and_copy() {
    middle_.drops = true;
    row_.run(2s);
    middle_.drops = false;
    row_.run(2s);
    return ingress().harm_to_copy();
  }
  uint64_t packets_told() {
    uint64_t packets = 0;
    const pb::Status status = ingress().status(Router::Detail::kBrief);
    for (const pb::Harm& harm : status.harm()) packets += harm.dropped() + harm.unreported();
    return packets;
  }

  struct : Stage {
    bool on_transit(Insider&, const wire::Packet&) override { return !drops || ++count % 10 != 0; }
    bool drops = false;
    int count = 0;
  } middle_;
  Row row_{&middle_};
};

TEST_F(ACopyOfWhoWasHurt, CountsNothingTwiceInWhateverOrderItComesBack) {
  const auto late = hurt_and_copy();
  const uint64_t in_all = packets_told();
  ASSERT_GT(in_all, 1);
  std::vector<pb::Harm> early{late.at(0)};  // from when it had just begun
  early[0].set_revision(early[0].revision() - 1000);
  early[0].set_dropped(1);
  early[0].clear_unreported();
  ingress().adopt_harm(early);
  EXPECT_EQ(packets_told(), in_all);

  row_.has_traffic = false;
  row_.restart(0);
  row_.run(5s);
  ASSERT_EQ(packets_told(), 0);
  ingress().adopt_harm(early);
  EXPECT_EQ(packets_told(), 1);
  for (const auto& copy : {late, early, late}) ingress().adopt_harm(copy);
  EXPECT_EQ(packets_told(), in_all);

  row_.run(2s);
  row_.nodes[0].start.stored["harm"] = row_.nodes[0].disk.at("harm");
  row_.restart(0);
  row_.run(5s);
  EXPECT_EQ(packets_told(), in_all);
  ingress().adopt_harm(late);
  EXPECT_EQ(packets_told(), in_all);
}

TEST_F(ACopyOfWhoWasHurt, FromBeforeThereWereIdsCountsNothingTwiceEither) {
  std::vector<pb::Harm> copy = hurt_and_copy();
  const uint64_t told = packets_told();
  ASSERT_GT(told, 0);
  row_.has_traffic = false;
  row_.restart(0);
  row_.run(5s);
  for (int time = 0; time < 2; ++time) {
    for (pb::Harm& harm : copy) {
      harm.clear_id();
      harm.clear_revision();
      harm.set_first_at(harm.first_at() + 0.01);
    }
    ingress().adopt_harm(copy);
    EXPECT_EQ(packets_told(), told);
  }
}

}  // namespace
}  // namespace tallymesh
