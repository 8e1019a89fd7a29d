#include "boundary/sample.h"

#include <numeric>

namespace tallymesh::count {
namespace {

constexpr int kPrintBits = 26;  // the label stands above them
static_assert(2 * (limits::kShares + limits::kVictimShares) <= 1 << (32 - kPrintBits));

uint32_t label_of(Way way, size_t share) { return static_cast<uint32_t>(2 * share) + (way == &Entry::arrived); }

uint32_t at(const auto& list, size_t index) {
  return std::cmp_less(index, list.size()) ? list[static_cast<int>(index)] : 0;
}

uint32_t shares_with_loss(const pb::Summary::Count& sent, const pb::Summary::Count& arrived) {
  uint32_t shares = 0;
  for (size_t share = 0; share < limits::kShares + limits::kVictimShares; ++share) {
    if (at(arrived.packets(), share) < at(sent.packets(), share)) shares |= 1U << share;
  }
  return shares;
}

double packets_in(const pb::Summary::Count& count) {
  return std::reduce(count.packets().begin(), count.packets().end(), 0.0);
}

// A filter that is wider than what is sent of it looks at a part of the packets, and so never fills up.
std::string bits_of(std::span<const uint32_t> prints, uint32_t width) {
  std::string bits(std::min<size_t>(width, limits::kLargestFilter) / 8, '\0');
  for (const uint32_t print : prints) {
    const size_t bit = uint64_t{print % (1U << kPrintBits)} * width >> kPrintBits;
    if (bit / 8 < bits.size()) bits[bit / 8] = static_cast<char>(bits[bit / 8] | 1 << bit % 8);
  }
  return bits;
}

// `growth`: how many were sent for each of these.
pb::Sample::Filter filter_of(std::span<const uint32_t> prints, uint32_t shares, double growth) {
  const double sent = std::min(static_cast<double>(prints.size()) * growth, double{1 << kPrintBits});
  const double roomy = std::clamp<double>(limits::kFilterBits * sent, limits::kSmallestFilter, limits::kLargestFilter);
  pb::Sample::Filter filter;
  filter.set_shares(shares);
  filter.set_width(static_cast<uint32_t>(std::max(roomy, sent)) / 8 * 8);
  filter.set_bits(bits_of(prints, filter.width()));
  return filter;
}

bool has_other_bit(std::string_view arrived, std::string_view sent) {
  return !std::ranges::equal(arrived, sent, [](char came, char went) { return (came & ~went) == 0; });
}

}  // namespace

void keep_print(Entry& entry, Way way, size_t share, uint64_t fingerprint) {
  entry.prints.push_back(label_of(way, share) << kPrintBits | static_cast<uint32_t>(fingerprint >> (64 - kPrintBits)));
}

void drop_prints(Entry& entry, Way way, size_t share) {
  const auto is_of_share = [&](uint32_t print) { return print >> kPrintBits == label_of(way, share); };
  entry.prints.erase(std::remove_if(entry.prints.begin(), entry.prints.end(), is_of_share), entry.prints.end());
}

pb::Sample Sample::for_opening() const {
  pb::Sample sample;
  for (const Entry& entry : entries_) {
    uint32_t large = 0;
    for (size_t share = 0; share < entry.sent.shares.size(); ++share) {
      if (entry.sent.shares[share].packets > limits::kSummedPackets) large |= 1U << share;
    }
    if (large == 0) continue;
    sample.mutable_large()->Resize(static_cast<int>(entry.interval - first_), 0);
    sample.add_large(large);
  }
  uint64_t packets = 0;
  for (const Entry& entry : entries_) packets += entry.undated;
  if (packets == 0) return sample;
  sample.set_undated(packets);
  for (const Entry& entry : origins_) packets += entry.arrived.packets();
  sample.set_with_undated(packets);
  return sample;
}

pb::Sample Sample::for_answer(const pb::Summary& ours, const pb::Summary& opening, const pb::Sample& theirs) const {
  pb::Sample sample = for_opening();
  const uint32_t outward = shares_with_loss(ours.sent(), opening.arrived());
  if (const auto sent = prints(&Entry::sent, outward, sample); !sent.empty()) {
    *sample.mutable_sent() = filter_of(sent, outward, 1);
  }
  const uint32_t inward = shares_with_loss(opening.sent(), ours.arrived());
  if (const auto arrived = prints(&Entry::arrived, inward, theirs); !arrived.empty()) {
    *sample.mutable_arrived() = filter_of(arrived, inward, packets_in(opening.sent()) / packets_in(ours.arrived()));
  }
  return sample;
}

bool Sample::shows_alteration(const pb::Sample& answer) const {
  const auto own = [&](Way way, const pb::Sample::Filter& like, const pb::Sample& upstream) {
    return bits_of(prints(way, like.shares(), upstream), like.width());
  };
  return has_other_bit(own(&Entry::arrived, answer.sent(), answer), answer.sent().bits()) ||
         has_other_bit(answer.arrived().bits(), own(&Entry::sent, answer.arrived(), for_opening()));
}

std::vector<uint32_t> Sample::prints(Way way, uint32_t shares, const pb::Sample& upstream) const {
  std::vector<uint32_t> chosen;
  for (const Entry& entry : entries_) {
    const uint32_t whole = shares & ~at(upstream.large(), entry.interval - first_);
    if (whole == 0) continue;
    std::ranges::copy_if(entry.prints, std::back_inserter(chosen), [&](uint32_t print) {
      const size_t share = (print >> kPrintBits) / 2;
      return print >> kPrintBits == label_of(way, share) && (whole >> share & 1) != 0;
    });
  }
  return chosen;
}

}  // namespace tallymesh::count
