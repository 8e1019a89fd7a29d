#include "control/probe/receiver.h"

#include "wire/signed.h"

namespace tallymesh::probe {
namespace {

// All that `openings_` admits in 14 s, replays too. By then a round's sender has asked for its counts three times.
constexpr size_t kNewRounds = 64;
constexpr size_t kOldRounds = 8;

}  // namespace

void Receiver::on_word(Instant now, MeshTime time, const wire::LinkProbe& word) {
  using enum wire::LinkProbe::Kind;
  if (word.kind == kOpen && openings_.take(now)) on_open(word.ticket);
  if (word.kind == kTrace && echoes_.take(now)) channel_.tell({kReached, word.ticket, word.number});
  if (word.kind == kSent) on_sent(now, time, word);
}

// No probe follows an opening that was replayed, so such a round makes room first. But a new one may have lost all.
void Receiver::on_open(uint64_t opening) {
  if (std::ranges::count(rounds_, opening, &Opened::opening) == 0) {
    if (rounds_.size() == kOldRounds + kNewRounds) {
      const auto first_new = rounds_.begin() + kOldRounds;
      auto spare = std::find_if(rounds_.begin(), first_new,
                                [&](const Opened& one) { return counts_.arrived(one.ticket).empty(); });
      if (spare == first_new) spare = rounds_.begin();
      counts_.close(spare->ticket);
      rounds_.erase(spare);
    }
    rounds_.push_back({opening, channel_.random(), channel_.outlet.own_losses()});
    counts_.open(rounds_.back().ticket);
  }
  const auto ticket =
      std::bit_cast<std::array<uint8_t, 8>>(std::ranges::find(rounds_, opening, &Opened::opening)->ticket);
  channel_.tell({wire::LinkProbe::Kind::kReady, opening, 0, ticket});
}

void Receiver::on_sent(Instant now, MeshTime time, const wire::LinkProbe& piece) {
  using enum wire::LinkProbe::Kind;
  const auto round = std::ranges::find(rounds_, piece.ticket, &Opened::ticket);
  const auto whole = round == rounds_.end() ? pb::Signed() : round->sent.add(piece);
  if (!whole || !answers_.take(now)) return;
  if (round != rounds_.end() && !round->answer) {
    if (!signatures_.take(now)) return;
    sign_answer(time, *round, *whole);
  }
  const bool can_answer = round != rounds_.end() && round->answer;
  can_answer ? channel_.tell(kArrived, piece.ticket, round->answer.value_or(pb::Signed()))
             : channel_.tell({kVoid, piece.ticket});
}

void Receiver::sign_answer(MeshTime time, Opened& round, const pb::Signed& envelope) {
  const Ends& ends = channel_.ends;
  auto sent = open_sent(envelope, ends.neighbor, ends.own.id);
  if (!sent || sent->ticket() != round.ticket || sent->circuit() != ends.circuit ||
      channel_.outlet.own_losses() != round.own_losses)
    return;
  pb::ProbesArrived says;
  says.set_router(number(ends.own.id));
  says.set_generation(ends.own.generation);
  says.set_after(wire::digest_of(envelope));
  says.set_time_ms(std::max<int64_t>(time.time_since_epoch() / 1ms, 0));
  for (uint32_t probe = 0; probe < sent->probes(); ++probe) {
    if (!wire::has_bit(counts_.arrived(round.ticket), probe)) wire::set_bit(*says.mutable_missing(), probe);
  }
  pb::ProbeRound both;
  *both.mutable_sent() = envelope;
  *both.mutable_arrived() = round.answer.emplace(wire::sign(says, channel_.key));
  channel_.outlet.on_round(both, {std::move(*sent), std::move(says)});
}

}  // namespace tallymesh::probe
