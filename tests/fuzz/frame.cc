// The kinds of frame: stamped packets, reports with their loss notes, and notices of silence.
#include "fuzz.h"
#include "wire/circuit.h"
#include "wire/notice.h"
#include "wire/packed_report.h"

namespace tallymesh {
namespace {

const wire::PairKey& key() {
  static const wire::PairKey key(crypto::Secret{});
  return key;
}

void walk(const wire::RouteView& route) {
  require(route.size() >= 2 && route.size() <= wire::kMaxRoute, "a route's length is bounded");
  const bool simple = route.is_simple();
  for (const RouterId router : route.copy()) {
    require(!simple || route.position_of(router), "each router of a simple route has a position");
  }
}

void read_packet(const wire::Packet& packet) {
  walk(packet.header.route);
  require(packet.payload.size() + wire::packet_overhead(packet.header.route.size()) == packet.bytes.size(),
          "a packet is its header and its payload");
  Buffer payload;
  key().open(packet, payload, BootId{1});
}

void read_report(const wire::Report& report) {
  walk(report.route);
  for (const auto& range : report.anomalies.missing) {
    require(range.from >= report.first && range.to - report.first <= report.count, "a report names only its own");
  }
  report.is_tagged_by(key());
  report.notes([](RouterId) { return &key(); });
  const Buffer again = wire::Report::write(report.route.copy(), report.run, report.first, report.count,
                                           report.anomalies, key(), report.is_short);
  require(wire::Report::parse(again).value().is_tagged_by(key()), "a report survives being written and read");
}

void read_packed_report(Bytes input) {
  const wire::SmallFrame frame = wire::unpack_report(input, RouterId{1}, RouterId{2});
  const auto report = wire::Report::parse(frame);
  if (!report) return;
  read_report(*report);
  require(wire::unpack_report(wire::pack_report(frame, 0), report->route[1], report->route[0]) == frame,
          "a report that is packed comes back as it was");
}

}  // namespace

void fuzz(Bytes input) {
  if (const auto header = wire::RouteHeader::parse(input)) touch(header->bytes);
  if (const auto packet = wire::Packet::parse(input)) read_packet(*packet);
  if (const auto report = wire::Report::skim(input)) report->trailing_vouch(1);
  if (const auto report = wire::Report::parse(input)) read_report(*report);
  if (wire::is_packed_report(input)) read_packed_report(input);
  if (const auto check = wire::CircuitCheck::parse(input)) {
    Buffer written;
    check->put(written);
    require(std::ranges::equal(written, input.first(written.size())), "a circuit's check has one form");
  }
  if (const auto notice = wire::Notice::parse(input))
    require(std::ranges::equal(notice->write(), input), "a notice has one form");
}

}  // namespace tallymesh
