#include "dataplane/forward/packet_work.h"

#include "wire/datagram.h"

namespace tallymesh::forward {

void PacketWork::learn(RouterId self, const count::PacketLog::Printer& printer) {
  self_ = self;
  if (!printer_) printer_ = printer;
}

void PacketWork::add(Bytes header, Bytes payload, const crypto::Gcm& cipher, wire::Sealed as) {
  if (stamped_ciphers_.empty() || !stamped_ciphers_.back().is_copy_of(cipher)) stamped_ciphers_.push_back(cipher);
  const auto frame = frames_.take(header.size() + wire::kPacketTagSize + payload.size());
  std::copy_n(header.data(), header.size(), frame.data());
  stamped_.push_back({frame, keeps(payload) ? payload : keep(payload), stamped_ciphers_.size() - 1, as});
}

void PacketWork::encrypt() {
  for (Stamped& one : stamped_) {
    const wire::Packet packet = wire::Packet::parse(one.frame).value();
    wire::encrypt(stamped_ciphers_[one.cipher], packet.header, one.payload, one.as,
                  &one.frame[packet.header.bytes.size()]);
    one.prints = printer_.value()(packet);
  }
}

void PacketWork::forget_encrypted() {
  stamped_.clear();
  stamped_ciphers_.clear();
  frames_.clear();
}

void PacketWork::forget_arrivals() {
  arrivals_.clear();
  examined_.clear();
  payloads_.clear();
  if (new_ciphers_.empty()) return;
  for (const auto& [ingress, cipher] : new_ciphers_.in_order())
    ciphers_.try_emplace(ingress, cipher).first->second = cipher;
  new_ciphers_.clear();
}

void PacketWork::examine(Bytes frames) {
  if (!printer_) return;
  const count::PacketLog::Printer& printer = *printer_;
  examined_.emplace_back(frames, arrivals_.size());
  wire::for_each_frame(frames, [&](Bytes frame) {
    const auto packet = wire::Packet::parse(frame);
    arrivals_.push_back(packet ? examine(*packet, printer) : Arrival());
  });
}

PacketWork::Arrival PacketWork::examine(const wire::Packet& packet, const count::PacketLog::Printer& printer) {
  const wire::RouteView& route = packet.header.route;
  const auto cipher = route.egress() == self_ ? ciphers_.find(route.ingress()) : ciphers_.end();
  if (cipher == ciphers_.end()) return {printer(packet)};
  const auto payload = payloads_.take(packet.payload.size());
  return {printer(packet), &cipher->second, wire::decrypt(cipher->second, packet, payload.data()), payload};
}

const PacketWork::Arrival* PacketWork::arrivals_in(Bytes frames) const {
  for (const auto& [examined, first] : examined_) {
    if (examined.data() == frames.data() && examined.size() == frames.size()) return arrivals_.data() + first;
  }
  return nullptr;
}

}  // namespace tallymesh::forward
