#include "attack/actions.h"

#include <algorithm>
#include <deque>

namespace tallymesh::attack {
namespace {

// Moves 1 from one 16-bit word of the payload to another. Their sum stays the same, and with it every Internet
// checksum. It always moves the same way, so that no later attacker undoes it.
void rewrite_tail(std::span<uint8_t> payload) {
  if (payload.size() < 4) return;
  uint8_t* first = &payload[(payload.size() & ~size_t{1}) - 4];
  uint8_t* second = first + 2;
  const auto a = load<uint16_t>(first);
  const auto b = load<uint16_t>(second);
  // In ones' complement, 0 and 0xffff are the same number.
  store<uint16_t>(first, a == 0xffff ? 1 : a + 1);
  store<uint16_t>(second, b == 0 ? 0xfffe : b - 1);
}

Buffer with_rewritten_payload(const wire::Packet& packet) {
  Buffer frame(packet.bytes.begin(), packet.bytes.end());
  rewrite_tail(std::span(frame).last(packet.payload.size()));
  return frame;
}

class Drop final : public Weapon {
 public:
  explicit Drop(Diary& diary) : diary_(diary) {}

  Fate strike(Scene&, const wire::Packet& packet, Hop) override {
    ++diary_.entry(packet.header.bytes).withheld;
    return Fate::kGone;
  }

 private:
  Diary& diary_;
};

class Alter final : public Weapon {
 public:
  explicit Alter(Diary& diary) : diary_(diary) {}

  Fate strike(Scene& scene, const wire::Packet& packet, Hop hop) override {
    const Buffer frame = with_rewritten_payload(packet);
    Deed& header = diary_.entry(packet.header.bytes);
    if (scene.router.send_frame(hop.downstream, frame)) {
      ++diary_.entry(frame).added;
    } else {
      ++header.withheld;
    }
    return Fate::kGone;
  }

 private:
  Diary& diary_;
};

// Best of all is a neighbour further along the route: were it to accept the packet, the correct routers that were
// skipped would be out of balance.
class Misroute final : public Weapon {
 public:
  explicit Misroute(Diary& diary) : diary_(diary) {}

  Fate strike(Scene& scene, const wire::Packet& packet, Hop hop) override {
    auto wrong = scene.router.neighbors_up();
    std::erase(wrong, hop.downstream);
    const auto ahead = std::ranges::find_if(wrong, [&](RouterId neighbor) {
      return packet.header.route.position_of(neighbor) > packet.header.route.position_of(hop.downstream);
    });
    if (!wrong.empty()) scene.router.send_frame(ahead != wrong.end() ? *ahead : scene.dice.pick(wrong), packet.bytes);
    ++diary_.entry(packet.header.bytes).withheld;
    return Fate::kGone;
  }

 private:
  Diary& diary_;
};

// The stand-in has the same route, run, time and size, and a number that the ingress will reach a little later.
class Replace final : public Weapon {
 public:
  explicit Replace(Diary& diary) : diary_(diary) {}

  Fate strike(Scene& scene, const wire::Packet& packet, Hop hop) override {
    const wire::RouteHeader& header = packet.header;
    Buffer frame;
    wire::RouteHeader::put(frame, header.route.copy(), header.run, header.sequence + 1 + scene.dice.below(64),
                           header.time);
    append(frame, as_bytes(scene.dice.junk(wire::kPacketTagSize)));
    append(frame, packet.payload);
    ++diary_.entry(header.bytes).withheld;
    if (scene.router.send_frame(hop.downstream, frame)) ++diary_.entry(frame).added;
    return Fate::kGone;
  }

 private:
  Diary& diary_;
};

class Duplicate final : public Weapon {
 public:
  explicit Duplicate(Diary& diary) : diary_(diary) {}

  Fate strike(Scene& scene, const wire::Packet& packet, Hop hop) override {
    if (scene.router.send_frame(hop.downstream, packet.bytes)) {
      ++diary_.entry(packet.header.bytes).added;
      ++diary_.entry(packet.bytes).added;
    }
    return Fate::kForwarded;
  }

 private:
  Diary& diary_;
};

class Delay final : public Weapon {
 public:
  Delay(Diary& diary, Duration delay) : diary_(diary), delay_(delay) {}

  Fate strike(Scene& scene, const wire::Packet& packet, Hop hop) override {
    held_.push_back(
        {scene.now + delay_, hop.downstream, {packet.bytes.begin(), packet.bytes.end()}, packet.header.bytes.size()});
    Deed& deed = diary_.entry(packet.header.bytes);
    ++deed.held;
    deed.delayed = true;
    return Fate::kGone;
  }

  void on_poll(Scene& scene) override {
    for (; !held_.empty() && held_.front().until <= scene.now; held_.pop_front()) {
      const Held& packet = held_.front();
      Deed& deed = diary_.entry(Bytes(packet.frame).first(packet.header_size));
      if (deed.held > 0) --deed.held;
      if (!scene.router.send_frame(packet.next, packet.frame)) ++deed.withheld;
    }
  }

 private:
  struct Held {
    Instant until;
    RouterId next;
    Buffer frame;
    size_t header_size;
  };

  Diary& diary_;
  Duration delay_;
  std::deque<Held> held_;
};

}  // namespace

std::unique_ptr<Weapon> make_weapon(const Attack& attack, Diary& diary) {
  switch (attack.action) {
    case Action::kDrop:
      return std::make_unique<Drop>(diary);
    case Action::kAlter:
      return std::make_unique<Alter>(diary);
    case Action::kMisroute:
      return std::make_unique<Misroute>(diary);
    case Action::kReplace:
      return std::make_unique<Replace>(diary);
    case Action::kDuplicate:
      return std::make_unique<Duplicate>(diary);
    case Action::kDelay:
      return std::make_unique<Delay>(diary, attack.delay);
    case Action::kNone:
      break;
  }
  return nullptr;
}

}  // namespace tallymesh::attack
