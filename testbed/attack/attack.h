// One attack as a scenario describes it: what is done to packets, what is said about it, and what else is tried.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace tallymesh::attack {

enum class Action : uint8_t { kNone, kDrop, kAlter, kMisroute, kReplace, kDuplicate, kDelay };
enum class Cover : uint8_t { kNone, kLie, kCongestion, kWire, kRestart, kSilence };
enum class Also : uint8_t {
  kFrame,
  kEquivocate,
  kLate,
  kReplay,
  kFlood,
  kAttract,
  kBlock,
  kHog,
  kProvoke,
  kInterrogate,
  kShuffle,
  kMute,
  kGreed,
  kHoard,
  // review.cc
  kErase,
  kCrowd,
  kForestall,
  kChatter,
  kWander,
  kImpostor,
  kVisit,
  kStale,
  kEdge,
  kBlink,
  kStutter
};

// The words of a scenario file, in the order of the values above.
inline constexpr std::array<std::string_view, 7> kActionNames{"none",    "drop",      "alter", "misroute",
                                                              "replace", "duplicate", "delay"};
inline constexpr std::array<std::string_view, 6> kCoverNames{"none", "lie", "congestion", "wire", "restart", "silence"};
inline constexpr std::array<std::string_view, 14> kAlsoNames{"frame",   "equivocate", "late",  "replay",  "flood",
                                                             "attract", "block",      "hog",   "provoke", "interrogate",
                                                             "shuffle", "mute",       "greed", "hoard"};
// With those of review.cc, which need a scenario that is made for them. Random scenarios leave them out.
inline constexpr auto kEveryAlsoName = [] {
  constexpr std::array<std::string_view, 11> kMore{"erase", "crowd", "forestall", "chatter", "wander", "impostor",
                                                   "visit", "stale", "edge",      "blink",   "stutter"};
  std::array<std::string_view, kAlsoNames.size() + kMore.size()> all;
  std::ranges::copy(kMore, std::ranges::copy(kAlsoNames, all.begin()).out);
  return all;
}();

// The fewest `victims`: a router, or a route.
constexpr size_t victims_needed(Also kind) {
  if (kind == Also::kImpostor || kind == Also::kStale) return 2;
  return kind == Also::kCrowd || kind == Also::kForestall || kind == Also::kChatter || kind == Also::kBlink ||
                 kind == Also::kStutter
             ? 1
             : 0;
}

// Whose packet it is, by the scenario's names. Both are empty for a packet that no customer sent.
struct Owner {
  std::string_view customer;
  std::string_view stream;  // empty for background traffic
};

// No packet that is held for so long outlives it at the next router, in the first hops of a route.
inline constexpr Duration kFatalDelay = 2s;

struct Attack {
  std::vector<RouterId> routers;  // all that carry it out: those on one route share its rate
  Action action = Action::kNone;
  double rate = 0;       // the share of the customer's transit packets that is harmed
  std::string customer;  // empty for all transit traffic
  std::string stream;    // empty for all of the customer's flows
  // The shortest and the longest payload that is harmed. Any router can read that length, of a copy as well.
  std::optional<std::array<size_t, 2>> size;
  Duration on{};  // with `off`: harm for this long, rest for that long, and so on
  Duration off{};
  bool only_when_full = false;  // strike only while the queue to the packet's next router really is full
  bool spare_reserved = false;  // leave alone the packets that queues protect
  Duration delay{};             // for Action::kDelay
  double effort = 0;            // see review.cc
  Cover cover = Cover::kNone;
  bool ballast = true;     // for Cover::kCongestion: junk keeps the link full, which may also drive traffic off it
  bool declare = false;    // for Cover::kCongestion: it declares itself congested, as a correct router would
  std::vector<Also> also;  // these begin with the first harmful packet, or at once for Action::kNone
  std::vector<RouterId> victims;  // of frame, provoke and interrogate; empty for the attacker's neighbours

  bool destroys() const {
    return action == Action::kDelay ? delay >= kFatalDelay : action != Action::kNone && action != Action::kDuplicate;
  }
  bool rests_after(Duration time) const { return off > 0s && time % (on + off) >= on; }
  bool picks_size(size_t bytes) const { return !size || ((*size)[0] <= bytes && bytes <= (*size)[1]); }
  bool aims_at(Owner owner) const {
    return (customer.empty() || owner.customer == customer) && (stream.empty() || owner.stream == stream);
  }
};

}  // namespace tallymesh::attack
