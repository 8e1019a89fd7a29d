#include "attack/covers.h"

#include <set>

#include "attack/junk.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

// Just under what a link may add to a packet's age. A delay is spread over the links on both sides of the attacker.
constexpr Duration kPlausibleCrossing = limits::kLongestCrossing - 10ms;

// Confirms the asker's figure, and claims to have passed on just what came. The contradiction moves on along the
// trace, to the first correct router beyond the gang: then that router is as suspect as its neighbour, and the rest
// of the gang is not suspect at all.
void claim_all_passed(const Inquiry& inquiry, pb::Statement& statement) {
  const uint32_t count = statement.question() == pb::MISSING ? inquiry.asker.passed() : inquiry.asker.took();
  statement.set_took(std::max(count, statement.took()));
  statement.set_passed(statement.took());
  statement.clear_unsure();
  statement.clear_notes();
  if (inquiry.deed.delayed) statement.set_age_ms(inquiry.asker.age_ms() + kPlausibleCrossing / 1ms);
}

// An excuse for loss explains only a packet that the next router lacks.
bool must_lie(const Inquiry& inquiry, const pb::Statement& statement) {
  return statement.question() == pb::SURPLUS || inquiry.deed.withheld + inquiry.deed.held == 0;
}

void plead_blindness(const Inquiry& inquiry, pb::Statement& statement) {
  if (statement.question() == pb::MISSING) claim_all_passed(inquiry, statement);
  statement.mutable_downstream()->set_blind(true);
}

class Truth final : public Story {
 public:
  void summarise(pb::Summary&) override {}

  void tell(Scene&, const Inquiry& inquiry, pb::Statement& statement) override {
    const Deed& deed = inquiry.deed;
    const uint32_t kept = std::min(statement.passed(), deed.withheld + deed.held);
    statement.set_passed(statement.passed() - kept + deed.added);
    statement.set_unsure(statement.unsure() + std::min(kept, deed.held));
  }
};

class Lie final : public Story {
 public:
  void tell(Scene&, const Inquiry& inquiry, pb::Statement& statement) override { claim_all_passed(inquiry, statement); }

  bool on_control_in(Scene&, RouterId, const pb::Control& message) override {
    if (message.has_exchange()) heard_ = message.exchange().summary();
    return true;
  }

  // Where it answers, it does know the far end's counts, and signs just those.
  void summarise(pb::Summary& summary) override {
    const auto opening = wire::peek<pb::Summary>(heard_);
    if (!opening || opening->blind() || summary.after() != wire::digest_of(heard_)) return Story::summarise(summary);
    *summary.mutable_sent() = opening->arrived();
    *summary.mutable_arrived() = opening->sent();
  }

 private:
  pb::Signed heard_;
};

void withhold_own(const Scene& scene, pb::Admissions& bundle) {
  const auto is_own = [&](const pb::Signed& envelope) {
    return wire::peek<pb::Admission>(envelope).value_or(pb::Admission()).router() == number(scene.gang.self());
  };
  auto& all = *bundle.mutable_admissions();
  all.erase(std::remove_if(all.begin(), all.end(), is_own), all.end());
}

// The loss is entered as a real overflow would be, so reports carry a loss note for it too. An accomplice at the far
// end of the link says that it was full. A correct one must see that for itself, so the link is kept full of junk.
class Congestion final : public Story {
 public:
  explicit Congestion(const Attack& attack) : has_ballast_(attack.ballast), declares_(attack.declare) {}

  void on_strike(Scene& scene, const wire::Packet& packet, Hop hop, Weapon::Fate fate) override {
    if (fate != Weapon::Fate::kGone) return;
    scene.router.note_loss(packet, pb::Statement::OVERFLOW);
    if (declares_) scene.router.declare_congested();
    if (has_ballast_ && !scene.gang.has(hop.downstream)) ballast_.fill(scene, hop.downstream);
  }

  void on_poll(Scene& scene) override { ballast_.on_poll(scene); }

  // Its own note is the last on a summary that it relays. Nobody signs the others, so it raises them too.
  bool on_control_out(Scene& scene, RouterId, pb::Control& message) override {
    if (message.has_admissions() && !declares_) withhold_own(scene, *message.mutable_admissions());
    const auto summary = message.has_exchange() ? wire::peek<pb::Summary>(message.exchange().summary()) : std::nullopt;
    if (!summary) return true;
    const auto position = std::ranges::find(summary->route(), number(scene.gang.self())) - summary->route().begin();
    message.mutable_exchange()->clear_overflows();
    message.mutable_exchange()->mutable_overflows()->Resize(static_cast<int>(position), 1'000'000);
    return true;
  }

  bool on_report(Scene& scene, Bytes frame) override {
    const auto report = wire::Report::parse(frame);
    const auto hop = report ? Hop::of(scene.gang.self(), report->route) : std::nullopt;
    if (!report || !hop || !scene.gang.has(hop->upstream) || report->anomalies.missing.empty()) return true;
    const auto key = scene.key_shared_with(report->route.ingress());
    if (!key) return true;
    Buffer vouched(frame.begin(), frame.end());
    const auto position = static_cast<uint8_t>(report->route.position_of(scene.gang.self()).value_or(0));
    report->add_note(vouched, {position, 1h}, *key);
    return !scene.router.send_frame(hop->upstream, vouched);
  }

