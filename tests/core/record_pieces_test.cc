// Findings that are larger than a message.
#include "verdict/record_pieces.h"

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

  const Record& finding = keeper.ledger.records().at(keeper.ledger.excluded().all().begin()->second.key);
  RecordPieces sender;
  RecordPieces receiver;
  Keeper neighbor;
  neighbor.ledger.set_f(limits::kHighestF);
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

// b is accused between every two of 17 routers, so it takes 16 others to explain that, and 15 without any one segment.
TEST(AConvictionThatNeedsMoreAccusationsThanALinkCarries, RaisesOneAlarm) {
  Keeper keeper;
  keeper.ledger.set_f(15);
  for (uint8_t first = 2; first < 19; ++first) {
    for (uint8_t last = first + 1; last < 19; ++last) {
      pb::Record record = segment_accusation({first, 1, last});
      for (pb::Signed& certificate : *record.mutable_accusation()->mutable_certificates()) {
        pb::Certificate terms = wire::peek<pb::Certificate>(certificate).value();
        terms.set_site(std::string(3000, 's'));
        certificate = wire::certify(terms, kOperator);
      }
      ASSERT_FALSE(keeper.ledger.submit(record, RouterId{0}));
    }
  }
  keeper.flush();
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
