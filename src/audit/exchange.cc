#include "audit/exchange.h"

namespace tallymesh::audit {
namespace {

constexpr Duration kClosing = limits::kLifetime;  // after an interval's end; later packets are dropped as expired
constexpr Duration kPatience = 8s;
constexpr size_t kPerPiece = 4096;
constexpr size_t kMostWaiting = 1 << 16;

std::string_view text_of(std::span<const uint64_t> fingerprints) {
  return {reinterpret_cast<const char*>(fingerprints.data()), fingerprints.size_bytes()};
}

std::string hash_of(const Fingerprints& set) {
  return std::string(as_text(FingerprintSets::digest_of({.bytes = as_bytes(text_of(set))})));
}

}  // namespace

void Exchange::poll() {
  for (auto& [neighbor, messages] : waiting_) {
    const link::Link* link = context_.links.find(neighbor);
    if (!link || !link->session()) messages.clear();
    for (; !messages.empty() && link->has_room(); messages.pop_front()) context_.links.send(neighbor, messages.front());
  }
  if (!rounds_.due(context_.clock.now())) return;
  const MeshTime now = context_.clock.mesh();
  open_ = std::max(open_, (now - kClosing).time_since_epoch() / context_.interval);
  for (auto& [key, fingerprints] : sets_.close(open_)) audits_[key].ours.fingerprints = std::move(fingerprints);
  for (auto& [key, audit] : audits_) {
    if (key.first < open_ && !audit.is_over) advance(key, audit);
  }
  while (!audits_.empty() && now > end_of(audits_.begin()->first.first) + kPatience) {
    const auto& [key, audit] = *audits_.begin();
    if (!audit.is_over) accuse(key, audit, std::nullopt);
    audits_.erase(audits_.begin());
  }
}

void Exchange::advance(const Key& key, Audit& audit) {
  const Route& segment = key.second;
  const bool echoes = covers_for_ && std::any_of(segment.begin() + 1, segment.end() - 1, covers_for_);
  if (!audit.ours.summary && (!echoes || audit.is_complete())) {
    if (echoes) audit.ours.fingerprints = audit.theirs.fingerprints;
    send(key, audit.ours);
  }
  if (!audit.is_complete()) return;
  judge(key, audit);
  audit = {.is_over = true};
}

void Exchange::send(const Key& key, Half& ours) {
  const auto& [interval, segment] = key;
  pb::Summary summary;
  for (const RouterId router : segment) summary.add_segment(number(router));
  summary.set_interval(interval);
  summary.set_signer(number(context_.self.id()));
  summary.set_packets(ours.fingerprints.size());
  summary.set_hash(hash_of(ours.fingerprints));
  ours.summary = wire::sign(summary, context_.self.key);
  auto& messages = waiting_[is_first(segment) ? segment[1] : segment[segment.size() - 2]];
  std::span<const uint64_t> rest = ours.fingerprints;
  do {
    const auto some = rest.first(std::min(kPerPiece, rest.size()));
    rest = rest.subspan(some.size());
    pb::SummaryPiece& piece = *messages.emplace_back().mutable_piece();
    *piece.mutable_summary() = *ours.summary;
    piece.set_fingerprints(std::string(text_of(some)));
  } while (!rest.empty());
}

void Exchange::on_piece(RouterId from, const pb::SummaryPiece& piece) {
  const auto summary = wire::peek<pb::Summary>(piece.summary());
  if (!summary || summary->segment_size() < 3) return context_.counters.count(Reject::kMalformed);
  Route segment;
  for (const uint32_t router : summary->segment()) segment.push_back(wire::router_id(router));
  Route way = segment;
  if (summary->signer() != number(way.front())) std::ranges::reverse(way);
  const auto here = std::ranges::find(way, context_.self.id());
  if (here == way.begin() || here == way.end() || here[-1] != from) return context_.counters.count(Reject::kOffRoute);
  if (here + 1 == way.end()) return take({summary->interval(), segment}, piece);
  if (waiting_[here[1]].size() < kMostWaiting) *waiting_[here[1]].emplace_back().mutable_piece() = piece;
}

// Either end may open an audit: the other then answers with an empty set.
void Exchange::take(const Key& key, const pb::SummaryPiece& piece) {
  const auto& [interval, segment] = key;
  if (interval > open_ + 1 || interval < 0 || context_.clock.mesh() > end_of(interval) + kPatience) {
    return context_.counters.count(Reject::kOutOfWindow);
  }
  const auto known = audits_.find(key);
  if (known != audits_.end() && known->second.is_over) return context_.counters.count(Reject::kRepeated);
  if (known == audits_.end() || !known->second.theirs.summary) {
    const wire::Certificate* other =
        context_.topology.certificate(is_first(segment) ? segment.back() : segment.front());
    const auto summary = other ? wire::open<pb::Summary>(piece.summary(), other->key) : std::nullopt;
    if (!summary) return context_.counters.count(Reject::kBadSignature);
    audits_[key].theirs.summary = piece.summary();
    audits_[key].they_say = *summary;
  }
  Fingerprints& set = audits_[key].theirs.fingerprints;
  const Bytes bytes = as_bytes(piece.fingerprints());
  for (size_t at = 0; at + sizeof(uint64_t) <= bytes.size(); at += sizeof(uint64_t)) {
    set.push_back(load<uint64_t>(&bytes[at]));
  }
}

void Exchange::judge(const Key& key, const Audit& audit) {
  const Fingerprints& ours = audit.ours.fingerprints;
  const Fingerprints& theirs = audit.theirs.fingerprints;
  if (hash_of(theirs) != audit.they_say.hash()) return accuse(key, audit, std::nullopt);
  const Difference difference = is_first(key.second) ? compare(ours, theirs) : compare(theirs, ours);
  if (is_too_much(difference)) accuse(key, audit, difference);
}

// A link that failed, or a router that restarted, voids the interval.
bool Exchange::is_steady(const Key& key) const {
  const Instant began = context_.clock.instant_of(end_of(key.first - 1));
  const auto was_down = [&](RouterId a, RouterId b) { return !context_.topology.was_up_since(a, b, began); };
  return std::ranges::adjacent_find(key.second, was_down) == key.second.end();
}

void Exchange::accuse(const Key& key, const Audit& audit, const std::optional<Difference>& difference) {
  if (!audit.ours.summary || !is_steady(key)) return;
  pb::Finding finding;
  *finding.mutable_ours() = *audit.ours.summary;
  if (difference && audit.theirs.summary) {
    *finding.mutable_theirs() = *audit.theirs.summary;
    finding.set_missing(difference->missing);
    finding.set_surplus(difference->surplus);
  }
  pb::Record record;
  record.set_epoch(context_.ledger.next_epoch());
  *record.mutable_accusation()->mutable_finding() = wire::sign(finding, context_.self.key);
  for (const RouterId router : key.second) {
    *record.mutable_accusation()->add_certificates() = context_.topology.certificate(router)->envelope;
  }
  context_.ledger.submit(record, context_.self.id());
}

}  // namespace tallymesh::audit
