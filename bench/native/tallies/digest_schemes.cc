// The designs that lost. Each is given the benefit of every doubt: intervals close at once, summaries go one way
// only, keys never change, and a sketch stops at the very symbol that suffices.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "crypto/fast.h"
#include "sha256.h"
#include "tallies/rateless_iblt.h"
#include "tallies/scheme.h"

namespace tallymesh::bench {
namespace {

constexpr size_t kSummaryHeader = 24;  // segment, interval and boot id
constexpr size_t kNotedBytes = 16;     // of a digest

// What an end must keep to say what a fingerprint was.
struct Kept {
  uint32_t sequence;
  CustomerId customer;
};

struct End {
  uint64_t sum = 0;
  std::vector<uint64_t> fingerprints;
  std::vector<Kept> kept;
};

struct Segment {
  size_t first;
  size_t last;
  crypto::ShortMac key;
  End sent;
  End received;
  std::vector<crypto::Digest> notes;

  bool spans_middle() const { return first < kMiddle && kMiddle < last; }
};

class DigestScheme final : public Scheme {
 public:
  DigestScheme(Summary summary, Scope scope) : summary_(summary) {
    for (size_t first = 0; first < kRouters; ++first) {
      for (size_t last = first + 2; last < kRouters; ++last) {
        const crypto::ShortMac key({static_cast<uint8_t>(first), static_cast<uint8_t>(last)});
        if (scope == Scope::kRoute ? last - first == kRouters - 1 : last - first <= 3) {
          segments_.push_back({first, last, key});
          is_end_[first] = is_end_[last] = true;
        }
      }
    }
  }

  void carry(Bytes payload, Fate fate) override {
    frame_.clear();
    wire::RouteHeader::put(frame_, route_, {}, sequence_++, {});
    put(frame_, crypto::Gcm::Tag{});
    append(frame_, payload);
    const wire::Packet packet = wire::Packet::parse(frame_).value();
    for (size_t at = 0; at < kMiddle; ++at) visit(at, packet, true);
    visit(kMiddle, packet, fate != Fate::kOverflows);
    if (fate == Fate::kOverflows && summary_ == Summary::kKeyedSum) note(fast_sha256(packet.bytes));
    pass_middle(packet, fate, [&](const wire::Packet& passed) {
      for (size_t at = kMiddle + 1; at < kRouters; ++at) visit(at, passed, true);
    });
  }

  void advance(Duration now) override {
    if (now < closes_) return;
    closes_ += kInterval;
    const Segment* reported = &*std::find_if(segments_.rbegin(), segments_.rend(), std::mem_fn(&Segment::spans_middle));
    for (Segment& segment : segments_) {
      Findings unreported;
      close(segment, &segment == reported ? findings : unreported);
      segment = {segment.first, segment.last, segment.key};
    }
  }

 private:
  void visit(size_t at, const wire::Packet& packet, bool sends) {
    if (!is_end_[at]) return;
    const crypto::Digest digest = fast_sha256(packet.bytes);
    for (Segment& segment : segments_) {
      if (segment.last != at && !(segment.first == at && sends)) continue;
      End& end = segment.first == at ? segment.sent : segment.received;
      const uint64_t fingerprint = segment.key(Bytes(digest).first(kNotedBytes));
      end.sum += fingerprint;
      // Even with sums, the first router must be able to check that noted packets are ones that it sent.
      if (summary_ != Summary::kKeyedSum || segment.first == at) end.fingerprints.push_back(fingerprint);
      if (summary_ == Summary::kSketch)
        end.kept.push_back({packet.header.sequence, load<CustomerId>(packet.payload.data())});
    }
  }

  void note(const crypto::Digest& digest) {
    for (Segment& segment : segments_) {
      if (segment.spans_middle()) segment.notes.push_back(digest);
    }
  }

  void close(Segment& segment, Findings& found) {
    if (segment.sent.fingerprints.empty()) return;
    switch (summary_) {
      case Summary::kFullSet:
        return compare_sets(segment, found);
      case Summary::kKeyedSum:
        return balance_sums(segment, found);
      case Summary::kSketch:
        return reconcile_sketches(segment, found);
    }
  }

  // A set does not say whose a packet was, so all goes to the first customer.
  void compare_sets(Segment& segment, Findings& found) {
    std::ranges::sort(segment.sent.fingerprints);
    std::ranges::sort(segment.received.fingerprints);
    send_signed(segment.received.fingerprints.size() * sizeof(uint64_t), segment.last - segment.first);
    std::vector<uint64_t> missing;
    std::ranges::set_difference(segment.sent.fingerprints, segment.received.fingerprints, std::back_inserter(missing));
    found.harm[{}].dropped += missing.size();
  }

  // Every router inside the segment signs a note, even an empty one: else an accuser could leave one out.
  void balance_sums(const Segment& segment, Findings& found) {
    send_signed(3 * sizeof(uint64_t), segment.last - segment.first);
    for (size_t at = segment.first + 1; at < segment.last; ++at) {
      send_signed(at == kMiddle ? segment.notes.size() * kNotedBytes : 0, at - segment.first);
    }
    absl::flat_hash_set<uint64_t> noted;
    for (const crypto::Digest& digest : segment.notes) noted.insert(segment.key(Bytes(digest).first(kNotedBytes)));
    uint64_t sum = segment.received.sum;
    for (const uint64_t fingerprint : segment.sent.fingerprints) sum += noted.contains(fingerprint) ? fingerprint : 0;
    if (sum == segment.sent.sum) found.noted += noted.size();
  }

  void reconcile_sketches(const Segment& segment, Findings& found) {
    const Reconciliation result = reconcile(Encoder(segment.sent.fingerprints), Encoder(segment.received.fingerprints));
    send_signed(result.symbols * Symbol::kWireBytes, segment.last - segment.first);
    const size_t differences = result.only_ours.size() + result.only_theirs.size();
    costs.differences += differences;
    costs.symbols += differences > 0 ? result.symbols : 0;
    absl::flat_hash_map<uint32_t, CustomerId> missing;
    for (const Kept& kept : look_up(result.only_ours, segment.sent)) missing[kept.sequence] = kept.customer;
    for (const Kept& kept : look_up(result.only_theirs, segment.received)) {
      const auto original = missing.extract(kept.sequence);
      original ? ++found.harm[original.mapped()].altered : ++found.harm[kept.customer].invented;
    }
    for (const auto& [sequence, customer] : missing) ++found.harm[customer].dropped;
  }

  static std::vector<Kept> look_up(const std::vector<uint64_t>& fingerprints, const End& end) {
    const absl::flat_hash_set<uint64_t> sought(fingerprints.begin(), fingerprints.end());
    std::vector<Kept> found;
    for (size_t at = 0; at < end.kept.size() && found.size() < sought.size(); ++at) {
      if (sought.contains(end.fingerprints[at])) found.push_back(end.kept[at]);
    }
    return found;
  }

  // Signatures are counted and not made, as the segments between one pair of routers could share one.
  void send_signed(size_t bytes, size_t links) {
    costs.bytes += (kSummaryHeader + bytes + 64) * links;
    costs.public_key_operations += 2;
  }

  Summary summary_;
  std::vector<Segment> segments_;
  std::array<bool, kRouters> is_end_{};
  Route route_ = Route(kRouters);
  uint32_t sequence_ = 0;
  Duration closes_ = kInterval;
  Buffer frame_;
};

}  // namespace

std::unique_ptr<Scheme> make_digest_scheme(Summary summary, Scope scope) {
  return std::make_unique<DigestScheme>(summary, scope);
}

}  // namespace tallymesh::bench
