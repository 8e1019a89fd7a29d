// One attack as a scenario describes it: what is done to packets, what is said about it, and what else is tried.
#pragma once

#include <array>
#include <optional>
#include <span>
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
  // From here on each is aimed, with `victims` or `effort`, and begins at once.
  kErase,
  kStutter,
  kCrowd,
  kWander,
  kForestall,
  kVisit,
  kChatter,
  kImpostor,
  kStale,
  kEdge,
  kBlink
};

constexpr bool is_aimed(Also kind) { return kind >= Also::kErase; }

// The words of a scenario file, in the order of the values above.
inline constexpr std::array<std::string_view, 7> kActionNames{"none",    "drop",      "alter", "misroute",
                                                              "replace", "duplicate", "delay"};
inline constexpr std::array<std::string_view, 6> kCoverNames{"none", "lie", "congestion", "wire", "restart", "silence"};
inline constexpr std::array<std::string_view, 25> kAlsoNames{
    "frame",       "equivocate", "late",    "replay",   "flood", "attract", "block",   "hog",   "provoke",
    "interrogate", "shuffle",    "mute",    "greed",    "hoard", "erase",   "stutter", "crowd", "wander",
    "forestall",   "visit",      "chatter", "impostor", "stale", "edge",    "blink"};
inline constexpr auto kUnaimedAlsoNames = std::span(kAlsoNames).first<static_cast<size_t>(Also::kErase)>();

// The fewest `victims`: a route, a router, or none.
constexpr size_t victims_needed(Also kind) {
  using enum Also;
  if (kind == kImpostor || kind == kStale) return 2;
  return kind == kStutter || kind == kCrowd || kind == kForestall || kind == kChatter || kind == kBlink ? 1 : 0;
}

// Whose packet it is, by the scenario's names. Both are empty for a packet that no customer sent.
struct Owner {
  std::string_view customer;
  std::string_view stream;  // empty for background traffic
};

// A packet that is held for so long has expired, or on a long route counts as lost.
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
  bool only_when_full = false;     // strike only while the queue to the packet's next router really is full
  bool spare_reserved = false;     // leave alone the packets that queues protect
  bool from_first_packet = false;  // the first strike does not wait for the rate's chance
  Duration delay{};                // for Action::kDelay and Also::kStale
  double effort = 0;               // each aimed `also` says what it means there
  Cover cover = Cover::kNone;
  bool ballast = true;     // for Cover::kCongestion: junk keeps the link full, which may also drive traffic off it
  bool declare = false;    // for Cover::kCongestion and kSilence: it declares itself congested
  std::vector<Also> also;  // unless aimed, these begin with the first harmful packet, if there is to be one
  std::vector<RouterId> victims;  // of an `also`; for frame, provoke and interrogate, empty means the neighbours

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
