// How the forwarder leaves work to a host's threads, and takes their results: see router/prework.h.
#include "dataplane/forward/forwarder.h"

namespace tallymesh::forward {

void Forwarder::header_into(PacketWork* work) {
  flush();
  stamping_into_ = work;
  if (work) work->learn(self_, tallies_.log.printer());
}

void Forwarder::begin(PacketWork& work) {
  work_ = &work;
  work.learn(self_, tallies_.log.printer());
  const Fib::Hold hold(fib_);
  for (const PacketWork::Stamped& one : work.encrypted()) launch(one.frame, nullptr, &one.prints);
  work.forget_encrypted();
}

// The payload is valid until the next call at least, and means nothing if the packet is forged.
std::pair<wire::Sealed, Bytes> Forwarder::open(const wire::PairKey& key, const wire::Packet& packet,
                                               const Place& place) {
  const crypto::Gcm& cipher = key.cipher_for(packet.header, context_.self.boot);
  if (const PacketWork::Arrival* known = place.known) {
    if (known->cipher && known->cipher->is_copy_of(cipher)) return {known->sealed, known->payload};
    work_->learn(packet.header.route.ingress(), cipher);
  }
  if (opened_.size() < packet.payload.size()) opened_.resize(packet.payload.size());
  return {wire::decrypt(cipher, packet, opened_.data()), Bytes(opened_).first(packet.payload.size())};
}

}  // namespace tallymesh::forward
