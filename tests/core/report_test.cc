#include "wire/report.h"

#include <gtest/gtest.h>

namespace tallymesh::wire {
namespace {

const Route kRoute{RouterId{1}, RouterId{2}, RouterId{3}, RouterId{4}};
const PairKey kEgress({4});
const PairKey kSecond({2});
const PairKey kThird({3});

const PairKey* key_of(RouterId router) { return router == RouterId{2} ? &kSecond : &kThird; }

Anomalies missing_every(uint64_t step) {
  Anomalies anomalies;
  for (uint64_t sequence = 1000; sequence < 1800; sequence += step) anomalies.missing.add(sequence);
  return anomalies;
}

TEST(Report, NamesEveryMissingPacketInAtMostABitForEachSent) {
  for (const uint64_t step : {1, 2, 7, 50, 900}) {
    const Buffer frame = Report::write(kRoute, RunId{9}, 1000, 800, missing_every(step), kEgress);
    const Report report = Report::parse(frame).value();
    EXPECT_TRUE(report.is_tagged_by(kEgress));
    EXPECT_EQ(report.anomalies.missing, missing_every(step).missing);
    EXPECT_LE(frame.size(), 40 + 800 / 8);
  }
}

TEST(Report, ARouterCannotWriteANoteInAnothersNameOrMoveOneToAnotherReport) {
  const Buffer first = Report::write(kRoute, RunId{9}, 1000, 800, missing_every(50), kEgress);
  const Report report = Report::parse(first).value();
  Buffer noted = first;
  report.add_note(noted, {2, 80ms, report.anomalies.missing}, kThird);
  report.add_note(noted, {1, 0s, report.anomalies.missing}, kThird);
  const auto notes = Report::parse(noted).value().notes(key_of);
  ASSERT_EQ(notes.size(), 1);
  EXPECT_EQ(notes[0].position, 2);
  EXPECT_EQ(notes[0].carried, 80ms);
  EXPECT_EQ(notes[0].dropped, report.anomalies.missing);

  Buffer other = Report::write(kRoute, RunId{10}, 1000, 800, missing_every(50), kEgress);
  append(other, Bytes(noted).subspan(first.size()));
  EXPECT_TRUE(Report::parse(other).value().notes(key_of).empty());
}

}  // namespace
}  // namespace tallymesh::wire
