// An address and a port, as people write them.
#pragma once

#include <optional>
#include <string>

#include "wire/ip.h"

namespace tallymesh {

struct Endpoint {
  wire::Address address{};
  uint16_t port = 0;

  // "192.0.2.1:7475" or "[2001:db8::1]:7475". No host names: a router cannot count on DNS.
  static std::optional<Endpoint> parse(std::string_view text);
  std::string text() const;

  bool operator==(const Endpoint&) const = default;
  template <typename H>
  friend H AbslHashValue(H hash, const Endpoint& endpoint) {
    return H::combine(H::combine_contiguous(std::move(hash), endpoint.address.data(), endpoint.address.size()),
                      endpoint.port);
  }
};

std::optional<wire::Address> parse_address(const std::string& text);
bool is_unspecified(const wire::Address& address);  // 0.0.0.0 or ::
inline bool is_link_local(const wire::Address& address) { return address[0] == 0xfe && (address[1] & 0xc0) == 0x80; }
bool is_loopback(const wire::Address& address);
bool is_unicast(const wire::Address& address);
std::string to_text(const wire::Address& address);
std::string to_text(const wire::Prefix& prefix);

bool is_default_route(const wire::Prefix& prefix);
// Of one that is more than a single address.
std::array<wire::Prefix, 2> halves_of(const wire::Prefix& prefix);

}  // namespace tallymesh
