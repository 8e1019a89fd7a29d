// One end of one probed circuit, as a state machine that the host runs beside its Router. Every router that has the
// feature answers probes, and sends its own only with terms.
#pragma once

#include "control/probe/receiver.h"
#include "control/probe/sender.h"
#include "dataplane/link/probe_counts.h"

namespace tallymesh::probe {

class Circuit {
 public:
  // As Channel's.
  Circuit(Ends ends, const crypto::SecretKey& key, const crypto::Secret& seed, Outlet& outlet,
          const std::optional<Sender::Terms>& terms)
      : channel_(std::move(ends), key, seed, outlet) {
    if (terms) sender_.emplace(channel_, *terms);
  }
  Circuit(const Circuit&) = delete;

  // On a packet's path.
  void on_datagram(Bytes datagram) { counts_.on_datagram(datagram); }

  // A box has answered a datagram from that port with ICMP. `quoted` is as much of its payload as the box gave back.
  void on_time_exceeded(Instant now, size_t port, const wire::Address& from, Bytes quoted) {
    constexpr size_t kAt = wire::LinkProbe::kKindAt;
    const bool is_of_a_loop = quoted.size() > kAt && quoted[0] == wire::LinkProbe::kType &&
                              quoted[kAt] != static_cast<uint8_t>(wire::LinkProbe::Kind::kTrace);
    if (sender_ && !is_of_a_loop) sender_->on_time_exceeded(now, port, from);
  }

  // At least every 20 ms.
  void poll(Instant now, MeshTime time) {
    counts_.take_words([&](const wire::LinkProbe& word) {
      receiver_.on_word(now, time, word);
      if (sender_) sender_->on_word(now, time, word);
    });
    if (sender_) sender_->poll(now);
  }

  const Ends& ends() const { return channel_.ends; }
  // Null if it only answers.
  const Sender* sender() const { return sender_ ? &*sender_ : nullptr; }

 private:
  Channel channel_;
  link::ProbeCounts counts_{ends().neighbor.id, ends().circuit, channel_.tags()};
  Receiver receiver_{channel_, counts_};
  std::optional<Sender> sender_;
};

}  // namespace tallymesh::probe
