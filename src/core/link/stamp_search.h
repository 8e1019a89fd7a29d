// Looks for the packet of a trace among all that a link holds. A router that falls behind holds more and is asked more,
// so each parcel is read once however many traces come. After that, four bytes of each packet say whether to look.
#pragma once

#include "link/parcel.h"
#include "wire/marks.h"
#include "wire/packet.h"

namespace tallymesh::link {

class StampSearch {
 public:
  // For a frame that begins so.
  explicit StampSearch(Bytes prefix) : prefix_(prefix), stamp_(wire::Stamp::parse(prefix)) {}

  void look_at(Bytes frame) {
    is_found_ |= as_text(frame).starts_with(as_text(prefix_));
    ++looks_;
  }

  void look_in(const Parcel& parcel) {
    if (parcel.content != wire::Content::kFrames) return;
    ++looks_;
    if (stamp_ && std::ranges::count(prints_in(parcel), print_of(*stamp_)) == 0) return;
    wire::for_each_frame(parcel.body(), [this](Bytes frame) { look_at(frame); });
  }

  // Nothing if the prefix holds no stamp.
  std::optional<RouterId> ingress() const { return stamp_ ? std::optional(stamp_->route.ingress()) : std::nullopt; }
  bool is_found() const { return is_found_; }
  size_t looks() const { return looks_; }

 private:
  static uint32_t print_of(const wire::Stamp& stamp) {
    return static_cast<uint32_t>(stamp.run) * 0x9e37'79b9U + stamp.sequence;
  }

  // The last parcel of a queue still grows.
  static std::span<const uint32_t> prints_in(const Parcel& parcel) {
    wire::for_each_frame(parcel.body().subspan(parcel.printed_bytes), [&](Bytes frame) {
      if (const auto stamp = wire::Stamp::parse(frame)) parcel.prints.push_back(print_of(*stamp));
    });
    parcel.printed_bytes = static_cast<uint32_t>(parcel.body().size());
    return parcel.prints;
  }

  Bytes prefix_;
  std::optional<wire::Stamp> stamp_;
  bool is_found_ = false;
  size_t looks_ = 0;
};

}  // namespace tallymesh::link