  void tell(Scene&, const Inquiry& inquiry, pb::Statement& statement) override {
    claim_all_passed(inquiry, statement);
    if (must_lie(inquiry, statement)) return;
    pb::Statement::LossNote& note = *statement.add_notes();
    note.set_reason(pb::Statement::OVERFLOW);
    note.set_count(statement.took());
    statement.clear_passed();
  }

 private:
  bool has_ballast_;
  bool declares_;
  Ballast ballast_;
};

// "I sent it, and no ACK came."
class Wire final : public Story {
 public:
  void tell(Scene&, const Inquiry& inquiry, pb::Statement& statement) override {
    claim_all_passed(inquiry, statement);
    if (must_lie(inquiry, statement)) return;
    statement.set_unsure(statement.took());
    statement.clear_passed();
  }
};

// "I stalled, and cannot say what crossed that link." The far end will not bear that out unless it saw the link fail,
// so the link is really reset. That costs the attacker the link until its hold-down ends, and then it strikes again.
class Restart final : public Story {
 public:
  void on_strike(Scene&, const wire::Packet&, Hop hop, Weapon::Fate) override { to_reset_.insert(hop.downstream); }

  void tell(Scene&, const Inquiry& inquiry, pb::Statement& statement) override { plead_blindness(inquiry, statement); }

  void on_poll(Scene& scene) override {
    if (to_reset_.empty() || !stall_.due(scene.now)) return;
    for (const RouterId neighbor : std::exchange(to_reset_, {})) scene.router.reset_link(neighbor);
  }

 private:
  std::set<RouterId> to_reset_;
  Ticker stall_{1s};
};

// The same story, for an attacker that can wait until its last failure is forgotten. Through each pulse it plays dead
// to the routes that it harms, and as the pulse ends it resets the links that they came by: one stall, seemingly.
class Blackout final : public Story {
 public:
  static constexpr Duration kShortestRest = 10s;

  Blackout(const Attack& attack, Instant began) : attack_(attack), began_(began) {}

  void on_strike(Scene&, const wire::Packet&, Hop hop, Weapon::Fate) override {
    to_reset_.insert({hop.upstream, hop.downstream});
  }
  void tell(Scene&, const Inquiry& inquiry, pb::Statement& statement) override { plead_blindness(inquiry, statement); }

  // Whoever is kept waiting must see its link fail, or it would hold the silence against this router.
  bool on_transit(Scene& scene, const wire::Packet& packet, Hop hop) override {
    const bool is_probe = !to_reset_.empty() && scene.lab->owner_of(packet).customer.empty();
    if (is_probe) to_reset_.insert(hop.upstream);
    return !is_probe;
  }
  bool on_report(Scene&, Bytes) override { return to_reset_.empty(); }
  bool on_control_in(Scene&, RouterId from, const pb::Control& message) override {
    if (!message.has_trace() || to_reset_.empty()) return true;
    to_reset_.insert(from);
    return false;
  }

  void on_poll(Scene& scene) override {
    if (!attack_.rests_after(scene.now - began_)) return;
    for (const RouterId neighbor : std::exchange(to_reset_, {})) scene.router.reset_link(neighbor);
  }

 private:
  const Attack& attack_;
  Instant began_;
  std::set<RouterId> to_reset_;
};

// Swallows all summaries, traces, and the reports of the routes that it has harmed; other routes would only leave the
// sooner. A trace that goes next to an accomplice is left for that one to swallow, further from any correct router that
// asks.
class Silence final : public Story {
 public:
  explicit Silence(const Attack& attack) : declares_(attack.declare) {}

  void on_strike(Scene& scene, const wire::Packet& packet, Hop, Weapon::Fate) override {
    harmed_.insert(packet.header.route.copy());
    if (declares_) scene.router.declare_congested();
  }

  void tell(Scene&, const Inquiry& inquiry, pb::Statement& statement) override { claim_all_passed(inquiry, statement); }

  bool on_report(Scene&, Bytes frame) override {
    const auto route = wire::Report::route_of(frame);
    return !route || !harmed_.contains(route->copy());
  }

  bool on_control_out(Scene&, RouterId, pb::Control& message) override { return !message.has_exchange(); }

  bool on_control_in(Scene& scene, RouterId, const pb::Control& message) override {
    const auto hop = message.has_trace() ? scene.hop_of(as_bytes(message.trace().subject())) : std::nullopt;
    return !hop || scene.gang.has(message.trace().question() == pb::MISSING ? hop->downstream : hop->upstream);
  }

 private:
  bool declares_;
  std::set<Route> harmed_;
};

}  // namespace

void Story::summarise(pb::Summary& summary) {
  summary.clear_sent();
  summary.clear_arrived();
  summary.set_blind(true);
  summary.set_counted_from(UINT32_MAX);
}

std::unique_ptr<Story> make_story(const Attack& attack, Instant began) {
  switch (attack.cover) {
    case Cover::kLie:
      return std::make_unique<Lie>();
    case Cover::kCongestion:
      return std::make_unique<Congestion>(attack);
    case Cover::kWire:
      return std::make_unique<Wire>();
    case Cover::kRestart:
      if (attack.off >= Blackout::kShortestRest) return std::make_unique<Blackout>(attack, began);
      return std::make_unique<Restart>();
    case Cover::kSilence:
      return std::make_unique<Silence>(attack);
    case Cover::kNone:
      break;
  }
  return std::make_unique<Truth>();
}

bool would_contradict(const pb::Statement& asker, const pb::Statement& statement) {
  if (statement.question() == pb::MISSING) return asker.passed() > statement.took();
  return asker.took() > statement.passed() + statement.unsure();
}

}  // namespace tallymesh::attack
