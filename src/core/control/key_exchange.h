// Agrees on the secret that this router shares with each other one, and hands it to the worker.
#pragma once

#include "boundary/keys.h"
#include "control/context.h"

namespace tallymesh::control {

class KeyExchange final : public boundary::KeyEvents {
 public:
  explicit KeyExchange(Context& context) : context_(context) {}
  KeyExchange(const KeyExchange&) = delete;

  // Agrees on a few keys ahead of their first packet. Left to the packets, a large mesh's key exchanges all fall into
  // one turn, which is then long enough to look like a failure. But a worker that runs apart cannot wait for a key: it
  // drops that router's packets, and what it counts is never compared. So it gets every router's, and at once.
  void poll() {
    const bool is_for_all = context_.counts.is_apart();
    if (!is_for_all && !context_.self.certificate.has_prefixes) return;
    const routing::Map& map = context_.topology;
    if (std::exchange(certificates_seen_, map.certificates_seen()) != map.certificates_seen()) unprepared_ = map.size();
    const uint64_t enough = crypto::work().key_exchanges + kPreparedAtOnce;
    for (size_t looked = 0; unprepared_ > 0; ++looked, --unprepared_) {
      if (!is_for_all && (looked == kLookedAtOnce || crypto::work().key_exchanges >= enough)) return;
      next_ = next_ + 1 < map.size() ? next_ + 1 : 0;
      const wire::Certificate* certificate = map.certificate(wire::router_id(next_));
      if (certificate && (is_for_all || certificate->has_prefixes)) on({*certificate});
    }
  }

 private:
  static constexpr uint64_t kPreparedAtOnce = 4;
  static constexpr size_t kLookedAtOnce = 32;

  void on(const boundary::KeyMissing& event) override {
    const wire::Certificate& other = event.certificate;
    next_serials_.resize(std::max<size_t>(next_serials_.size(), number(other.id) + 1));
    uint32_t& next_serial = next_serials_[number(other.id)];
    if (other.serial < next_serial) return;
    next_serial = other.serial + 1;
    const boundary::SetKey command{other, context_.self.key.shared_with(other.exchange_key)};
    context_.counts->execute(command);
  }

  Context& context_;
  std::vector<uint32_t> next_serials_;  // by router: after that of the certificate whose key the worker has
  size_t next_ = 0;
  size_t unprepared_ = 0;  // routers still to be looked at, since a certificate last came
  uint64_t certificates_seen_ = 0;
};

}  // namespace tallymesh::control
