#include "lab/peers.h"

#include "base/codec.h"

namespace tallymesh::lab {
namespace {

constexpr Duration kBeaconPeriod = 100ms;

}  // namespace

Peers::Peers(const Setup& setup, HostIndex host, Director& director)
    : setup_(setup),
      host_(host),
      director_(director),
      port_(setup.beacon_port(host)),
      mac_(crypto::sha256(as_bytes(setup.secret()))),
      last_heard_(setup.hosts()) {}

std::optional<LabClock> Peers::ask_time(Duration patience) {
  std::optional<LabClock> clock;
  Duration quickest = Duration::max();
  const Duration began = monotonic_now();
  for (Duration next_question = began; monotonic_now() < began + patience;) {
    if (monotonic_now() >= next_question) {
      pb::Beacon question;
      question.set_asks_time(monotonic_now().count());
      send_to_all(question);
      next_question += kBeaconPeriod;
    }
    wait_for_input({descriptor()}, 10ms);
    while (const auto beacon = hear()) {
      const Duration asked(beacon->answers());
      const Duration round_trip = monotonic_now() - asked;
      if (asked < began || round_trip < Duration::zero() || round_trip >= quickest) continue;
      quickest = round_trip;
      clock = LabClock::showing(beacon->time() + seconds(round_trip) / 2);
    }
  }
  return clock;
}

void Peers::exchange(const LabClock& clock, bool converged) {
  while (const auto beacon = hear()) {
    last_heard_[beacon->host()] = clock.now();
    if (beacon->asks_time() != 0) answer(*beacon, clock);
  }
  if (clock.now() < next_beacon_ && decisions_told_ == director_.facts().decisions_size()) return;
  next_beacon_ = clock.now() + seconds(kBeaconPeriod);
  decisions_told_ = director_.facts().decisions_size();
  pb::Beacon beacon;
  beacon.set_converged(converged);
  *beacon.mutable_facts() = director_.facts();
  // Each host works these out for itself, and a long scenario's would not fit into one packet.
  auto& decisions = *beacon.mutable_facts()->mutable_decisions();
  const auto is_plain = [&](const pb::Decision& decision) {
    return !decision.yaml().empty() || (decision.routes().empty() && setup_.scenario().events[decision.id()].at);
  };
  decisions.erase(std::remove_if(decisions.begin(), decisions.end(), is_plain), decisions.end());
  send_to_all(beacon);
}

bool Peers::all_converged() const { return converged_.size() + 1 == setup_.hosts(); }

std::optional<pb::Beacon> Peers::hear() {
  for (Bytes datagram; !(datagram = port_.receive()).empty();) {
    Reader reader(datagram);
    const auto tag = reader.get<uint64_t>();
    pb::Beacon beacon;
    if (!reader.ok() || tag != mac_(reader.rest())) continue;
    if (!beacon.ParseFromArray(reader.rest().data(), reader.rest().size())) continue;
    if (beacon.host() >= setup_.hosts() || beacon.host() == host_) continue;
    if (beacon.converged()) converged_.insert(beacon.host());
    director_.learn(beacon.facts());
    return beacon;
  }
  return std::nullopt;
}

void Peers::send(HostIndex to, pb::Beacon beacon) const {
  beacon.set_host(host_);
  const std::string body = beacon.SerializeAsString();
  Buffer datagram;
  put(datagram, mac_(as_bytes(body)));
  append(datagram, as_bytes(body));
  port_.send(setup_.beacon_port(to), datagram);
}

void Peers::send_to_all(const pb::Beacon& beacon) const {
  for (HostIndex to = 0; to < setup_.hosts(); ++to) {
    if (to != host_) send(to, beacon);
  }
}

void Peers::answer(const pb::Beacon& question, const LabClock& clock) const {
  pb::Beacon beacon;
  beacon.set_answers(question.asks_time());
  beacon.set_time(clock.now());
  send(question.host(), beacon);
}

}  // namespace tallymesh::lab
