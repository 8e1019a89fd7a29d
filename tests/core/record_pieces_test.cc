// Findings that are larger than a message.
#include "control/ledger/record_pieces.h"

#include <gmock/gmock.h>

#include "core/keeper.h"
#include "known_bug.h"

namespace tallymesh::verdict {
namespace {

pb::Signed largest_certificate_of(uint8_t router, uint8_t next) {
  pb::Certificate terms;
  terms.set_id(router);
  terms.set_generation(1);
  terms.set_key(std::string(as_text(key_of(router).public_key())));
  terms.set_name("r" + std::to_string(router));
  terms.set_max_compromised(limits::kHighestF);
  terms.set_max_adjacent(limits::kLongestSegment - 2);
  terms.add_links()->set_cost(1);
  terms.mutable_links(0)->set_neighbor(next);
  terms.set_site(std::string(limits::kLargestCertificate - wire::certify(terms, kOperator).body().size() - 4, 's'));
  return wire::certify(terms, kOperator);
}

void expect_it_to_cross_a_link(Keeper& keeper) {
  const Record& finding = keeper.ledger.records().at(keeper.ledger.excluded().all().begin()->second.key);
  RecordPieces sender;
  RecordPieces receiver;
  Keeper neighbor;
  neighbor.ledger.set_f(keeper.ledger.f());
  for (pb::Control message = sender.begin(finding.message);; message = sender.next()) {
    ASSERT_LT(message.ByteSizeLong(), limits::kLargestMessage);
    if (!sender.has_next()) {
      receiver.join(*message.mutable_record());
      neighbor.keep(message.record());
      break;
    }
    ASSERT_TRUE(receiver.add(message.record().piece()));
  }
  EXPECT_EQ(neighbor.ids(), keeper.ids());
}

TEST(TheLargestConviction, IsDrawnAndCrossesALink) {
  Keeper keeper;
  keeper.ledger.set_f(limits::kHighestF);
  for (size_t witness = 0; witness <= limits::kHighestF; ++witness) {
    const auto own = [&](size_t place) { return static_cast<uint8_t>(2 + 4 * witness + place); };
    const std::vector<uint8_t> segment{own(0), own(1), 1, own(2), own(3)};
    pb::Record record = segment_accusation(segment);
    for (int place = 0; place < 5; ++place) {
      pb::Signed& certificate = *record.mutable_accusation()->mutable_certificates(place);
      certificate = largest_certificate_of(segment[place], segment[(place + 1) % 5]);
      ASSERT_EQ(certificate.body().size(), limits::kLargestCertificate);
    }
    keeper.ledger.submit(record, RouterId{0});
  }
  keeper.flush();
  ASSERT_THAT(keeper.ids(), testing::ElementsAre("convicted:r1"));
  expect_it_to_cross_a_link(keeper);
}

// b is accused between every two of f + 2 routers, so it takes f + 1 others to explain that, and f without any one
// segment.
void accuse_between_all(Keeper& keeper, uint8_t f, size_t site_bytes) {
  keeper.ledger.set_f(f);
  for (uint8_t first = 2; first < f + 4; ++first) {
    for (uint8_t last = first + 1; last < f + 4; ++last) {
      pb::Record record = segment_accusation({first, 1, last});
      for (pb::Signed& certificate : *record.mutable_accusation()->mutable_certificates()) {
        pb::Certificate terms = wire::peek<pb::Certificate>(certificate).value();
        terms.set_site(std::string(site_bytes, 's'));
        certificate = wire::certify(terms, kOperator);
      }
      ASSERT_FALSE(keeper.ledger.submit(record, RouterId{0}));
    }
  }
  keeper.flush();
}

TEST(AConviction, IsDrawnAndCrossesALinkThoughItNeedsAnAccusationForEveryTwoNeighbours) {
  Keeper keeper;
  accuse_between_all(keeper, 15, 3000);
  EXPECT_EQ(keeper.alarms, 0);
  ASSERT_THAT(keeper.ids(), testing::ElementsAre("convicted:b"));
  expect_it_to_cross_a_link(keeper);
}

TEST(AConvictionThatNeedsMoreAccusationsThanALinkCarries, RaisesOneAlarm) {
  Keeper keeper;
  accuse_between_all(keeper, 11, 120'000);
  keeper.keep(pardon(20));  // so that it tries again
  EXPECT_EQ(keeper.alarms, 1);
  known_bug("finding-too-large", [&] { EXPECT_THAT(keeper.ids(), testing::Contains("convicted:b")); });
}

TEST(PiecesWithoutAnEnd, AreDroppedOnceTheyAreMoreThanAnyRecord) {
  pb::Accusation piece;
  piece.add_certificates()->mutable_body()->resize(limits::kLargestRecord / 40);
  RecordPieces receiver;
  for (int count = 1; count < 40; ++count) ASSERT_TRUE(receiver.add(piece));
  EXPECT_FALSE(receiver.add(piece));
  pb::Record finding;
  finding.mutable_finding()->add_routers(1);
  receiver.join(finding);
  EXPECT_EQ(finding.finding().accusations_size(), 0);
}

}  // namespace
}  // namespace tallymesh::verdict
