#include "wire/packed_report.h"

namespace tallymesh::wire {
namespace {

constexpr int kLeastIdWidth = 10;
constexpr int kIdWidthBits = 2;
static_assert(Report::kLongestShort == 16);

}  // namespace

SmallFrame pack_report(Bytes frame, size_t receiver) {
  Reader reader(frame.subspan(1));
  const RouteView route = RouteView::read(reader, FrameKind::kReport).value();
  int width = kLeastIdWidth;
  for (size_t place = 0; place < route.size(); ++place) {
    while (number(route[place]) >> width != 0) width += 2;
  }
  SmallFrame packed{0, static_cast<uint8_t>(route.size() - 1 + Report::kLongestShort * receiver)};
  uint32_t bits = (width - kLeastIdWidth) / 2;
  int held = kIdWidthBits;
  for (size_t place = 0; place < route.size(); ++place) {
    if (place == receiver || place == receiver + 1) continue;
    bits |= uint32_t{number(route[place])} << held;
    for (held += width; held >= 8; held -= 8, bits >>= 8) packed.push_back(static_cast<uint8_t>(bits));
  }
  if (held > 0) packed.push_back(static_cast<uint8_t>(bits));
  packed.insert(packed.end(), reader.rest().begin(), reader.rest().end());
  return packed;
}

SmallFrame unpack_report(Bytes packed, RouterId sender, RouterId receiver) {
  Reader reader(packed);
  reader.take(1);
  const auto shape = reader.get<uint8_t>();
  const size_t routers = shape % Report::kLongestShort + 1;
  const size_t position = shape / Report::kLongestShort;
  uint32_t bits = reader.get<uint8_t>();
  const int width = kLeastIdWidth + 2 * static_cast<int>(bits % (1 << kIdWidthBits));
  bits >>= kIdWidthBits;
  int held = 8 - kIdWidthBits;
  const auto next_id = [&] {
    for (; held < width; held += 8) bits |= uint32_t{reader.get<uint8_t>()} << held;
    held -= width;
    return std::exchange(bits, bits >> width) % (1U << width);
  };
  SmallFrame frame{Report::kShort, static_cast<uint8_t>(routers)};
  for (size_t place = 0; place < routers; ++place) {
    const uint32_t id = place == position ? number(receiver) : place == position + 1 ? number(sender) : next_id();
    frame.push_back(static_cast<uint8_t>(id));
    frame.push_back(static_cast<uint8_t>(id >> 8));
  }
  if (!reader.ok() || position + 1 >= routers) return {};
  frame.insert(frame.end(), reader.rest().begin(), reader.rest().end());
  return frame;
}

}  // namespace tallymesh::wire
