#include "dataplane/forward/forwarder.h"

#include "base/search.h"
#include "wire/packed_report.h"

namespace tallymesh::forward {
namespace {

using Fate = count::PacketLog::Fate;
using Protection = RouteCache::Protection;

}  // namespace

Forwarder::Forwarder(count::Context& context, count::Tallies& tallies, boundary::PacketEvents& events,
                     Customers& customers, size_t mtu, size_t reroute_buffer_bytes, Edge edge)
    : context_(context),
      tallies_(tallies),
      counters_(context.counters),
      self_(context.self.id()),
      events_(events),
      customers_(customers),
      mtu_(mtu),
      edge_(std::move(edge)),
      recent_(context.clock, reroute_buffer_bytes) {
  tallies_.egress.set_sender([this](Bytes report) {
    if (!context_.summaries_only) on_report(std::nullopt, report);
  });
}

void Forwarder::on_customer_packet(Bytes packet) {
  ++counters_.packets_offered;
  const auto ip_header = wire::IpHeader::parse(packet);
  if (!ip_header) return counters_.count(Drop::kNotIp);
  if (packet.size() > mtu_) return on_oversize(packet, *ip_header);
  customers_.prefetch(ip_header->source);
  Offer& offer = offers_[offered_];
  offer.next_hops = edge_.next_hops(*ip_header);
  owners_.prefetch(*ip_header, offer.next_hops);
  // The host's word to its own link is no customer's packet, and goes nowhere unless the host names a gateway for it.
  const auto is_direct = [&](const wire::Address& hop) { return hop == ip_header->destination; };
  if (wire::is_multicast_on_its_link(packet) && (wire::is_from_its_link(packet) || edge_.is_own(ip_header->source)) &&
      std::ranges::all_of(offer.next_hops, is_direct))
    return counters_.count(Drop::kNoRoute);
  ++offered_;
  offer.packet = keep_until_flush(packet);
  offer.ip_header = *ip_header;
  if (offered_ == kBatch || offered_bytes_.size() > kBatchBytes) flush();
}

Bytes Forwarder::keep_until_flush(Bytes packet) {
  if (stamping_into_ && stamping_into_->keeps(packet)) return packet;
  offered_bytes_.reserve(kBatchBytes + mtu_);  // so that none of them moves
  append(offered_bytes_, packet);
  return Bytes(offered_bytes_).last(packet.size());
}

void Forwarder::flush() {
  if (offered_ == 0) return;
  const auto offers = std::span(offers_).first(std::exchange(offered_, 0));
  for (Offer& offer : offers) offer.customer = customers_.count(offer.ip_header.source);
  take(offers);
  offered_bytes_.clear();
}

std::optional<RouterId> Forwarder::egress_for(const wire::IpHeader& ip_header, const wire::NextHops& next_hops) {
  const auto egress = owners_.egress_of(ip_header, next_hops);
  // If this router is the egress, its host has no other way for the packet, and would hand it back until its TTL ends.
  return egress != self_ && context_.links.caught_up() ? egress : std::nullopt;
}

void Forwarder::refuse(CustomerId customer, Drop reason, pb::Loss::Cause cause) {
  counters_.count(reason);
  ++counters_.packets_refused;
  tallies_.ingress.losses().add(customer, cause);
}

void Forwarder::admit(Offer& offer) {
  offer.route.clear();
  offer.egress = egress_for(offer.ip_header, offer.next_hops);
  if (!offer.egress) return refuse(offer.customer, Drop::kNoRoute, pb::Loss::NO_ROUTE);
  if (offer.was_held || intake_.admits(context_.clock.now(), context_.links.overload().admitted_fraction())) return;
  if (intake_.spares(context_.clock.now(), {*offer.egress, offer.customer})) return;
  refuse(offer.customer, Drop::kShed, pb::Loss::OVERLOAD);
  offer.egress.reset();
}

void Forwarder::choose_route(Offer& offer) {
  if (!offer.egress) return;
  if (!routes_.serves(*offer.egress)) return hold_back(offer);
  const auto [route, bucket] = routes_.take(*offer.egress, offer.ip_header.flow, offer.packet.size());
  offer.route = route;
  offer.bucket = bucket;
  if (route.empty()) refuse(offer.customer, Drop::kNoRoute, pb::Loss::NO_ROUTE);
}

Protection Forwarder::protection_of(const Offer& offer) {
  // Every customer's routes hang on this host's BGP, and a surge is seldom in the line of the rescued.
  if (wire::is_network_control(offer.packet) && edge_.is_own(offer.ip_header.source))
    return context_.clock.now() < conditions_.rescued_crowded_until ? Protection::kProtected : Protection::kRescued;
  if (offer.ip_header.is_expedited()) return Protection::kNone;
  return routes_.protection_of(offer.route.back(), offer.customer, offer.ip_header.flow);
}

void Forwarder::enter(const Offer& offer) {
  const Bytes packet = offer.packet;
  const wire::IpHeader& ip_header = offer.ip_header;
  const wire::Class traffic_class = ip_header.is_expedited() ? wire::Class::kExpedited : wire::Class::kOrdinary;
  count::Sender sender{offer.customer, offer.bucket, false, ip_header.is_ecn_capable(), traffic_class, ip_header.flow};
  sender.length = static_cast<uint16_t>(packet.size());
  sender.rank = ranks_.add(context_.clock.now(), sender.customer, sender.flow, packet.size());
  const Protection protection = protection_of(offer);
  if (protection != Protection::kNone) sender.traffic_class = wire::Class::kProtected;
  sender.is_rescued = protection == Protection::kRescued;
  originate(offer.route, packet, sender, &offer);
  if (sampler_.takes(context_.clock.now(), offer.route.back(), sender))
    events_.on(boundary::Sampled{offer.route.back(), sender, packet});
}

void Forwarder::on_oversize(Bytes packet, const wire::IpHeader& ip_header) {
  if (!egress_for(ip_header, edge_.next_hops(ip_header)))
    return refuse(customers_.count(ip_header.source), Drop::kNoRoute, pb::Loss::NO_ROUTE);
  const auto mtu = static_cast<uint16_t>(mtu_);
  const std::vector<Buffer> pieces = wire::fragment(packet, mtu);
  if (pieces.empty()) {
    refuse(customers_.count(ip_header.source), Drop::kTooBig, pb::Loss::TOO_BIG);
    const Buffer answer = icmp_.take(context_.clock.now()) ? wire::too_big_answer(packet, mtu) : Buffer();
    if (!answer.empty()) edge_.deliver(answer, self_, [] { return false; });
    return;
  }
  --counters_.packets_offered;  // each piece counts instead
  for (const Buffer& piece : pieces) on_customer_packet(piece);
}

// The sender has the payload's length. With the `offer` of a customer's packet, that is kept for a while.
void Forwarder::originate(const Route& chosen, Bytes payload, const count::Sender& sender, const Offer* offer) {
  const Route& route = hooks_.on_route && !sender.is_copy ? hooks_.on_route(chosen) : chosen;
  if (route.size() < 2 || route.size() > wire::kMaxRoute) return;
  counters_.repeats_made += sender.holds_resends;
  if (sender.is_copy) {
    ++counters_.copies_made;
    counters_.copy_packet_hops += route.size() - 1;
    counters_.copy_bytes += payload.size() * (route.size() - 1);
  }
  const wire::PairKey* key = context_.keys.key_for(route.back());
  if (!key) return counters_.count(Drop::kNoRoute);
  const Fib::Hold hold(fib_);
  Fib::Entry& entry = offer && &route == &offer->route ? *offer->entry : fib_.find(wire::RouteView(route));
  frame_.clear();
  const BootId egress = tallies_.ingress.stamp(frame_, route, sender, entry.run);
  const auto parsed = wire::RouteHeader::parse(frame_);
  const wire::RouteHeader& header = parsed.value();
  const RouteHash hash = filter_.hash_of(wire::RouteView(route));
  const auto [run, sequence] = std::pair(header.run, header.sequence);
  const wire::Sealed as = sender.is_copy ? wire::Sealed::kCopy : wire::Sealed::kReal;
  const crypto::Gcm& cipher = key->cipher_for(header, egress);
  if (stamping_into_) {
    stamping_into_->add(frame_, payload, cipher, as);
  } else {
    launch(seal(header, payload, cipher, as), &entry, nullptr);
  }
  if (offer) recent_.keep(offer->route.back(), {hash, egress, run, sequence, sender}, payload);
}

Bytes Forwarder::seal(const wire::RouteHeader& header, Bytes payload, const crypto::Gcm& cipher, wire::Sealed as) {
  const size_t size = header.bytes.size() + wire::kPacketTagSize + payload.size();
  if (sealed_.size() < size) sealed_.resize(size);
  std::copy_n(header.bytes.data(), header.bytes.size(), sealed_.data());
  wire::encrypt(cipher, header, payload, as, &sealed_[header.bytes.size()]);
  return Bytes(sealed_).first(size);
}

// The table must be held, and is searched if there is no entry.
void Forwarder::launch(Bytes frame, Fib::Entry* entry, const count::PacketLog::Prints* prints) {
  const auto packet = wire::Packet::parse(frame);
  Place place{entry ? entry : &fib_.find(packet.value().header.route)};
  if (log(self_, packet.value(), place, prints)) pass_on(packet.value(), place);
}

// For traces a packet ends at its deadline, as if it had been dropped. For its customer and the summaries it goes on.
// Promise 1: so it is in the logs of both ends of a link, or in neither. False if the log is full, and it must not go
// on.
inline bool Forwarder::log(RouterId from, const wire::Packet& packet, Place& place,
                           const count::PacketLog::Prints* prints) {
  if (place.metadata.is_untraced) return true;
  const auto [age, is_logged] = tallies_.log.took(from, packet, prints);
  const Duration off = std::chrono::abs(age);
  if (off > count::deadline(0) &&
      off > count::deadline(place.position() + context_.links.overload().is_input_stale())) {
    if (is_logged) tallies_.log.lost(from, packet, Fate::kExpired);
    place.metadata.is_untraced = true;
    return true;
  }
  if (!is_logged) counters_.count(Drop::kOverflow);
  return is_logged;
}

void Forwarder::on_frame(RouterId from, Bytes frame, const wire::FrameMetadata& metadata) {
  const Fib::Hold hold(fib_);
  Frames frames;
  frames.emplace_back(frame, metadata, fib_);
  take(from, frames);
}

bool Forwarder::on_frames(RouterId from, Bytes content) {
  const Fib::Hold hold(fib_);
  Frames frames;
  const PacketWork::Arrival* known = work_ ? work_->arrivals_in(content) : nullptr;
  const bool is_whole = wire::for_each_frame(content, [&](Bytes frame, const wire::FrameMetadata& metadata) {
    frames.emplace_back(frame, metadata, fib_);
    if (known) frames.back().place.known = known++;
    if (frames.size() == kBatch) take(from, frames);
  });
  take(from, frames);
  return is_whole;
}

void Forwarder::show_to_drains(std::span<const Frame> frames) {
  for (const Frame& frame : frames) {
    if (!frame.packet) continue;
    if (!frame.packet->payload.empty()) {
      events_.on(boundary::Carried{frame.packet->header.route.copy(), frame.place.position()});
    } else if (!frame.ends_here()) {
      events_.on(boundary::ProbePassed{});
    }
  }
}

// Whatever a correct predecessor may send is logged before anything else can happen to it: it has our ACK.
void Forwarder::on_packet(RouterId from, const wire::Packet& packet, Place& place) {
  ++counters_.packets_received;
  const wire::RouteView& route = packet.header.route;
  const size_t position = place.position();
  if (position == 0 || route[position - 1] != from) return on_off_route(from, route.copy());
  const auto [is_on_time, has_room] =
      tallies_.segment_counters.on_arrival(packet, position, place.metadata, place.entry->cached_counters);
  if (!is_on_time) context_.links.find(from)->on_late_packet();
  if (!log(from, packet, place, place.known ? &place.known->prints : nullptr)) return;
  if (!has_room) return drop(packet, place.metadata, Drop::kTooManySegments, Fate::kUnroutable);
  if (position + 1 == route.size()) return arrive(packet, place);
  if (is_transit_hooked_ && !hooks_.on_transit(packet, place.metadata)) return counters_.count(Drop::kTakenByStage);
  pass_on(packet, place);
}

// Whatever an ingress writes, a correct router sends a packet only over a link of its route. So no queue excuses this.
void Forwarder::on_off_route(RouterId from, const Route& route) {
  counters_.count(Drop::kOffRoute);
  const Route link{from, self_};
  if (!position_in(route, link)) events_.on(boundary::Misrouted{from});
}

void Forwarder::pass_on(const wire::Packet& packet, Place& place) {
  const size_t position = place.position();
  const auto [objection, is_enforced] = filter_.check(packet.header.route, position, place.entry->cleared);
  if (is_enforced) return drop(packet, place.metadata, *objection, Fate::kRefused);
  if (!tallies_.segment_counters.on_departure(packet, position, objection.has_value(), place.metadata,
                                              place.entry->cached_counters))
    return drop(packet, place.metadata, Drop::kTooManySegments, Fate::kUnroutable);
  link::Link* link = context_.links.find(packet.header.route[position + 1]);
  link::Origin origin = link::Origin::of(packet.header, position, place.metadata);
  origin.is_kept = origin.traffic_class == wire::Class::kProtected && tallies_.guarantees.add(packet, position);
  if (origin.traffic_class == wire::Class::kProtected && context_.table.verdicts.is_convicted(origin.router))
    origin.traffic_class = wire::Class::kOrdinary;
  const auto refusal = link ? link->send_frame(origin, packet.bytes, packet.payload.size()) : Drop::kLinkDown;
  if (refusal)
    return drop(packet, place.metadata, *refusal, refusal == Drop::kOverflow ? Fate::kOverflow : Fate::kUnroutable);
  onward_loads_.add(packet, position, place.entry->onward_bytes);
}

void Forwarder::arrive(const wire::Packet& packet, const Place& place) {
  const Duration age = context_.clock.packet_time() - wire::nearest(packet.header.time, context_.clock.packet_time());
  if (std::chrono::abs(age) > limits::kOldestPacket)
    return drop(packet, place.metadata, Drop::kExpired, Fate::kExpired);
  const bool is_marked = place.metadata.is_congested && packet.header.ecn_capable;
  const bool is_traced = !place.metadata.is_untraced;
  const wire::PairKey* key = context_.keys.key_for(packet.header.route.ingress());
  if (!key) return drop(packet, place.metadata, Drop::kUnknownIngress, Fate::kUnroutable);
  const auto [sealed, payload] = open(*key, packet, place);
  if (sealed == wire::Sealed::kForged) {
    const bool is_forged = tallies_.egress.on_forged(packet.header, is_traced);
    // A probe or a probe for an earlier boot has nothing to deliver, and has drawn its report.
    if (is_forged || !packet.payload.empty()) {
      counters_.count(is_forged ? Drop::kForged : Drop::kMaybeReplayed);
    } else {
      ++counters_.copies_absorbed;
    }
    if (is_traced) events_.on(boundary::Surplus{packet});  // of a sound packet, the trace shows nothing
  } else if (!tallies_.egress.can_remember(packet.header, place.entry->run)) {
    drop(packet, place.metadata, Drop::kMaybeReplayed, Fate::kExpired);
  } else if (!tallies_.egress.on_packet(packet, age, is_marked, place.entry->run)) {
    counters_.count(Drop::kDuplicate);
    if (is_traced) events_.on(boundary::Surplus{packet});
  } else if (sealed == wire::Sealed::kCopy || payload.empty()) {
    ++counters_.copies_absorbed;
  } else {
    on_payload(packet.header, payload, is_marked);
  }
}

void Forwarder::on_payload(const wire::RouteHeader& header, Bytes payload, bool is_marked) {
  const RouterId ingress = header.route.ingress();
  if (Resent::holds_resends(payload)) {
    const std::vector<Bytes> packets = resent_.take(ingress, payload);
    ++counters_.repeats_absorbed;
    counters_.repeats_made += packets.size();
    for (const Bytes packet : packets) deliver(ingress, packet, false);
  } else if (resent_.has(ingress, header.run, header.sequence)) {
    ++counters_.repeats_absorbed;
  } else {
    deliver(ingress, payload, is_marked);
  }
}

void Forwarder::deliver(RouterId ingress, Bytes packet, bool is_marked) {
  ++counters_.packets_delivered;
  const bool drops = context_.self.certificate.source_check == pb::Certificate::DROP;
  const auto source = drops ? std::optional(owners_.source_of(packet, ingress)) : std::nullopt;
  if (source == Source::kForged) {
    counters_.count(Drop::kSpoofed);  // like the firewall's, these count as delivered too
    return tallies_.egress.on_undelivered(ingress, 1);
  }
  const auto has_anothers_source = [&] {
    return (source ? *source : owners_.source_of(packet, ingress)) != Source::kOwn;
  };
  if (!is_marked) return edge_.deliver(packet, ingress, has_anothers_source);
  // Only here does a mark enter the packet, after every check.
  marked_.assign(packet.begin(), packet.end());
  if (wire::IpHeader::parse(packet)) wire::mark_congested(marked_);
  edge_.deliver(marked_, ingress, has_anothers_source);
}

void Forwarder::drop(const wire::Packet& packet, const wire::FrameMetadata& metadata, Drop reason, Fate fate) {
  counters_.count(reason);
  note_loss(packet, metadata, fate);
}

void Forwarder::note_loss(const wire::Packet& packet, const wire::FrameMetadata& metadata, Fate fate) {
  const auto position = packet.header.route.position_of(self_);
  if (!position) return;
  if (!metadata.is_untraced) tallies_.log.lost(packet.header.route[*position == 0 ? 0 : *position - 1], packet, fate);
  if (fate != Fate::kOverflow) return;
  tallies_.notes.on_overflow(packet.header);
  tallies_.overflows.add(packet.header, *position, metadata);
}

// A wire is measured only once it overflows, and what it has dropped by then may be too much to repair in time. That is
// pleaded as overflow too. The log still says only what is certain.
void Forwarder::on_given_up(Bytes frame, const wire::FrameMetadata& metadata) {
  const auto packet = wire::Packet::parse(frame);
  if (!packet) return;
  note_loss(*packet, metadata, Fate::kUnsure);
  const size_t position = packet->header.route.position_of(self_).value_or(packet->header.route.size());
  const link::Link* link =
      position + 1 < packet->header.route.size() ? context_.links.find(packet->header.route[position + 1]) : nullptr;
  if (!link || !link->pleads_given_up()) return;
  tallies_.notes.on_overflow(packet->header);
  tallies_.overflows.add(packet->header, position, metadata);
}

void Forwarder::on_overflow(Bytes frame, const wire::FrameMetadata& metadata) {
  if (const auto packet = wire::Packet::parse(frame)) drop(*packet, metadata, Drop::kOverflow, Fate::kOverflow);
}

// `from` is empty for a report that this router has just written.
void Forwarder::on_report(std::optional<RouterId> from, Bytes frame) {
  if (from && wire::Notice::is_one(frame)) return notices_.on_frame(*from, frame);
  const bool is_packed = from && wire::is_packed_report(frame);
  const wire::SmallFrame unpacked = is_packed ? wire::unpack_report(frame, *from, self_) : wire::SmallFrame();
  if (is_packed) frame = unpacked;
  const auto report = wire::Report::skim(frame);
  if (!report) return counters_.count(Reject::kMalformed);
  const wire::RouteView& route = report->route;
  const Fib::Hold hold(fib_);
  const Fib::Key key = fib_.key_of(route);
  const auto position = route.position_of(self_);
  if (!position || (from && (*position + 1 == route.size() || route[*position + 1] != *from))) {
    return counters_.count(Reject::kOffRoute);
  }
  if (from && context_.clock.now() < conditions_.outage_until) tallies_.segment_counters.on_report(route, *position);
  if (*position > 0 && hooks_.on_report && !hooks_.on_report(frame)) return;
  const Buffer annotated = tallies_.notes.annotate(*report, frame, *position);
  if (*position == 0) {
    const auto whole = annotated.empty() ? std::nullopt : wire::Report::skim(annotated);
    return tallies_.ingress.on_report(whole ? *whole : *report);
  }
  if (filter_.refuses_report(route, fib_.find(route, key).cleared)) return counters_.count(Reject::kOffRoute);
  link::Link* link = context_.links.find(route[*position - 1]);
  const bool note_fits = !annotated.empty() && annotated.size() <= mtu_;
  const link::Origin origin{
      .router = route.egress(), .hops = static_cast<uint8_t>(route.size() - *position), .is_report = true};
  Bytes onward = note_fits ? Bytes(annotated) : frame;
  const wire::SmallFrame packed = report->is_short ? wire::pack_report(onward, *position - 1) : wire::SmallFrame();
  if (report->is_short) onward = packed;
  if (link && !link->send_frame(origin, onward, 0)) counters_.control.reports.add(onward.size());
}

void Forwarder::on_notice(const wire::Notice& notice) {
  if (tallies_.ingress.on_notice(notice.route, notice.run))
    events_.on(boundary::Silence{notice, tallies_.ingress.flight_time(notice.route), recent_.has_all_after()});
}

void Forwarder::refresh() {
  filter_.poll();
  if (fib_ticks_.due(context_.clock.now())) fib_.tick();
  resent_.poll();
}

void Forwarder::poll() {
  tallies_.egress.poll();
  if (context_.summaries_only) return;
  for (const auto& [route, sender] : tallies_.ingress.poll()) originate(route, {}, sender);
}

}  // namespace tallymesh::forward
