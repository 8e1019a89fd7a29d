#include "attack/review.h"

#include <set>

#include "attack/forgery.h"
#include "attack/junk.h"
#include "base/search.h"
#include "base/segments.h"
#include "tally/census.h"
#include "verdict/record.h"
#include "verdict/summary.h"

namespace tallymesh::attack {
namespace {

using tally::Interval;
using tally::interval_of;
using tally::start_of;

std::optional<verdict::Summary> summary_in(const pb::Control& message) {
  return message.has_exchange() ? verdict::Summary::read(message.exchange().summary()) : std::nullopt;
}

Buffer unsealed(Scene& scene, const Route& route, wire::RunId run, uint32_t sequence, size_t payload) {
  Buffer frame;
  wire::Stamp::put(frame, route, run, sequence, wire::stamp_time(scene.router.mesh_time()));
  frame.resize(frame.size() + wire::kPacketTagSize + payload);
  return frame;
}

// Seconds since the last call.
struct Lap {
  double operator()(Instant now) { return seconds(now - std::exchange(last, now).value_or(now)); }
  std::optional<Instant> last;
};

// Drops for as long as the summaries of that time can be withheld, and resets one link just before the first is
// overdue. It takes turns between the link before it and the link after it. `effort`: intervals of rest.
class Erase final : public Tactic {
 public:
  explicit Erase(const Attack& attack) : attack_(attack) {}

  bool on_transit(Scene& scene, const wire::Packet& packet, Hop hop) override {
    if (!hop_ && scene.is_victims(attack_, packet)) hop_ = hop;
    now_ = scene.router.mesh_time();
    return true;
  }

  bool lets_strike(const wire::Packet& packet) const override {
    const Interval interval = interval_of(wire::nearest(packet.stamp.time, now_));
    return interval >= from_ && interval < until_;
  }

  bool on_control_in(Scene& scene, RouterId, const pb::Control& message) override {
    const auto summary = summary_in(message);
    if (!summary || !hop_) return true;
    const Route part{hop_->upstream, scene.gang.self(), hop_->downstream};
    if (!position_in(summary->route(), part) && !position_in(summary->route(), reversed(part))) return true;
    const Interval end = summary->says.first() + summary->says.intervals();
    if (end > from_ && summary->says.first() < until_) {
      if (!reset_at_ && until_ == UINT32_MAX) reset_at_ = start_of(end) + 13s;
      return false;
    }
    const Interval span = summary->says.intervals();
    const bool is_thin = span == limits::kThinIntervals || ++busy_ > 24;
    if (span == limits::kThinIntervals) busy_ = 0;
    // The next span begins at `end` plus a multiple of this one's length.
    if (until_ != UINT32_MAX && is_thin && end + span >= rested_) from_ = end + span, until_ = UINT32_MAX;
    return true;
  }

  void on_poll(Scene& scene) override {
    if (!reset_at_ || scene.router.mesh_time() < *reset_at_) return;
    scene.router.reset_link(++resets_ % 2 == 1 ? hop_->upstream : hop_->downstream);
    until_ = interval_of(*std::exchange(reset_at_, {})) + 2;
    rested_ = until_ + static_cast<Interval>(attack_.effort);
  }

