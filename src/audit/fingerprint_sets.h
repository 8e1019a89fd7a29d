// A fingerprint of every packet, for each segment of 3 to k + 2 routers that begins or ends here, and each interval.
#pragma once

#include <absl/container/node_hash_map.h>

#include "audit/context.h"
#include "crypto/fast.h"
#include "wire/packet.h"

namespace tallymesh::audit {

// Of the stamp, so that neither skew nor packets in flight unbalance a pair of sets.
using Interval = int64_t;
using Fingerprints = std::vector<uint64_t>;

class FingerprintSets {
 public:
  explicit FingerprintSets(Context& context) : context_(context) {}

  static crypto::Digest digest_of(const wire::Packet& packet);

  // For the segments that end, or begin, at this position of the packet's route.
  void received(const wire::Packet& packet, size_t position, const crypto::Digest& digest);
  void sent(const wire::Packet& packet, size_t position, const crypto::Digest& digest);

  // Hands over the sets of the intervals before `open`, sorted. Those take no more packets.
  std::map<std::pair<Interval, Route>, Fingerprints> close(Interval open);

 private:
  struct Set {
    std::optional<crypto::ShortMac> key;  // known to the two ends only, and new for each interval
    Fingerprints fingerprints;
  };

  void add(const wire::Packet& packet, size_t first, size_t routers, const crypto::Digest& digest);
  std::optional<crypto::ShortMac> key_for(RouterId other_end, Interval interval);
  size_t longest() const { return context_.self.certificate.max_adjacent + 2; }

  Context& context_;
  Interval open_ = 0;
  std::map<Interval, absl::node_hash_map<std::string, Set>> sets_;  // by the segment's bytes in a stamp
  std::map<crypto::PublicKey, std::optional<crypto::Secret>> shared_;
};

}  // namespace tallymesh::audit
