#include "router/muster.h"

#include "wire/signed.h"

namespace tallymesh {
namespace {

constexpr int kMostConvicted = limits::kLargestBody / 4;  // that fit into an answer: far more than any f

}  // namespace

std::vector<pb::Signed> Muster::answers() const {
  const auto round = rounds_.find(self_.id());
  return round == rounds_.end() ? std::vector<pb::Signed>() : round->second.answers;
}

void Muster::open(RouterId neighbor) {
  for (auto& [caller, round] : rounds_) round.peers.erase(neighbor);
}

// The neighbour may be ahead or behind, in the caller's advertisement or in the signer's certificate.
void Muster::on_answer(RouterId from, const pb::Signed& envelope) {
  const auto says = wire::peek<pb::MusterAnswer>(envelope);
  if (!says || !wire::is_router_id(says->router()) || !wire::is_router_id(says->caller()) ||
      envelope.body().size() > limits::kLargestBody)
    return counters_.count(Reject::kMalformed);
  const auto found = rounds_.find(wire::router_id(says->caller()));
  if (found == rounds_.end() || found->second.number != says->muster() || found->second.answers.empty()) return;
  Round& round = found->second;
  round.peers[from].has_joined = true;
  const wire::Certificate* signer = topology_.certificate(wire::router_id(says->router()));
  if (!signer || signer->serial != says->serial() || round.answered.contains(signer->id)) return;
  if (!wire::open<pb::MusterAnswer>(envelope, signer->key)) return counters_.count(Reject::kBadSignature);
  round.answered.insert(signer->id);
  // Without whatever a liar has added to the envelope, which could make it too large to pass on.
  pb::Signed& kept = round.answers.emplace_back();
  kept.set_body(envelope.body());
  kept.set_signature(envelope.signature());
}

void Muster::poll() {
  for (const auto& [caller, call] : flooding_.musters()) {
    if (rounds_[caller].number != call && links_.caught_up()) join(caller, call);
  }
  for (auto& [caller, round] : rounds_) {
    if (round.answers.empty()) continue;
    for (const auto& link : links_.all()) serve(round, *link);
    if (clock_.now() < round.end) continue;
    if (caller == self_.id()) flooding_.call_muster(0);
    round = {round.number};
  }
}

// In the long run a faulty router's musters cause no more messages than its advertisements may.
void Muster::join(RouterId caller, uint64_t call) {
  const auto routers = static_cast<double>(topology_.size());
  const Budget allowed(limits::kAdvertisementsPerSecond, std::max(2 * routers, limits::kLeastMusterBurst));
  Budget& allowance = allowances_.try_emplace(caller, allowed).first->second;
  allowance.resize_as(allowed);
  if (!allowance.take(clock_.now(), routers)) return;
  pb::MusterAnswer says;
  says.set_router(number(self_.id()));
  says.set_serial(self_.certificate.serial);
  says.set_caller(number(caller));
  says.set_muster(call);
  for (const auto& [id, exclusion] : excluded_.all()) {
    if (exclusion.verdict == verdict::Verdict::kConvicted && says.convicted_size() < kMostConvicted)
      says.add_convicted(number(exclusion.routers[0].id));
  }
  rounds_[caller] = {call, clock_.now() + limits::kLongestMuster, {wire::sign(says, self_.key)}, {self_.id()}};
}

void Muster::serve(Round& round, const link::Link& link) {
  if (link.state() < link::State::kHeld) return;
  const auto send = [&](size_t index) {
    pb::Control message;
    *message.mutable_muster_answer() = round.answers[index];
    return link.has_room() && links_.send(link.neighbor(), message);
  };
  Peer& peer = round.peers[link.neighbor()];
  // Without their certificates we could not check the answers that this asks for.
  if (!peer.is_greeted) peer.is_greeted = !flooding_.has_offers_from(link.neighbor()) && send(0);
  while (peer.is_greeted && peer.has_joined && peer.sent < round.answers.size() && send(peer.sent)) ++peer.sent;
}

}  // namespace tallymesh
