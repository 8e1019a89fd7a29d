#include "control/probe/sender.h"

#include <numeric>

#include "wire/signed.h"

namespace tallymesh::probe {
namespace {

using Kind = wire::LinkProbe::Kind;

constexpr Duration kLongestRound = 10s;
constexpr uint32_t kProbesInARound = 2000;
constexpr Duration kLatestProbe = 1s;  // by how much it may come after one that left later, and still count
constexpr int kMostTries = 60;         // one a second
constexpr size_t kMostUnanswered = 4;
constexpr Duration kLongestTurn = 40ms;  // what falls due in more is not made up for
static_assert(kProbesInARound <= wire::kMostProbes);

double bytes_per_second(const Sender::Terms& terms) {
  constexpr double kNoLimit = 1e12;
  return terms.capacity_bps > 0 ? kShareOfLink * static_cast<double>(terms.capacity_bps) / 8 : kNoLimit;
}

// A tenth of the share is left for traces and counts.
double affordable_pps(const Sender::Terms& terms) {
  const std::vector<uint32_t>& sizes = terms.plan.sizes;
  const double usual_size = std::accumulate(sizes.begin(), sizes.end(), 0.0) / static_cast<double>(sizes.size());
  return std::min(terms.plan.pps, 0.9 * bytes_per_second(terms) / (usual_size + wire::kUnderlayOverhead));
}

TokenBucket paced_at(double per_second) { return {per_second, 1 + per_second * seconds(kLongestTurn)}; }

}  // namespace

Sender::Sender(Channel& channel, Terms terms)
    : channel_(channel),
      terms_(std::move(terms)),
      pps_(affordable_pps(terms_)),
      probes_(paced_at(pps_)),
      bytes_(bytes_per_second(terms_), 1 + bytes_per_second(terms_)),
      traces_(paced_at(std::max(pps_ / 5, 8.0))),
      tracer_(terms_.plan.source_ports),
      trace_tickets_(terms_.plan.source_ports),
      opening_(channel.random()) {}

void Sender::poll(Instant now) {
  if (round_ && (round_->probes() == kProbesInARound || now >= round_began_ + kLongestRound))
    end_round(now, *std::exchange(round_, std::nullopt));
  ask_for_answers(now);
  if (round_) {
    send_probes(now, *round_);
    trace(now);
  } else if (bytes_.has_room(now) && openings_.due(now)) {
    bytes_.spend(static_cast<double>(channel_.tell({Kind::kOpen, opening_})));
  }
}

void Sender::on_word(Instant now, MeshTime time, const wire::LinkProbe& word) {
  if (word.kind == Kind::kReady && word.ticket == opening_ && word.payload.size() == sizeof(uint64_t))
    begin_round(now, time, load<uint64_t>(word.payload.data()));
  if (word.kind == Kind::kReached && word.number < trace_tickets_.size() && word.ticket == trace_tickets_[word.number])
    tracer_.on_reached(now, word.number);
  if (word.kind == Kind::kArrived || word.kind == Kind::kVoid) on_answer(word);
}

void Sender::begin_round(Instant now, MeshTime time, uint64_t ticket) {
  if (round_) return;
  opening_ = channel_.random();
  round_began_ = now;
  first_paths_ = tracer_.paths();
  pb::ProbesSent& round = round_.emplace();
  round.set_router(number(channel_.ends.own.id));
  round.set_generation(channel_.ends.own.generation);
  round.set_neighbor(number(channel_.ends.neighbor.id));
  round.set_circuit(channel_.ends.circuit);
  round.set_circuit_id(terms_.circuit_id);
  round.set_destination(terms_.destination);
  round.set_ticket(ticket);
  round.set_from_ms(std::max<int64_t>(time.time_since_epoch() / 1ms, 0));
  round.set_first(next_first_);
  for (size_t port = 0; port < terms_.plan.source_ports; ++port) round.add_ports(channel_.outlet.number_of_port(port));
  round.mutable_sizes()->Assign(terms_.plan.sizes.begin(), terms_.plan.sizes.end());
  round.mutable_dscps()->Assign(terms_.plan.dscps.begin(), terms_.plan.dscps.end());
}

void Sender::send_probes(Instant now, pb::ProbesSent& round) {
  while (round.probes() < kProbesInARound && bytes_.has_room(now) && probes_.take(now)) {
    const uint32_t probe = round.probes();
    const Shape shape = shape_of(round, probe);
    const size_t size = terms_.plan.sizes[shape.size];
    const Envelope envelope{shape.port, static_cast<uint8_t>(terms_.plan.dscps[shape.dscp])};
    if (!channel_.send({Kind::kProbe, round.ticket(), probe}, envelope, size))
      wire::set_bit(*round.mutable_unsent(), probe);
    bytes_.spend(static_cast<double>(size + wire::kUnderlayOverhead));
    round.set_probes(probe + 1);
    round.set_lasted_ms((now - round_began_) / 1ms);
  }
}

void Sender::end_round(Instant now, pb::ProbesSent round) {
  next_first_ += round.probes();
  std::vector<std::optional<Path>> paths = tracer_.paths();
  const Instant end = round_began_ + round.lasted_ms() * 1ms;
  for (size_t port = 0; port < paths.size(); ++port) {
    if (paths[port] != first_paths_[port]) paths[port].reset();
    const auto ago = std::chrono::ceil<std::chrono::seconds>(end - tracer_.traced(port));
    round.add_traced_s_ago(paths[port] ? std::max<int64_t>(ago.count(), 0) : 0);
  }
  set_paths(round, paths);
  unanswered_.push_back({round.ticket(), wire::sign(round, channel_.key), now + kLatestProbe});
}

void Sender::trace(Instant now) {
  if (!bytes_.has_room(now) || !traces_.take(now)) return;
  const auto question = tracer_.next(now);
  if (!question) return;
  const uint64_t ticket = trace_tickets_[question->port] = channel_.random();
  channel_.send({Kind::kTrace, ticket, static_cast<uint32_t>(question->port)},
                {.port = question->port, .hop_limit = question->hop_limit});
  bytes_.spend(wire::LinkProbe::kOverhead + wire::kUnderlayOverhead);
}

void Sender::ask_for_answers(Instant now) {
  while (!unanswered_.empty() && (unanswered_.size() > kMostUnanswered || unanswered_.front().tries > kMostTries)) {
    unanswered_.pop_front();
    ++void_rounds_;
  }
  for (Unanswered& round : unanswered_) {
    if (now < round.next_try || !bytes_.has_room(now)) continue;
    bytes_.spend(static_cast<double>(channel_.tell(Kind::kSent, round.ticket, round.sent)));
    round.next_try = now + 1s;
    ++round.tries;
  }
}

// An answer is checked once, so that a liar cannot make much work.
void Sender::on_answer(const wire::LinkProbe& word) {
  const auto waiting = std::ranges::find(unanswered_, word.ticket, &Unanswered::ticket);
  if (waiting == unanswered_.end()) return;
  const auto answer = word.kind == Kind::kVoid ? pb::Signed() : waiting->answer.add(word);
  if (!answer) return;
  pb::ProbeRound both;
  *both.mutable_sent() = std::move(waiting->sent);
  *both.mutable_arrived() = *answer;
  unanswered_.erase(waiting);
  auto round = Round::open(both, channel_.ends.own, channel_.ends.neighbor);
  if (!round) return void(++void_rounds_);
  for (uint32_t probe = 0; probe < round->sent.probes(); ++probe) {
    if (round->is_lost(probe)) tracer_.on_loss(shape_of(round->sent, probe).port);
  }
  channel_.outlet.on_round(both, std::move(*round));
}

}  // namespace tallymesh::probe
