#include "manage/conviction_poll.h"

#include <charconv>

#include "wire/signed.h"

namespace tallymesh {
namespace {

constexpr int kMostConvicted = limits::kLargestBody / 4;  // that fit into an answer: far more than any f
constexpr Duration kWaitForAnswers = 1s;                  // since the last. The tool waits for limits::kSyncBarrierTime
constexpr size_t kMostMissingBytes = 128;                 // a quarter of an advertisement
constexpr Duration kWaitForTool = 1s;                     // which asks twenty times as often
constexpr Duration kTimeForWholeMap = 1min;               // by which an allowance is sized
const std::string kConvictionPollsKey = std::string(verdict::Ledger::kAsideKeys) + "musters";

bool has_bit_of(RouterId router, const std::string& bits) {
  return bits[number(router) / 8 % bits.size()] >> number(router) % 8 & 1;
}

}  // namespace

void ConvictionPoll::load(const std::map<std::string, std::string>& stored) {
  if (const auto entry = stored.find(kConvictionPollsKey); entry != stored.end())
    std::from_chars(entry->second.data(), entry->second.data() + entry->second.size(), recent_calls_);
}

bool ConvictionPoll::request(uint64_t call) {
  if (call != requested_) {
    if (clock_.now() < reserved_until_ || !allowance_of(self_.id()).has_room(clock_.now())) return false;
    requested_ = call;
    note_calls(recent_calls_ + 1);
    flooding_.call_conviction_poll({call});
  }
  reserved_until_ = clock_.now() + kWaitForTool;
  return true;
}

void ConvictionPoll::note_calls(size_t calls) {
  recent_calls_ = calls;
  ledger_.store_aside(kConvictionPollsKey, calls == 0 ? "" : std::to_string(calls));
}

std::vector<pb::Signed> ConvictionPoll::answers() const {
  std::vector<pb::Signed> all;
  if (const auto round = rounds_.find(self_.id()); round != rounds_.end())
    std::ranges::transform(round->second.answers, std::back_inserter(all), &Answer::envelope);
  return all;
}

void ConvictionPoll::open(RouterId neighbor) {
  for (auto& [caller, round] : rounds_) round.peers.erase(neighbor);
}

// The neighbour may be ahead or behind, in the caller's advertisement or in the signer's certificate.
Rejection ConvictionPoll::on_answer(RouterId from, const pb::Signed& envelope) {
  const auto says = wire::peek<pb::MusterAnswer>(envelope);
  if (!says || !wire::is_router_id(says->router()) || !wire::is_router_id(says->caller()) ||
      envelope.body().size() > limits::kLargestBody)
    return counters_.reject(Reject::kMalformed);
  const auto found = rounds_.find(wire::router_id(says->caller()));
  if (found == rounds_.end() || found->second.number != says->muster() || found->second.answers.empty())
    return std::nullopt;
  Round& round = found->second;
  round.peers[from].has_joined = true;
  const wire::Certificate* signer = topology_.certificate(wire::router_id(says->router()));
  if (!signer || signer->serial != says->serial() || round.answered.contains(signer->id)) return std::nullopt;
  if (!wire::open<pb::MusterAnswer>(envelope, signer->key)) return counters_.reject(Reject::kBadSignature);
  round.answered.insert(signer->id);
  round.last_answer = clock_.now();
  // Without whatever a liar has added to the envelope, which could make it too large to pass on.
  pb::Signed& kept = round.answers.emplace_back(Answer{signer->id}).envelope;
  kept.set_body(envelope.body());
  kept.set_signature(envelope.signature());
  return std::nullopt;
}

void ConvictionPoll::poll() {
  if (recent_calls_ > 0 && clock_.now() > std::max(reserved_until_, booted_ + kTimeForWholeMap) &&
      allowance_of(self_.id()).is_full(clock_.now()))
    note_calls(0);
  for (const auto& [caller, call] : flooding_.conviction_polls()) {
    Round& round = rounds_[caller];
    if (round.number != call.number && links_.caught_up()) join(caller, call.number);
    if (round.number == call.number && round.missing.empty()) round.missing = call.missing;
  }
  for (auto& [caller, round] : rounds_) {
    if (round.answers.empty()) continue;
    if (caller == self_.id()) call_for_missing(round);
    for (const auto& link : links_.all()) serve(round, *link);
    if (clock_.now() < round.end) continue;
    if (caller == self_.id()) flooding_.call_conviction_poll({});
    round = {round.number};
  }
}

// In the long run a faulty router's conviction polls cause no more messages than its advertisements may.
TokenBucket& ConvictionPoll::allowance_of(RouterId caller) {
  const auto routers = static_cast<double>(topology_.size());
  const double burst = std::max(2 * routers, limits::kLeastConvictionPollBurst);
  const TokenBucket allowed(limits::kAdvertisementsPerSecond, burst);
  const auto [at, is_new] = allowances_.try_emplace(caller, allowed);
  TokenBucket& allowance = at->second;
  allowance.resize_as(allowed);
  if (is_new && caller == self_.id())
    allowance.take(booted_, std::min(static_cast<double>(recent_calls_) * routers, burst + routers));
  return allowance;
}

void ConvictionPoll::join(RouterId caller, uint64_t call) {
  if (!allowance_of(caller).take(clock_.now(), static_cast<double>(topology_.size()))) return;
  pb::MusterAnswer says;
  says.set_router(number(self_.id()));
  says.set_serial(self_.certificate.serial);
  says.set_caller(number(caller));
  says.set_muster(call);
  for (const auto& [id, exclusion] : table_.excluded().all()) {
    if (exclusion.verdict == verdict::Verdict::kConvicted && says.convicted_size() < kMostConvicted)
      says.add_convicted(number(exclusion.routers[0].id));
  }
  const Route way = table_.shortest().route_to(caller);
  rounds_[caller] = {.number = call,
                     .end = clock_.now() + limits::kLongestConvictionPoll,
                     .answers = {{self_.id(), wire::sign(says, self_.key)}},
                     .answered = {self_.id()},
                     .next_hop = way.size() > 1 ? way[1] : kAnyRouter,
                     .last_answer = clock_.now()};
}

void ConvictionPoll::call_for_missing(Round& round) {
  const auto call = flooding_.conviction_polls().find(self_.id());
  if (call == flooding_.conviction_polls().end() || call->second.number != round.number) return;
  if (!round.missing.empty() || round.answered.size() >= topology_.size() ||
      clock_.now() < round.last_answer + kWaitForAnswers)
    return;
  round.missing.resize(std::min((topology_.size() + 7) / 8, kMostMissingBytes));
  for (size_t id = 0; id < std::max(topology_.size(), 8 * round.missing.size()); ++id) {
    if (!round.answered.contains(wire::router_id(id)))
      round.missing[id / 8 % round.missing.size()] |= static_cast<char>(1 << id % 8);
  }
  flooding_.call_conviction_poll({round.number, round.missing});
}

void ConvictionPoll::serve(Round& round, const link::Neighbor& link) {
  if (link.state() < link::State::kHeld) return;
  const auto send = [&](size_t index) {
    pb::Control message;
    *message.mutable_muster_answer() = round.answers[index].envelope;
    return link.has_room() && links_.send(link.neighbor(), message);
  };
  Peer& peer = round.peers[link.neighbor()];
  // Without their certificates we could not check the answers that this asks for.
  if (!peer.is_greeted) peer.is_greeted = !flooding_.has_offers_from(link.neighbor()) && send(0);
  if (!peer.is_greeted || !peer.has_joined) return;
  if (peer.served == 0 && send(0)) peer.served = 1;  // the first may have come before it joined
  const bool takes_all = link.neighbor() == round.next_hop;
  if (peer.served == 0 || (!takes_all && round.missing.empty())) return;
  for (; peer.served < round.answers.size(); ++peer.served) {
    if ((takes_all || has_bit_of(round.answers[peer.served].router, round.missing)) && !send(peer.served)) return;
  }
}

}  // namespace tallymesh
