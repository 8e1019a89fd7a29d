#include "wire/notice.h"

namespace tallymesh::wire {
namespace {

constexpr uint8_t kNoticeBit = 0x40;  // without it, the frame would begin as a report does

}  // namespace

std::optional<Notice> Notice::parse(Bytes frame) {
  Reader reader(frame);
  const auto route = RouteView::read(reader, FrameKind::kReport);
  const auto run = reader.get<RunId>();
  const auto position = reader.get<uint8_t>();
  const auto state = reader.get<uint8_t>();
  const auto stranded = reader.get<HeaderTime>();
  if (!is_one(frame) || !route || !reader.ok() || !reader.rest().empty()) return std::nullopt;
  if (position + 1U >= route->size() || state > 1) return std::nullopt;
  return Notice{route->copy(), run, position, state == 1, stranded};
}

Buffer Notice::write() const {
  Buffer frame;
  put_route(frame, FrameKind::kReport, route);
  frame[0] |= kNoticeBit;
  put(frame, run);
  frame.push_back(position);
  frame.push_back(is_silent);
  put(frame, stranded);
  return frame;
}

}  // namespace tallymesh::wire