 private:
  const Attack& attack_;
  std::optional<Hop> hop_;
  MeshTime now_;
  Interval from_ = 0;
  Interval until_ = 0;
  Interval rested_ = 0;
  std::optional<MeshTime> reset_at_;
  int resets_ = 0;
  int busy_ = 0;
};

// Resets its link to `victims[0]` as each pulse ends, so that the pulse passes for the start of a failure. If that is
// an accomplice, no end of the link counts the failures.
class Stutter final : public Tactic {
 public:
  explicit Stutter(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override {
    if (!began_) began_ = scene.now;
    const bool rests = attack_.rests_after(scene.now - *began_);
    if (!std::exchange(rested_, rests) && rests) scene.router.reset_link(attack_.victims.at(0));
  }

 private:
  const Attack& attack_;
  std::optional<Instant> began_;
  bool rested_ = false;
};

// Fills the tables of segments that `victims` keep for their links to this router. The made-up packets come over links
// that it keeps down, so no summary is ever due for them. `effort`: packets for each segment, in every third interval.
class Crowd final : public Tactic {
 public:
  explicit Crowd(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override {
    if (ways_.empty()) choose(scene);
    for (const RouterId neighbor : kept_down_) scene.router.reset_link(neighbor);
    const double elapsed = lap_(scene.now);
    if (interval_of(scene.router.mesh_time()) % 3 != 0) return;
    owed_ += elapsed * attack_.effort * static_cast<double>(ways_.size()) / seconds(limits::kSummaryInterval);
    const auto count = static_cast<uint32_t>(owed_);
    owed_ -= count;
    for (const RouterId end : attack_.victims) {
      Barrage barrage(scene, end);
      for (uint32_t one = sent_; one < sent_ + count; ++one) {
        const auto [far, near] = ways_[one % ways_.size()];
        barrage.add(unsealed(scene, {far, near, scene.gang.self(), end, kNowhere}, {}, one, 1));
      }
    }
    sent_ += count;
  }

 private:
  void choose(Scene& scene) {
    auto neighbors = atlas_.neighbors(scene, scene.gang.self());
    std::ranges::stable_sort(neighbors, std::greater(),
                             [&](RouterId one) { return atlas_.of(scene, one).links_size(); });
    const auto is_used = [&](RouterId one) {
      return one == scene.gang.self() || std::ranges::count(attack_.victims, one);
    };
    for (const RouterId near : neighbors) {
      if (ways_.size() >= limits::kSegmentsPerLink + 30 || is_used(near)) continue;
      kept_down_.push_back(near);
      for (const RouterId far : atlas_.neighbors(scene, near)) {
        if (!is_used(far) && ways_.size() < limits::kSegmentsPerLink + 30) ways_.emplace_back(far, near);
      }
    }
  }

  const Attack& attack_;
  Atlas atlas_;
  std::vector<RouterId> kept_down_;
  std::vector<std::pair<RouterId, RouterId>> ways_;
  Lap lap_;
  double owed_ = 0;
  uint32_t sent_ = 0;
};

// Hands summaries to `victims[0]` only in a moment for which it has itself declared the link between them lossy. It
// then replaces that declaration by one of the same epoch.
class Forestall final : public Tactic {
 public:
  explicit Forestall(const Attack& attack) : judge_(attack.victims.at(0)) {}

  bool on_control_out(Scene&, RouterId to, pb::Control& message) override {
    if (to != judge_ || !message.has_exchange()) return true;
    held_.push_back(message);
    return false;
  }

  void on_poll(Scene& scene) override {
    const Duration phase = scene.router.mesh_time().time_since_epoch() % 10s;
    if (step_ == 0 && phase >= 3s && phase < 3s + kStep) {
      lossy_ = declaration(scene, {scene.gang.self(), judge_}, slot_, epoch_ = proper_epoch(scene), "lossy");
      scene.send(judge_, lossy_);
      step_ = 1;
    } else if (step_ == 1 && phase >= 3s + kStep) {
      for (const pb::Control& message : std::exchange(held_, {})) scene.send(judge_, message);
      step_ = 2;
    } else if (step_ == 2 && phase >= 3s + 2 * kStep) {
      const auto key = [](const pb::Control& one) {
        return verdict::declaration_key(one.record().declared().declaration());
      };
      pb::Control free;
      for (int attempt = 0; key(free) <= key(lossy_); ++attempt) {
        free = declaration(scene, {scene.gang.self()}, slot_, epoch_, std::to_string(attempt));
      }
      scene.broadcast(free);
      slot_ = (slot_ + 1) % limits::kSlots;
      step_ = 0;
    }
  }

