// As much of IP as a router at the edge needs: addresses, prefixes, flows and the ICMP answer to an oversize packet.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/codec.h"
#include "base/hash_map.h"
#include "base/probed_map.h"

namespace tallymesh::wire {

// IPv4 is held as ::ffff:a.b.c.d.
using Address = std::array<uint8_t, 16>;
using NextHops = absl::InlinedVector<Address, 2>;

struct Prefix {
  Address address{};
  uint8_t length = 0;  // of the 128 bits

  // "192.0.2.0/24" or "2001:db8::/32". Empty if malformed, or if a bit beyond the length is set.
  static std::optional<Prefix> parse(std::string_view text);
  static Prefix covering(const Address& address, uint8_t length) {
    const auto mask = [](int bits) {
      return bits <= 0 ? 0 : __builtin_bswap64(~uint64_t{0} << (64 - std::min(bits, 64)));
    };
    Prefix prefix{{}, length};
    store(prefix.address.data(), load<uint64_t>(address.data()) & mask(length));
    store(prefix.address.data() + 8, load<uint64_t>(address.data() + 8) & mask(length - 64));
    return prefix;
  }

  // By words: memcmp must wait for bytes that were just written, and then takes longer than all the rest of a search.
  std::tuple<uint64_t, uint64_t, uint8_t> words() const {
    return {load<uint64_t>(address.data()), load<uint64_t>(address.data() + 8), length};
  }
  bool operator==(const Prefix& other) const { return words() == other.words(); }
  template <typename H>
  friend H AbslHashValue(H hash, const Prefix& prefix) {
    return H::combine(std::move(hash), prefix.words());
  }
};

// Leaves out what is no prefix.
template <typename Texts>
std::vector<Prefix> parse_prefixes(const Texts& texts) {
  std::vector<Prefix> prefixes;
  for (const std::string& text : texts) {
    if (const auto prefix = Prefix::parse(text)) prefixes.push_back(*prefix);
  }
  return prefixes;
}

inline bool is_ipv4(const Address& address) {
  return load<uint64_t>(address.data()) == 0 && load<uint32_t>(&address[8]) == 0xffff'0000;
}

// Only certificates and the host's own files and routes name the prefixes of a table, so this needs no secret.
struct PrefixHash {
  uint64_t operator()(const Prefix& prefix) const {
    const auto [high, low, length] = prefix.words();
    const __uint128_t product = __uint128_t{high ^ 0x243f'6a88'85a3'08d3} * (low ^ 0x1319'8a2e'0370'7344);
    return (static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product) ^ length) * 0x9e37'79b9'7f4a'7c15;
  }
};

// Longest-prefix match: one hash lookup for each length in use.
template <typename Value>
class PrefixTable {
 public:
  void insert(const Prefix& prefix, Value value) {
    if (!entries_.find(prefix)) (*this)[prefix] = std::move(value);
  }

  Value& operator[](const Prefix& prefix) {
    add_length(prefix.length);
    return entries_[prefix];
  }
  void erase(const Prefix& prefix) { entries_.erase(prefix); }

  // Tests the values of the prefixes that hold the address, longest first, until one passes.
  template <typename Test>
  bool any_match(const Address& address, const Test& test, bool with_default = true) const {
    const int shortest = (is_ipv4(address) ? 96 : 0) + !with_default;  // ::/0 is no route for IPv4
    for (const uint8_t length : lengths_) {
      if (length < shortest) break;
      const Value* value = entries_.find(Prefix::covering(address, length));
      if (value && test(*value)) return true;
    }
    return false;
  }

  std::optional<Value> find(const Address& address) const {
    std::optional<Value> found;
    any_match(address, [&](const Value& value) { return (found = value).has_value(); });
    return found;
  }

  // The length of the longest prefix that holds the address, other than a default one.
  std::optional<uint8_t> longest_match(const Address& address) const {
    for (const uint8_t length : lengths_) {
      if (length <= (is_ipv4(address) ? 96 : 0)) break;
      if (entries_.find(Prefix::covering(address, length))) return length;
    }
    return std::nullopt;
  }

  // See base/prefetch.h. Only for the longest prefixes, as a search may end at any length.
  void prefetch(const Address& address) const {
    for (size_t at = 0; at < std::min<size_t>(lengths_.size(), 2); ++at)
      entries_.prefetch(Prefix::covering(address, lengths_[at]));
  }

 private:
  void add_length(uint8_t length) {
    const auto place = std::ranges::lower_bound(lengths_, length, std::greater());
    if (place == lengths_.end() || *place != length) lengths_.insert(place, length);
  }

  ProbedMap<Prefix, Value, PrefixHash> entries_;
  absl::InlinedVector<uint8_t, 16> lengths_;  // the longest first
};

struct IpHeader {
  Address source{};
  Address destination{};
  uint32_t flow = 0;          // a hash that is the same for all packets of one connection
  uint8_t traffic_class = 0;  // DSCP and ECN
  uint32_t hosts = 0;         // a hash of its two addresses, which its fragments and the errors about its answers share

  bool is_expedited() const { return traffic_class >> 2 == 46; }  // EF, RFC 3246
  bool is_ecn_capable() const { return (traffic_class & 3) != 0; }

  // Empty unless the version and the lengths fit the bytes.
  static std::optional<IpHeader> parse(Bytes packet);
};

// As IpHeader::parse finds it, with none of the other work. It means nothing if that refuses the packet.
Address destination_in(Bytes packet);

// These take a packet that IpHeader::parse accepted.

// To ff02::/16 or 224.0.0.0/24, which no host forwards. The kernel and routing daemons send such on every device.
inline bool is_multicast_on_its_link(Bytes packet) {
  return packet[0] >> 4 == 6 ? packet[24] == 0xff && packet[25] == 2
                             : packet[16] == 224 && packet[17] == 0 && packet[18] == 0;
}

// From an unspecified, loopback or IPv6 link-local address, which no host forwards either.
inline bool is_from_its_link(Bytes packet) {
  return packet[0] >> 4 == 6 ? packet[8] == 0 || (packet[8] == 0xfe && packet[9] >> 6 == 2)
                             : packet[12] == 0 || packet[12] == 127;
}

// TCP or UDP that is marked CS6, as routing daemons mark theirs (RFC 4594). Not ICMP, whose answers take any mark.
bool is_network_control(Bytes packet);

// One that is whole, and has no IPv6 extension header.
bool is_icmp_error(Bytes packet);

// Sets ECN's "congestion experienced" (RFC 3168).
void mark_congested(Buffer& packet);

// "Fragmentation needed" or "packet too big", addressed to the sender. Empty where ICMP forbids an answer.
Buffer too_big_answer(Bytes packet, uint16_t mtu);

// The pieces of an IPv4 packet that allows fragmentation; none for any other.
std::vector<Buffer> fragment(Bytes packet, uint16_t mtu);

// RFC 1071, ready to be stored with base/codec.h's store().
uint16_t internet_checksum(Bytes bytes);

}  // namespace tallymesh::wire
