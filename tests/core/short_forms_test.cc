// The short forms of reports and summaries, which large meshes send.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "core/chain.h"
#include "dataplane/link/fair_queue.h"
#include "wire/packed_exchange.h"
#include "wire/packed_report.h"

namespace tallymesh::wire {
namespace {

class AShortReport : public testing::Test {
 protected:
  AShortReport() {
    lost_.missing.add(7);
    bare_ = Report::write(audit::route({1, 2, 7, 600}), RunId{9}, 5, 20, lost_, egress_, /*may_be_short=*/true);
    noted_ = with(with(bare_, {3, 80ms}, egress_), {2, 0s, lost_.missing, {1, 0.5}}, inner_);
  }

  static Buffer with(const Buffer& frame, const Note& note, const PairKey& key) {
    Buffer longer = frame;
    Report::parse(frame).value().add_note(longer, note, key);
    return longer;
  }
  // -1 if the report itself is not believed.
  int notes_believed(Bytes frame) const {
    const auto report = Report::parse(frame);
    return report && report->is_tagged_by(egress_) ? static_cast<int>(report->notes(writers_).size()) : -1;
  }

  const PairKey egress_{{4}};
  const PairKey inner_{{3}};
  const std::function<const PairKey*(RouterId)> writers_ = [this](RouterId router) {
    return router == RouterId{600} ? &egress_ : &inner_;
  };
  Anomalies lost_;
  Buffer bare_;
  Buffer noted_;
};

TEST_F(AShortReport, BringsEveryNote) {
  ASSERT_EQ(notes_believed(noted_), 2);
  const auto notes = Report::parse(noted_).value().notes(writers_);
  ASSERT_EQ(notes.size(), 2);
  EXPECT_EQ(notes[0].carried, 80ms);
  EXPECT_EQ(notes[1].position, 2);
  EXPECT_EQ(notes[1].dropped, lost_.missing);
  EXPECT_EQ(notes[1].load.usual, 0.5);
}

TEST_F(AShortReport, LosesThePartInWhichABitChangesOrThatIsCutOff) {
  for (size_t bit = 0; bit < 8 * noted_.size(); ++bit) {
    Buffer changed = noted_;
    changed[bit / 8] ^= 1 << bit % 8;
    for (const int believed : {notes_believed(changed), notes_believed(Bytes(noted_).first(bit / 8))}) {
      EXPECT_EQ(believed < 0, bit / 8 < bare_.size()) << bit;
      EXPECT_LT(believed, 2) << bit;
    }
  }
}

TEST_F(AShortReport, OutlastsANoteInAnothersNameWhichIsNotBelievedEvenIfItComesTwice) {
  const Note excuse{2, 0s, lost_.missing};
  EXPECT_EQ(notes_believed(with(bare_, excuse, egress_)), 0);
  EXPECT_EQ(notes_believed(with(with(bare_, excuse, egress_), excuse, egress_)), 0);
}

TEST_F(AShortReport, HasTheDocumentedBytesOnALink) {
  const std::string hex = absl::BytesToHexString(std::string(as_text(pack_report(noted_, 1))));
  EXPECT_THAT(hex, testing::MatchesRegex("001304802509000000051401030400000000.{16}3108.{8}2c4020.{8}"));
}

TEST_F(AShortReport, ShowsItsRouteAsALongOneDoes) {
  const Route route = audit::route({1, 2, 7, 600});
  EXPECT_EQ(Report::route_of(noted_).value().copy(), route);
  EXPECT_EQ(Report::route_of(Report::write(route, RunId{9}, 5, 20, lost_, egress_)).value().copy(), route);
}

// At router 2. Most have come by way of 7, and a few by 8.
TEST_F(AShortReport, GivesWayInAFullQueueIfItCameByTheBusiestBranch) {
  link::FairQueue lines({});
  for (int count = 0; count < 200; ++count) {
    const Route route = count % 5 == 0 ? audit::route({1, 2, 8, 601}) : audit::route({1, 2, 7, 600});
    const Buffer frame = Report::write(route, RunId{9}, 5, 20, lost_, egress_, /*may_be_short=*/true);
    const SmallFrame packed = pack_report(frame, 0);
    lines.add({}, {.router = route.back(), .hops = 3, .is_report = true}, packed, packed.size());
  }
  for (int count = 0; count < 12; ++count) EXPECT_EQ(lines.drop()->origin.router, RouterId{600}) << count;
}

TEST_F(AShortReport, ComesOffEveryLinkAsItWentOnWhateverTheIds) {
  for (const int highest : {20, 1023, 1024, 5000, 65534}) {
    for (Route route{router_id(highest), RouterId{0}}; route.size() <= Report::kLongestShort;
         route.push_back(router_id(highest - route.size()))) {
      const Buffer frame = Report::write(route, RunId{9}, 5, 20, lost_, egress_, /*may_be_short=*/true);
      for (size_t to = 0; to + 1 < route.size(); ++to)
        EXPECT_THAT(unpack_report(pack_report(frame, to), route[to + 1], route[to]), testing::ElementsAreArray(frame));
    }
  }
}

TEST_F(AShortReport, IsNotWrittenOnALongerRoute) {
  const Buffer frame = Report::write(Route(Report::kLongestShort + 1), {}, 0, 1, {}, egress_, /*may_be_short=*/true);
  EXPECT_FALSE(Report::parse(frame).value().is_short);
}

class APackedSummary : public testing::Test {
 protected:
  static pb::Exchange usual_but(const std::string& fields) {
    pb::Summary says;
    EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(
        "route: [1, 2, 600] generations: [1, 1, 1] first: 1000 intervals: 2 arrived {} "
        "sent {packets: [30, 10] sums: [1, 2] by_interval: [25, 15]} " +
            fields,
        &says));
    pb::Exchange message;
    *message.mutable_summary() = sign(says, crypto::SecretKey({1}));
    message.set_tag(5);
    return message;
  }
  static void expect_to_come_back(const pb::Exchange& message) {
    pb::Exchange sent = message;
    pack(sent);
    ASSERT_TRUE(unpack(sent));
    EXPECT_EQ(sent.SerializeAsString(), message.SerializeAsString());
  }
};

TEST_F(APackedSummary, HasTheDocumentedBytes) {
  pb::Exchange message = usual_but(R"(after: "\x1c" saw_full: true objections: 2)");
  pack(message);
  EXPECT_EQ(absl::BytesToHexString(message.packed().substr(72)),
            "e40102d804e80300001c141e0a190f0100000002000000005802");
}

TEST_F(APackedSummary, ComesBackAsItWasSignedHoweverUnusual) {
  for (const char* fields :
       {"", "route: 4 generations: 2", "route: [4, 5, 6]", "intervals: 8", "intervals: 9", "intervals: 0",
        "after: 'a whole hash'", "blind: true counted_from: 7 lossy: true stood_still: true", "sent {sums: 3}",
        "arrived {protected_by_interval: [0, 2]}", "arrived {packets: [1, 2]}",
        "arrived {packets: [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]}"}) {
    SCOPED_TRACE(fields);
    expect_to_come_back(usual_but(fields));
  }
}

TEST_F(APackedSummary, KeepsTheFieldsOfALaterRelease) {
  pb::Exchange message = usual_but("");
  message.mutable_summary()->mutable_body()->append("\xa0\x06\x01");
  expect_to_come_back(message);
}

TEST_F(APackedSummary, IsRefusedIfItIsCutShort) {
  pb::Exchange whole = usual_but("");
  pack(whole);
  for (size_t size = 1; size < whole.packed().size(); ++size) {
    pb::Exchange cut;
    cut.set_packed(whole.packed().substr(0, size));
    EXPECT_FALSE(unpack(cut)) << size;
  }
}

class AShortAnswer : public testing::Test {
 protected:
  AShortAnswer() { chain_[2].self.certificate.mesh_size = 640; }

  audit::Chain chain_{3};
};

TEST_F(AShortAnswer, IsSmallerThanItsOpeningAndSettlesIt) {
  std::vector<size_t> sizes;
  chain_.on_control = [&](RouterId, RouterId to, pb::Control& message) {
    if (to == RouterId{1} && message.has_exchange()) sizes.push_back(message.exchange().summary().body().size());
    return true;
  };
  chain_.send(limits::kThinPackets, 2);
  chain_.wait(30s);
  ASSERT_EQ(sizes.size(), 2);
  EXPECT_LT(sizes[1], sizes[0] * 2 / 3);
}

// The far end's disk is slow, so the accusation is the near end's own.
TEST_F(AShortAnswer, IsRestoredToWhatWasSignedAndServesAsEvidence) {
  chain_[2].is_disk_slow = true;
  for (uint32_t sent = 0; sent < limits::kThinPackets; ++sent) {
    Buffer frame = chain_.packet();
    chain_.carry(frame, 0, 1);
    frame.back() ^= 1;
    chain_.carry(frame, 2, 2);
  }
  chain_.wait(11s);
  EXPECT_THAT(chain_[0].verdicts(), testing::ElementsAre("accused:a:b:c"));
}

}  // namespace
}  // namespace tallymesh::wire
