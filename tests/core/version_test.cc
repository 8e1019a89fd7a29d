// Two builds that count or seal differently could misjudge each other, so they must not link. This pins what two
// routers must read and compute alike to the protocol's version.
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/descriptor.pb.h>

#include <fstream>

#include "control/ledger/branches.h"
#include "core/chain.h"
#include "core/keeper.h"
#include "hostile/two_ends.h"
#include "wire/packed_report.h"

namespace tallymesh::wire {
namespace {

using Recording = std::map<std::string, std::string>;  // by a name without blanks

constexpr std::string_view kAdvice =
    "The wire has changed. If this version has been released, and its routers could misjudge the new ones, raise "
    "wire::kVersion or make the change a feature. Then, or otherwise, record it again with scripts/record-wire.";

std::string file_of_recording() { return fmt::format("tests/data/wire-version-{}.txt", kVersion); }

Recording read_recording() {
  Recording recording;
  std::ifstream file(file_of_recording());
  for (std::string name, value; file >> name >> value;) recording[name] = value;
  return recording;
}

void write_recording(const Recording& recording) {
  std::ofstream file(file_of_recording());
  for (const auto& [name, value] : recording) file << name << ' ' << value << '\n';
}

std::string short_digest(Bytes bytes) {
  return absl::BytesToHexString(std::string(as_text(crypto::sha256(bytes)))).substr(0, 16);
}

Buffer recorded_report(const PairKey& key, bool is_short) {
  Anomalies lost;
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
  const count::Interval first = chain.interval();
  Buffer all;
  for (uint32_t sequence = 0; sequence < 100; ++sequence) {
    Buffer frame;
    RouteHeader::put(frame, chain.whole(), run_id(1, Class::kOrdinary), sequence, header_time(chain.clock.mesh()));
    key.seal(frame, Buffer(size_t{13} * sequence, 7), Sealed::kReal, BootId{5});
    append(all, frame);
    chain.carry(frame, 0, 1);
    frame.back() ^= static_cast<uint8_t>(sequence % 11 == 0);
    if (sequence % 7 != 0) chain.carry(frame, 2, 2);
    chain.wait(3 * audit::Chain::kStep);
  }
  const auto summary = [&](const Route& segment) {
    count::SegmentCounters& segment_counters = chain[number(segment.front())].tallies.segment_counters;
    return segment_counters.summarise(*segment_counters.find_or_admit(segment), {first, first + 2});
  };
  const auto sent = summary(audit::route({0, 1, 2})).sent();
  const auto arrived = summary(audit::route({2, 1, 0})).arrived();
  EXPECT_EQ(sent.by_interval(0) + sent.by_interval(1), 100);
  return {{"stamped-packets", short_digest(all)},
          {"sums-sent", short_digest(as_bytes(sent.SerializeAsString()))},
          {"sums-arrived", short_digest(as_bytes(arrived.SerializeAsString()))}};
}

// All that two new neighbours say, up to their first sealed datagrams.
Recording record_a_handshake() {
  Clock clock(Instant(1h), MeshTime(1'700'000'000s));
  std::array ends{End(clock, {kUpstream}), End(clock, {kDownstream})};
  Buffer greetings;
  Recording recording;
  for (size_t turn = 0; turn < 40 && recording.empty(); ++turn) {
    clock.advance(clock.now() + 10ms);
    End& end = ends[turn % 2];
    end.poll();
    for (const Buffer& datagram : end.sent) {
      if (datagram[0] == static_cast<uint8_t>(DatagramType::kGreeting)) append(greetings, datagram);
      if (datagram[0] == static_cast<uint8_t>(DatagramType::kSealed))
        recording.emplace("sealed-datagram", short_digest(datagram));
    }
    end.deliver_to(ends[1 - turn % 2]);
  }
  EXPECT_FALSE(recording.empty());
  recording["handshake"] = short_digest(greetings);
  return recording;
}

// Of a conviction, an accusation and a verdict without blame.
Recording record_a_seal() {
  verdict::Keeper keeper;
  keeper.ledger.epochs().resume(verdict::kNow);
  for (const uint8_t accuser : {2, 3, 4}) keeper.keep(verdict::accusation(1, accuser));
  keeper.keep(verdict::segment_accusation({5, 6, 7}));
  keeper.keep(verdict::declaration({8, 9}));
  constexpr int kSeconds = 100;
  keeper.run(kSeconds);
  const auto& [epoch, digest] = *keeper.sealed.rbegin();
  return {{"seal", digest},
          {"seal-wait", std::to_string(verdict::kNow + kSeconds - epoch)},
          {"longest-lead", std::to_string(verdict::kLongestLead)},
          {"complaint-life", std::to_string(limits::kComplaintLife)}};
}

// A line for each message, so that a difference names it. Comments have no part in this.
Recording record_the_schema() {
  google::protobuf::FileDescriptorProto file;
  pb::Control::descriptor()->file()->CopyTo(&file);
  Recording recording;
  const auto add = [&](const auto& type) {
    recording["proto/" + type.name()] = short_digest(as_bytes(type.SerializeAsString()));
  };
  std::ranges::for_each(file.message_type(), add);
  std::ranges::for_each(file.enum_type(), add);
  return recording;
}

TEST(TheProtocolsVersion, ChangesWheneverMessagesSumsOrSealsDo) {
  const PairKey key({4}, MeshTime(1'800'000'000s));
  Recording now = record_a_segment(key);
  now["report"] = short_digest(recorded_report(key, false));
  now["short-report"] = short_digest(recorded_report(key, true));
  now.merge(record_a_handshake());
  now.merge(record_a_seal());
  now.merge(record_the_schema());
  if (std::getenv("TALLYMESH_RECORD_WIRE")) write_recording(now);
  EXPECT_THAT(now, testing::ContainerEq(read_recording())) << kAdvice;
}

}  // namespace
}  // namespace tallymesh::wire
