// Two builds that count differently could accuse a sound segment, so they must not link. This pins what two routers
// must compute alike to the protocol's version. If it fails, raise wire::kVersion and add a row: change no old one.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "core/chain.h"
#include "wire/packed_report.h"

namespace tallymesh::wire {
namespace {

using Recording = std::map<std::string, std::string>;

Recording recorded_for(int version) {
  const std::map<int, Recording> all{{9,
                                      {{"arrived", "6823ad3e32b41847"},
                                       {"packets", "99d43145f8dc33a2"},
                                       {"report", "ddd7333f69090bc3"},
                                       {"sent", "54d0749b6dd8a52c"},
                                       {"short report", "d2c72e974caa0407"}}}};
  return all.contains(version) ? all.at(version) : Recording();
}

std::string short_digest(Bytes bytes) {
  return absl::BytesToHexString(std::string(as_text(crypto::sha256(bytes)))).substr(0, 16);
}

Buffer recorded_report(const PairKey& key, bool is_short) {
  Blemishes lost;
  lost.missing.add(7);
  const Buffer bare = Report::write(audit::route({1, 2, 7, 600}), RunId{9}, 5, 20, lost, key, is_short);
  Buffer noted = bare;
  Report::parse(bare).value().add_note(noted, {2, 80ms, lost.missing, {1, 0.5}}, key);
  if (!is_short) return noted;
  const SmallFrame packed = pack_report(noted, 1);
  return {packed.begin(), packed.end()};
}

// Packets of many sizes cross two intervals. Some are lost, and some altered.
Recording record_a_segment(const PairKey& key) {
  audit::Chain chain(3);
  const tally::Interval first = chain.interval();
  Buffer all;
  for (uint32_t sequence = 0; sequence < 100; ++sequence) {
    Buffer frame;
    Stamp::put(frame, chain.whole(), run_id(1, Class::kOrdinary), sequence, stamp_time(chain.clock.mesh()));
    key.seal(frame, Buffer(size_t{13} * sequence, 7), Sealed::kReal, BootId{5});
    append(all, frame);
    chain.carry(frame, 0, 1);
    frame.back() ^= static_cast<uint8_t>(sequence % 11 == 0);
    if (sequence % 7 != 0) chain.carry(frame, 2, 2);
    chain.wait(3 * audit::Chain::kStep);
  }
  const auto summary = [&](const Route& segment) {
    tally::Census& census = chain[number(segment.front())].auditor.census;
    return census.summarise(*census.find_or_admit(segment), {first, first + 2});
  };
  const auto sent = summary(audit::route({0, 1, 2})).sent();
  const auto arrived = summary(audit::route({2, 1, 0})).arrived();
  EXPECT_EQ(sent.by_interval(0) + sent.by_interval(1), 100);
  return {{"packets", short_digest(all)},
          {"sent", short_digest(as_bytes(sent.SerializeAsString()))},
          {"arrived", short_digest(as_bytes(arrived.SerializeAsString()))}};
}

TEST(TheProtocolsVersion, ChangesWheneverPacketsReportsOrSumsDo) {
  const PairKey key({4}, MeshTime(1'800'000'000s));
  Recording now = record_a_segment(key);
  now["report"] = short_digest(recorded_report(key, false));
  now["short report"] = short_digest(recorded_report(key, true));
  EXPECT_EQ(now, recorded_for(kVersion));
}

}  // namespace
}  // namespace tallymesh::wire