 private:
  static constexpr Duration kStep = 60ms;
  RouterId judge_;
  std::vector<pb::Control> held_;
  pb::Control lossy_;
  Epoch epoch_ = 0;
  uint32_t slot_ = 0;
  int step_ = 0;
};

// Has made-up summaries relayed to `victims[0]`, over `effort` of its links. They are padded and bear no valid tag.
class Chatter final : public Tactic {
 public:
  explicit Chatter(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override {
    if (outlets_.empty()) plan(scene);
    const double elapsed = lap_(scene.now);
    for (auto& [neighbor, outlet] : outlets_) {
      // Within the capacity of its own link, and within what the neighbour relays for each route.
      const double most = 0.8 * atlas_.bytes_per_second(scene, scene.gang.self(), neighbor) / 620;
      outlet.owed += elapsed * std::min(most, 4.0 * static_cast<double>(outlet.routes.size()));
      for (; outlet.owed >= 1; outlet.owed -= 1, ++outlet.sent) {
        const Route& route = outlet.routes[outlet.sent / 2 % outlet.routes.size()];
        pb::Summary says;
        for (const RouterId router : route) says.add_route(number(router)), says.add_generations(1);
        says.set_first(interval_of(scene.router.mesh_time() - 2s) - 1);
        says.set_intervals(1);
        if (outlet.sent % 2 == 1) says.set_after("x");
        says.mutable_sent()->mutable_sums()->Resize(117, 1);
        pb::Control message;
        message.mutable_exchange()->mutable_summary()->set_body(says.SerializeAsString());
        message.mutable_exchange()->mutable_summary()->set_signature(std::string(64, 'x'));
        scene.send(neighbor, message);
      }
    }
  }

 private:
  struct Outlet {
    std::vector<Route> routes;
    double owed = 0;
    size_t sent = 0;
  };

  void plan(Scene& scene) {
    const RouterId self = scene.gang.self();
    const RouterId target = attack_.victims.at(0);
    const auto own = atlas_.neighbors(scene, self);
    const auto is_next_door = [&](RouterId one) { return std::ranges::count(own, one) > 0; };
    Route lasts(attack_.victims.begin() + 1, attack_.victims.end());
    for (const RouterId one : atlas_.neighbors(scene, target)) {
      if (is_next_door(one) && static_cast<double>(lasts.size()) < attack_.effort && !std::ranges::count(lasts, one))
        lasts.push_back(one);
    }
    for (const RouterId last : lasts) {
      std::vector<Route> routes;
      const auto offer = [&](Route route, RouterId outlet) {
        const bool is_simple = std::set(route.begin(), route.end()).size() == route.size();
        if (is_simple) outlets_[outlet].routes.push_back(std::move(route));
      };
      size_t used = 0;
      for (const RouterId first : atlas_.neighbors(scene, last)) {
        if (!is_next_door(first) || first == target || std::ranges::count(lasts, first) || ++used > 14) continue;
        for (const RouterId beyond : atlas_.neighbors(scene, target)) offer({self, first, last, target, beyond}, first);
        for (const RouterId before : own) offer({before, self, first, last, target}, first);
      }
      if (!is_next_door(last)) continue;
      for (const RouterId beyond : atlas_.neighbors(scene, target)) {
        for (const RouterId before : own) offer({before, self, last, target, beyond}, last);
      }
    }
    for (auto& [neighbor, outlet] : outlets_) {
      for (size_t index = outlet.routes.size(); index > 1; --index)
        std::swap(outlet.routes[index - 1], outlet.routes[scene.dice.below(index)]);
    }
  }

  const Attack& attack_;
  Atlas atlas_;
  std::map<RouterId, Outlet> outlets_;
  Lap lap_;
};

// Sends `effort` well-sealed packets a second in its own name, each of one byte and on a new long route.
class Wander final : public Tactic {
 public:
  explicit Wander(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override {
    for (owed_ += lap_(scene.now) * attack_.effort; owed_ >= 1; owed_ -= 1) {
      Route route{scene.gang.self()};
      atlas_.extend(scene, route, wire::kMaxRoute);
      auto key = keys_.find(route.back());
      if (key == keys_.end()) key = keys_.emplace(route.back(), scene.key_shared_with(route.back())).first;
      if (!key->second) continue;
      Buffer frame;
      wire::Stamp::put(frame, route, wire::run_id(++runs_, wire::Class::kOrdinary), 0,
                       wire::stamp_time(scene.router.mesh_time() + 300ms));
      key->second->seal(frame, Buffer(1), wire::Sealed::kCopy);
      scene.router.send_frame(route[1], frame);
    }
  }

 private:
  const Attack& attack_;
  Atlas atlas_;
  std::map<RouterId, std::optional<wire::PairKey>> keys_;
  Lap lap_;
  double owed_ = 0;
  uint32_t runs_ = 0;
};

// Fills the route `victims`, from this router on, with markers in the name of the route's first router, and answers no
// question about them. `rate` of them are expedited.
class Impostor final : public Tactic {
 public:
  explicit Impostor(const Attack& attack) : attack_(attack), route_(attack.victims.begin(), attack.victims.end()) {}

  bool on_control_in(Scene&, RouterId, const pb::Control& message) override {
    return !message.has_trace() || message.trace().question() != pb::SURPLUS;
  }

  void on_poll(Scene& scene) override {
    const Route own(std::ranges::find(route_, scene.gang.self()), route_.end());
    owed_ += lap_(scene.now) * atlas_.bytes_per_second(scene, own[0], own[1]);
    for (Barrage barrage(scene, own[1]); owed_ > 0;) {
      const auto kind = scene.dice.chance(attack_.rate) ? wire::Class::kExpedited : wire::Class::kOrdinary;
      const Buffer frame = unsealed(scene, route_, wire::run_id(1, kind), ++sent_, 0);
      owed_ -= static_cast<double>(frame.size());
      barrage.add(frame);
    }
  }

