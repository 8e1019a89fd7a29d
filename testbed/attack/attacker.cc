#include "attack/attacker.h"

#include "attack/campaign.h"
#include "wire/report.h"

namespace tallymesh::attack {

struct Attacker::Parts {
  explicit Parts(AttackerSetup from) : setup(std::move(from)), gang(setup.self), dice(setup.seed) {}

  Scene scene(Insider& router) { return {router, gang, dice, now, &lab}; }

  // Every tactic sees the thing, even if an earlier one has stopped it.
  template <typename Hook>
  bool all_allow(const Hook& hook) {
    bool allowed = true;
    for (auto& [id, campaign] : campaigns) {
      for (Tactic* tactic : campaign.tactics()) allowed &= hook(*tactic);
    }
    return allowed;
  }

  Campaign* tempted_by(Scene& scene, const wire::Packet& packet, Hop hop) {
    for (auto& [id, campaign] : campaigns) {
      if (campaign.is_tempted(scene, packet, hop) && scene.is_victims(campaign.attack(), packet)) return &campaign;
    }
    return nullptr;
  }

  AttackerSetup setup;
  Informant lab{setup.owner_of, setup.on_harm};
  Gang gang;
  Dice dice;
  Instant now;
  std::map<size_t, Campaign> campaigns;
  pb::Statement asker;  // of the trace that the router is answering
};

Attacker::Attacker(AttackerSetup setup) : parts_(std::make_unique<Parts>(std::move(setup))) {}
Attacker::~Attacker() = default;

void Attacker::enlist(const Member& member) { parts_->gang.enlist(member); }

void Attacker::begin(size_t id, const Attack& attack, Instant now) {
  parts_->now = now;
  parts_->campaigns.try_emplace(id, attack, now);
}

void Attacker::end_harm(size_t id) {
  if (const auto entry = parts_->campaigns.find(id); entry != parts_->campaigns.end()) entry->second.end_harm();
}

bool Attacker::is_armed() const { return !parts_->campaigns.empty(); }

bool Attacker::on_transit(Insider& router, const wire::Packet& packet) {
  const auto hop = parts_->campaigns.empty() ? std::nullopt : Hop::of(parts_->gang.self(), packet.header.route);
  if (!hop) return true;
  parts_->setup.on_boot(packet.header.route.egress(), router.advertised_boot(packet.header.route.egress()));
  Scene scene = parts_->scene(router);
  const bool goes_on = parts_->all_allow([&](Tactic& tactic) { return tactic.on_transit(scene, packet, *hop); });
  Campaign* striker = goes_on ? parts_->tempted_by(scene, packet, *hop) : nullptr;
  parts_->setup.on_crossing({.packet = packet,
                             .segment = parts_->gang.segment_of(packet.header.route),
                             .is_destroyed = striker && striker->attack().destroys(),
                             .is_full = router.queue_is_full(hop->downstream)});
  if (!striker) return goes_on;
  parts_->setup.on_harm(packet);
  return striker->strike(scene, packet, *hop);
}

const Route& Attacker::on_route(const Route& chosen) {
  const Route* route = &chosen;
  for (auto& [id, campaign] : parts_->campaigns) {
    for (Tactic* tactic : campaign.tactics()) route = &tactic->on_route(*route);
  }
  return *route;
}

bool Attacker::on_report(Insider& router, Bytes frame) {
  if (const auto report = wire::Report::skim(frame); report && report->anomalies.boot != BootId{})
    parts_->setup.on_boot(report->route.egress(), report->anomalies.boot);
  Scene scene = parts_->scene(router);
  return parts_->all_allow([&](Tactic& tactic) { return tactic.on_report(scene, frame); });
}

// An attacker tells the truth wherever that hurts no one in the gang.
void Attacker::on_statement(Insider& router, Bytes subject, pb::Statement& statement) {
  Scene scene = parts_->scene(router);
  if (parts_->campaigns.empty()) return;
  const pb::Statement& asker = parts_->asker;
  if (!scene.hop_of(subject)) {
    // Junk in its own name is in no log, so it owns up to whatever is said to have come.
    const bool is_own = statement.question() == pb::SURPLUS && !statement.has_upstream();
    if (is_own && would_contradict(asker, statement))
      statement.set_took(asker.took()), statement.set_passed(asker.took());
    return;
  }
  const bool asked_by_accomplice = parts_->gang.has(asker.signer());
  // The far end of a link is the only witness to an overflow on it.
  if (asked_by_accomplice && !asker.notes().empty()) statement.mutable_upstream()->set_saw_full(true);
  for (auto& [id, campaign] : parts_->campaigns) {
    if (const Deed* deed = campaign.deed_about(subject)) return campaign.story().tell(scene, {*deed, asker}, statement);
  }
  if (asked_by_accomplice && would_contradict(asker, statement)) {
    parts_->campaigns.begin()->second.story().tell(scene, {{}, asker}, statement);
  }
}

void Attacker::on_summary(Insider&, pb::Summary& summary) {
  if (!parts_->campaigns.empty()) summary.clear_lossy();  // as it withholds every record that hurts it
  for (auto& [id, campaign] : parts_->campaigns) {
    // One that harms nothing has no counts to own up to, but may have sent junk.
    campaign.attack().action == Action::kNone ? campaign.story().Story::summarise(summary)
                                              : campaign.story().summarise(summary);
  }
}

bool Attacker::on_control_in(Insider& router, RouterId from, pb::Control& message) {
  if (parts_->campaigns.empty()) return true;
  if (message.has_trace()) {
    parts_->asker = wire::peek<pb::Statement>(message.trace().statement()).value_or(pb::Statement());
  }
  Scene scene = parts_->scene(router);
  return parts_->all_allow([&](Tactic& tactic) { return tactic.on_control_in(scene, from, message); });
}

// The honest core inside still finds fault with the gang, and obeys its own findings, but no one hears of them.
bool Attacker::on_control_out(Insider& router, RouterId to, pb::Control& message) {
  if (message.has_record() && parts_->gang.is_hurt_by(message.record())) return false;
  Scene scene = parts_->scene(router);
  return parts_->all_allow([&](Tactic& tactic) { return tactic.on_control_out(scene, to, message); });
}

void Attacker::on_poll(Insider& router, Instant now) {
  parts_->now = now;
  Scene scene = parts_->scene(router);
  for (auto& [id, campaign] : parts_->campaigns) campaign.on_poll(scene);
}

}  // namespace tallymesh::attack
