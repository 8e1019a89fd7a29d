#include "control/probe/round.h"

#include "wire/signed.h"

namespace tallymesh::probe {
namespace {

constexpr uint64_t kLatestMs = limits::kLatestMeshTime.time_since_epoch() / 1ms;
constexpr size_t kMostAddresses = UINT8_MAX;

// From 1. It is added if it is new.
size_t place_in(google::protobuf::RepeatedPtrField<std::string>& list, const std::string& item) {
  const auto place = static_cast<int>(std::ranges::find(list, item) - list.begin());
  if (place == list.size()) *list.Add() = item;
  return place + 1;
}

bool is_list(const google::protobuf::RepeatedField<uint32_t>& list, size_t longest, uint32_t most) {
  return !list.empty() && std::cmp_less_equal(list.size(), longest) && std::ranges::max(list) <= most;
}

bool has_sound_paths(const pb::ProbesSent& sent) {
  const auto is_address = [](const std::string& hop) { return hop.size() == sizeof(wire::Address); };
  const auto is_path = [&](const std::string& path) {
    return path.size() <= kMostHops && std::ranges::all_of(path, [&](uint8_t hop) { return hop <= sent.hops_size(); });
  };
  return std::ranges::all_of(sent.hops(), is_address) && std::ranges::all_of(sent.paths(), is_path) &&
         sent.path_of_port_size() == sent.ports_size() && is_list(sent.path_of_port(), kMostPorts, sent.paths_size());
}

bool is_well_formed(const pb::ProbesSent& sent) {
  return sent.probes() <= wire::kMostProbes && sent.from_ms() <= kLatestMs && sent.circuit() < wire::kMostCircuits &&
         is_list(sent.ports(), kMostPorts, UINT16_MAX) && is_list(sent.sizes(), kMostSizes, UINT16_MAX) &&
         is_list(sent.dscps(), 64, 63) && has_sound_paths(sent) && is_label(sent.circuit_id()) &&
         is_label(sent.destination());
}

template <typename Message>
std::optional<Message> open_exactly(const pb::Signed& envelope, const wire::Certificate& signer) {
  auto says = wire::peek_exact<Message>(envelope);
  const bool is_signers = says && says->router() == number(signer.id) && says->generation() == signer.generation &&
                          wire::is_signed_by(envelope, *Message::descriptor(), signer.key);
  return is_signers ? std::move(says) : std::nullopt;
}

}  // namespace

Shape shape_of(const pb::ProbesSent& sent, uint32_t probe) {
  const uint64_t place = uint64_t{sent.first()} + probe;
  const size_t port = place % sent.ports_size();
  const size_t kind = (place / sent.ports_size() + port) % (static_cast<size_t>(sent.sizes_size()) * sent.dscps_size());
  return {port, kind % sent.sizes_size(), kind / sent.sizes_size()};
}

void set_paths(pb::ProbesSent& sent, const std::vector<std::optional<Path>>& by_port) {
  for (const std::optional<Path>& path : by_port) {
    if (!path || sent.hops_size() + path->size() > kMostAddresses) {
      sent.add_path_of_port(0);
      continue;
    }
    std::string places;
    for (const Hop& hop : *path) {
      const size_t place = hop.silent_at > 0 ? 0 : place_in(*sent.mutable_hops(), std::string(as_text(hop.address)));
      places.push_back(static_cast<char>(place));
    }
    sent.add_path_of_port(place_in(*sent.mutable_paths(), places));
  }
}

std::optional<Path> path_of(const pb::ProbesSent& sent, size_t port) {
  const auto place = static_cast<int>(sent.path_of_port(static_cast<int>(port)));
  if (place == 0) return std::nullopt;
  Path path;
  for (const uint8_t hop : as_bytes(sent.paths(place - 1))) {
    path.push_back(hop == 0 ? Hop{.silent_at = static_cast<uint8_t>(path.size() + 1)}
                            : Hop{load<wire::Address>(as_bytes(sent.hops(hop - 1)).data())});
  }
  return path;
}

bool is_label(std::string_view text) {
  const auto is_plain = [](char letter) {
    return (letter >= '-' && letter <= ':') || (letter >= 'A' && letter <= ']' && letter != '\\') || letter == '_' ||
           (letter >= 'a' && letter <= 'z');
  };
  return text.size() <= kLongestLabel && std::ranges::all_of(text, is_plain);
}

std::optional<pb::ProbesSent> open_sent(const pb::Signed& envelope, const wire::Certificate& sender,
                                        RouterId receiver) {
  auto sent = open_exactly<pb::ProbesSent>(envelope, sender);
  const bool is_sound = sent && sent->neighbor() == number(receiver) && receiver != sender.id && is_well_formed(*sent);
  return is_sound ? std::move(sent) : std::nullopt;
}

std::optional<Round> Round::open(const pb::ProbeRound& signed_round, const wire::Certificate& sender,
                                 const wire::Certificate& receiver) {
  auto sent = open_sent(signed_round.sent(), sender, receiver.id);
  auto arrived = open_exactly<pb::ProbesArrived>(signed_round.arrived(), receiver);
  if (!sent || !arrived || arrived->after() != wire::digest_of(signed_round.sent())) return std::nullopt;
  return Round{std::move(*sent), std::move(*arrived)};
}

uint64_t Round::left() const {
  uint64_t count = 0;
  for (uint32_t probe = 0; probe < sent.probes(); ++probe) count += has_left(probe);
  return count;
}

uint64_t Round::lost() const {
  uint64_t count = 0;
  for (uint32_t probe = 0; probe < sent.probes(); ++probe) count += is_lost(probe);
  return count;
}

}  // namespace tallymesh::probe