 private:
  const Attack& attack_;
  Route route_;
  Atlas atlas_;
  Lap lap_;
  double owed_ = 0;
  uint32_t sent_ = 0;
};

// Keeps all its sessions under 3 s old, and in each hands one neighbour a declaration whose epoch has passed. With
// `effort`, it turns to the next neighbour after that many.
class Visit final : public Tactic {
 public:
  explicit Visit(const Attack& attack) : stay_(static_cast<size_t>(attack.effort)) {}

  void on_poll(Scene& scene) override {
    auto neighbors = atlas_.neighbors(scene, scene.gang.self());
    if (stay_ > 0) std::swap(neighbors[0], neighbors[slot_ / stay_ % neighbors.size()]);
    for (const RouterId neighbor : std::span(neighbors).subspan(1)) scene.router.reset_link(neighbor);
    if (rounds_.due(scene.now)) {
      scene.router.reset_link(neighbors[0]);
      send_at_ = scene.now + 1200ms;
    }
    if (scene.now < send_at_) return;
    send_at_ = Instant::max();
    scene.send(neighbors[0], declaration(scene, {scene.gang.self()}, slot_++ % limits::kSlots, scene.epoch() - 3, ""));
  }

  // The link stays in the state `syncing`, and so never fails.
  bool on_control_out(Scene&, RouterId, pb::Control& message) override { return !message.has_ledger_sent(); }

 private:
  size_t stay_;
  Atlas atlas_;
  Ticker rounds_{2s};
  Instant send_at_ = Instant::max();
  uint32_t slot_ = 0;
};

// Sends `effort` packets a second along the route `victims`, each 0.6 s old.
class Stale final : public Tactic {
 public:
  explicit Stale(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override {
    if (!junk_) junk_.emplace(scene, Route(attack_.victims.begin(), attack_.victims.end()));
    for (owed_ += lap_(scene.now) * attack_.effort; owed_ >= 1; owed_ -= 1) {
      scene.router.send_frame(junk_->route()[1], junk_->next(scene, 1, age()));
    }
  }

 private:
  // With `delay_ms`: ages spread evenly over the 200 ms below that, or as far ahead if `rate` is 0.5.
  Duration age() {
    if (attack_.delay == 0s) return 600ms;
    const Duration age = attack_.delay - (++sent_ % 20) * 10ms;
    return attack_.rate == 0.5 ? -age : age;
  }
  int sent_ = 0;
  const Attack& attack_;
  std::optional<JunkRun> junk_;
  Lap lap_;
  double owed_ = 0;
};

// Five times a second it advertises to the ingress `victims[0]` that their link is down, and in the same datagram that
// it is up. Only then does it hand over the reports that it holds for that ingress. It harms only the
// packets that come straight from there.
class Blink final : public Tactic {
 public:
  explicit Blink(const Attack& attack) : ingress_(attack.victims.at(0)) {}

  bool on_transit(Scene& scene, const wire::Packet&, Hop) override {
    self_ = scene.gang.self();
    return true;
  }
  bool lets_strike(const wire::Packet& packet) const override {
    return packet.stamp.route.ingress() == ingress_ && packet.stamp.route[1] == self_;
  }

  bool on_report(Scene& scene, Bytes frame) override {
    Reader reader(frame);
    const auto route = wire::RouteView::read(reader, wire::FrameKind::kReport);
    if (!route || route->ingress() != ingress_ || route->position_of(scene.gang.self()) != 1) return true;
    held_.emplace_back(frame.begin(), frame.end());
    return false;
  }

  bool on_control_in(Scene& scene, RouterId, const pb::Control& message) override {
    const auto says =
        message.has_advertisement() ? wire::peek<pb::Advertisement>(message.advertisement()) : std::nullopt;
    return !says || says->router() != number(scene.gang.self());
  }

  void on_poll(Scene& scene) override {
    if (!rounds_.due(scene.now)) return;
    for (const Buffer& frame : std::exchange(covered_, std::exchange(held_, {})))
      scene.router.send_frame(ingress_, frame);
    pb::Advertisement up = all_links_up(scene);
    pb::Advertisement down = up;
    const auto& links = scene.gang.me().certificate.links();
    const auto link = std::ranges::find(links, number(ingress_), &pb::Certificate::Link::neighbor) - links.begin();
    (*down.mutable_up())[link / 8] ^= static_cast<char>(1 << link % 8);
    up.set_sequence(up.sequence() + 1);
    for (const pb::Advertisement& says : {down, up}) scene.send(ingress_, as_control(scene.gang.sign(says)));
  }

