#include "manage/ended_blame.h"

#include <fmt/format.h>

namespace tallymesh {
namespace {

constexpr std::string_view kEndedRequest = "ended/";
const std::string kEndedKeys = std::string(verdict::Ledger::kAsideKeys) + "ended/";

// Rival findings say the same.
std::string what_it_says(const verdict::Record& blame) {
  std::vector<std::string> keys;
  keys.reserve(blame.parties.size());
  for (const auto& party : blame.parties) keys.push_back(fmt::format("{}.{}", number(party.id), party.generation));
  return fmt::format("{}", fmt::join(std::min(keys, {keys.rbegin(), keys.rend()}), "/"));
}

}  // namespace

// What has not passed the checks may be another mesh's, so it stays on the disk.
void EndedBlame::load(const std::map<std::string, std::string>& stored) {
  for (auto at = stored.lower_bound(kEndedKeys); at != stored.end() && at->first.starts_with(kEndedKeys); ++at) {
    if (pb::Control message; wire::parse(message, as_bytes(at->second))) take(message, std::nullopt);
  }
}

bool EndedBlame::is_ended(const verdict::Record& blame) const {
  const auto is_dead = [&](const auto& key) { return ledger_.excluded().is_dead_key(key.id, key.generation); };
  return blame.blames() && std::ranges::any_of(blame.parties, is_dead);
}

// By f liars that hold dead keys, or certificates with a lower f. They could convict any router whose key has been
// replaced, and accuse a segment through any router at all. But a link's accusation names only the two that signed it.
bool EndedBlame::could_be_made_up(const verdict::Record& blame) const {
  if (blame.kind == verdict::Record::Kind::kAccusation) return blame.parties.size() > 2;
  if (!blame.convicts_by_witnesses() || !blame.follows_by(ledger_.f())) return true;
  const auto is_dead_witness = [&](const verdict::Record::Party& key) {
    return std::ranges::count(blame.parties, key) == 0 && ledger_.excluded().is_dead_key(key.id, key.generation);
  };
  const auto has_one = [&](const verdict::Record& one) { return std::ranges::any_of(one.parties, is_dead_witness); };
  return std::ranges::any_of(*blame.grounds, has_one);
}

Rejection EndedBlame::on_record(RouterId from, const pb::Control& message) {
  return counters_.reject(take(message, from));
}

// No refusal is the sender's fault, as it may have a pardon or an operator.pub that has yet to come here.
Rejection EndedBlame::take(const pb::Control& message, std::optional<RouterId> from) {
  auto blame = ledger_.read(message.record());
  const auto began = verdict::Date::read(message.began());
  const auto ended = verdict::Date::read(message.ended());
  if (!blame || !began || !ended || began->is_after(*ended) || !is_ended(*blame)) return Reject::kOutOfWindow;
  const std::string says = what_it_says(*blame);
  if (from) review();
  if (from && held_.contains(says)) return Reject::kRepeated;
  // There is one conviction for each key that the operator has replaced, but a rogue can make thousands of accusations.
  const size_t taken = dates_.told().size() + (from ? peers_[*from].unconfirmed.size() : 0);
  if (blame->parties.size() > 1 && taken >= VerdictDates::kMostEndedBlame) return Reject::kOutOfWindow;
  if (!blame->is_true(self_.operator_key, blame->certified_f, [](RouterId) { return nullptr; }))
    return Reject::kOutOfWindow;
  if (from && could_be_made_up(*blame)) {
    peers_[*from].unconfirmed.insert(says);
    const auto has_sent_it = [&](const auto& peer) { return peer.second.unconfirmed.contains(says); };
    if (std::cmp_less_equal(std::ranges::count_if(peers_, has_sent_it), ledger_.f())) return std::nullopt;
  }
  pb::Control kept;
  *kept.mutable_record() = blame->message;
  *kept.mutable_began() = began->moment();
  *kept.mutable_ended() = ended->moment();
  if (from) ledger_.store_aside(kEndedKeys + says, kept.SerializeAsString());
  for (auto& [neighbor, peer] : peers_) peer.unconfirmed.erase(says);
  held_.emplace(says, blame->key);
  blame->taken = *began;
  dates_.on_told(std::move(*blame), *ended);
  return std::nullopt;
}

void EndedBlame::review() {
  const verdict::Records& records = ledger_.records();
  const auto [first, end] = verdict::pardons_among(records);
  if (first == end) return;
  const size_t lasting = std::distance(records.begin(), end) + dates_.told().size() + ledger_.fallen().size();
  if (std::exchange(reviewed_, lasting) == lasting) return;
  for (const verdict::Records* some : {&records, &ledger_.fallen()}) {
    for (const auto& [key, record] : *some) {
      if (is_ended(record)) held_.emplace(what_it_says(record), key);
    }
  }
  std::string all;
  for (const auto& [says, key] : held_) all += says + "\n";
  request_ = fmt::format("{}{:016x}", kEndedRequest, tallymesh::load<uint64_t>(crypto::sha256(as_bytes(all)).data()));
  for (auto& [neighbor, peer] : peers_) peer.is_asked = false;
  next_to_ask_ = 0;
  has_changed_ = true;
}

// One that holds something else may have what is lacking here, and is asked in its turn.
bool EndedBlame::on_request(RouterId from, const std::string& key) {
  if (!key.starts_with(kEndedRequest)) return false;
  Peer& peer = peers_[from];
  const bool is_news = std::exchange(peer.heard, key) != key;
  if (key == request_) return true;
  if (!peer.sent_to) peer.sent_to = "";
  peer.is_asked &= !is_news;
  return true;
}

// One at a time, and none while records keep coming, so that a new router gets each about once. They take turns, as a
// liar can always claim to have something new.
void EndedBlame::ask_one() {
  review();
  if (std::exchange(has_changed_, false) || request_.empty()) return;
  for (size_t left = links_.all().size(); left > 0; --left) {
    const auto& link = links_.all()[next_to_ask_++ % links_.all().size()];
    if (link->state() != link::State::kUp || std::exchange(peers_[link->neighbor()].is_asked, true)) continue;
    pb::Control message;
    message.set_record_request(request_);
    links_.send(link->neighbor(), message);
    return;
  }
}

void EndedBlame::send_next(RouterId neighbor, Peer& peer) {
  const link::Neighbor* link = links_.find(neighbor);
  const auto next = held_.upper_bound(peer.sent_to.value());
  if (!link || !link->has_session() || next == held_.end()) return peer.sent_to.reset();
  if (link->has_unsent()) return;
  peer.sent_to = next->first;
  const verdict::Record* blame = dates_.record_by(next->second);
  if (!blame || blame->message->ByteSizeLong() > limits::kLargestMessage / 2) return;
  const auto [began, ended] = dates_.dates_of_ended(*blame);
  pb::Control message;
  *message.mutable_record() = blame->message;
  *message.mutable_began() = began.moment();
  *message.mutable_ended() = ended.moment();
  links_.send(neighbor, message);
}

void EndedBlame::poll() {
  if (asks_.due(clock_.now())) ask_one();
  if (request_.empty() || !sends_.due(clock_.now())) return;
  for (auto& [neighbor, peer] : peers_) {
    if (peer.sent_to) send_next(neighbor, peer);
  }
}

}  // namespace tallymesh
