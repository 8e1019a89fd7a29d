#include "wire/report.h"

namespace tallymesh::wire {
namespace {

void put_ranges(Buffer& out, const Ranges& ranges, uint64_t from) {
  put_varint(out, ranges.size());
  for (const auto& range : ranges) {
    put_varint(out, range.from - from);
    put_varint(out, range.to - range.from);
    from = range.to;
  }
}

bool read_ranges(Reader& reader, Ranges& ranges, uint64_t from, uint64_t count) {
  const uint64_t limit = from + count;
  for (uint32_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    const uint64_t start = from + reader.varint();
    from = start + reader.varint();
    if (from > limit) return false;
    ranges.add(start, from);
  }
  return reader.ok();
}

}  // namespace

std::optional<Report> Report::parse(Bytes frame) {
  Reader reader(frame);
  const auto route = RouteView::read(reader, FrameKind::kReport);
  if (!route) return std::nullopt;
  Report report;
  report.route = *route;
  report.run = reader.get<RunId>();
  report.first = reader.varint();
  report.count = reader.varint();
  if (reader.get<uint8_t>() != 0) {
    Blemishes& blemishes = report.blemishes;
    blemishes.since = reader.get<StampTime>();
    blemishes.stray = reader.varint();
    for (Ranges* ranges : {&blemishes.missing, &blemishes.forged, &blemishes.doubled}) {
      if (!read_ranges(reader, *ranges, report.first, report.count)) return std::nullopt;
    }
  }
  report.tagged_ = frame.first(frame.size() - reader.rest().size());
  report.tag_ = reader.get<uint64_t>();
  report.notes_ = reader.rest();
  return reader.ok() ? std::optional(std::move(report)) : std::nullopt;
}

Buffer Report::write(const Route& route, RunId run, uint32_t first, uint32_t count, const Blemishes& blemishes,
                     const PairKey& key) {
  Buffer frame;
  frame.reserve(64);
  put_route(frame, FrameKind::kReport, route);
  put(frame, run);
  put_varint(frame, first);
  put_varint(frame, count);
  frame.push_back(!blemishes.empty());
  if (!blemishes.empty()) {
    put(frame, blemishes.since);
    put_varint(frame, blemishes.stray);
    for (const Ranges* ranges : {&blemishes.missing, &blemishes.forged, &blemishes.doubled}) {
      put_ranges(frame, *ranges, first);
    }
  }
  put(frame, key.tag(frame));
  return frame;
}

void Report::add_note(Buffer& frame, const Note& note, const PairKey& key) const {
  const size_t start = frame.size();
  frame.push_back(note.position);
  frame.push_back(note.saw_full);
  put_ranges(frame, note.dropped, first);
  put(frame, note_tag(Bytes(frame).subspan(start), key));
}

std::optional<Report::WrittenNote> Report::read_note(Reader& reader) const {
  const Bytes start = reader.rest();
  Note note{reader.get<uint8_t>(), reader.get<uint8_t>() != 0};
  if (note.position >= route.size() || !read_ranges(reader, note.dropped, first, count)) return std::nullopt;
  const Bytes bytes = start.first(start.size() - reader.rest().size());
  const auto tag = reader.get<uint64_t>();
  return reader.ok() ? std::optional(WrittenNote{std::move(note), bytes, tag}) : std::nullopt;
}

// Begins with a byte that no report does, and binds the note to one report.
uint64_t Report::note_tag(Bytes note, const PairKey& key) const {
  Buffer input = {0};
  append(input, tagged_);
  append(input, note);
  return key.tag(input);
}

}  // namespace tallymesh::wire