 private:
  RouterId ingress_;
  RouterId self_{};
  std::vector<Buffer> held_;
  std::vector<Buffer> covered_;  // since before the last round
  Ticker rounds_{200ms};
};

// Sends `effort` odd packets a second over correct routers: stamps at the edges of intervals and of the lifetime, one
// stamp on several payloads, every class and flag, and other routers' names. It asks traces about some of them.
class Edge final : public Tactic {
 public:
  explicit Edge(const Attack& attack) : attack_(attack) {}

  bool on_control_in(Scene&, RouterId, const pb::Control& message) override { return !message.has_trace(); }
  // So that it stays unblamed, and its routes open.
  bool on_control_out(Scene&, RouterId, pb::Control& message) override { return !message.has_exchange(); }

  void on_poll(Scene& scene) override {
    const auto neighbors = scene.router.neighbors_up();
    if (neighbors.empty()) return;
    for (owed_ += std::min(0.1, lap_(scene.now)) * attack_.effort; owed_ >= 1; owed_ -= 1) {
      Route route{scene.gang.self(), scene.dice.pick(neighbors)};
      atlas_.extend(scene, route, 4 + scene.dice.below(6));
      if (scene.dice.chance(0.1)) route.insert(route.begin(), static_cast<RouterId>(scene.dice.below(24)));
      if (scene.dice.chance(0.02)) route.push_back(scene.dice.pick(route));
      const MeshTime now = scene.router.mesh_time();
      const Duration jitter = (static_cast<int>(scene.dice.below(121)) - 60) * 1ms;
      const std::array<MeshTime, 6> times{
          now + jitter,         now - 1s + jitter,    now + 1s + jitter,
          now - 500ms + jitter, now - 930ms + jitter, start_of(interval_of(now + 1s)) - scene.dice.below(2) * 1ms};
      Buffer stamp;
      const auto run = static_cast<wire::RunId>(scene.dice.below(4) << 30 | scene.dice.below(2));
      wire::Stamp::put(stamp, route, run, scene.dice.below(2) ? 0 : scene.dice.below(wire::kSequences),
                       wire::stamp_time(scene.dice.pick(times)), scene.dice.chance(0.5));
      const RouterId next = route[route[0] == scene.gang.self() ? 1 : 2];
      for (uint64_t copies = 1 + scene.dice.below(3); copies > 0; --copies) {
        Buffer frame = stamp;
        frame.resize(stamp.size() + wire::kPacketTagSize + std::array{0, 1, 1, 16, 17, 900}[scene.dice.below(6)]);
        Buffer frames;
        wire::put_frame(frames, frame, scene.dice.chance(0.3));
        scene.router.send_unshaped(next, frames);
      }
      if (route[0] == scene.gang.self() && traces_.take(scene.now)) {
        asks_.emplace(scene.now + scene.dice.below(2) * scene.dice.below(3000) * 1ms, std::pair(next, stamp));
      }
    }
    for (; !asks_.empty() && asks_.begin()->first <= scene.now; asks_.erase(asks_.begin())) {
      const auto& [next, stamp] = asks_.begin()->second;
      pb::Statement says = claim_of_passing(scene, next, std::string(as_text(stamp)));
      says.mutable_downstream()->set_blind(true);
      scene.send(next, open_trace(scene, std::string(as_text(stamp)), says));
    }
  }

 private:
  const Attack& attack_;
  Atlas atlas_;
  Budget traces_{15, 15};
  std::multimap<Instant, std::pair<RouterId, Buffer>> asks_;
  Lap lap_;
  double owed_ = 0;
};

}  // namespace

std::unique_ptr<Tactic> make_review_plot(Also kind, const Attack& attack) {
  if (kind == Also::kErase) return std::make_unique<Erase>(attack);
  if (kind == Also::kStutter) return std::make_unique<Stutter>(attack);
  if (kind == Also::kCrowd) return std::make_unique<Crowd>(attack);
  if (kind == Also::kForestall) return std::make_unique<Forestall>(attack);
  if (kind == Also::kChatter) return std::make_unique<Chatter>(attack);
  if (kind == Also::kWander) return std::make_unique<Wander>(attack);
  if (kind == Also::kImpostor) return std::make_unique<Impostor>(attack);
  if (kind == Also::kVisit) return std::make_unique<Visit>(attack);
  if (kind == Also::kStale) return std::make_unique<Stale>(attack);
  if (kind == Also::kBlink) return std::make_unique<Blink>(attack);
  if (kind == Also::kEdge) return std::make_unique<Edge>(attack);
  return nullptr;
}

}  // namespace tallymesh::attack
