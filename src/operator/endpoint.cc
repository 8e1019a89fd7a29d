#include "operator/endpoint.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>

namespace tallymesh {
namespace {

constexpr size_t kMappedBytes = 12;  // before an IPv4 address

}  // namespace

std::optional<wire::Address> parse_address(const std::string& text) {
  const std::string mapped = text.find(':') == std::string::npos ? "::ffff:" + text : text;
  wire::Address address;
  if (::inet_pton(AF_INET6, mapped.c_str(), address.data()) != 1) return std::nullopt;
  return address;
}

bool is_unspecified(const wire::Address& address) {
  const Bytes own = Bytes(address).subspan(wire::is_ipv4(address) ? kMappedBytes : 0);
  return std::ranges::all_of(own, [](uint8_t byte) { return byte == 0; });
}

bool is_loopback(const wire::Address& address) {
  return wire::is_ipv4(address) ? address[kMappedBytes] == 127 : address == parse_address("::1");
}

bool is_unicast(const wire::Address& address) {
  if (is_unspecified(address)) return false;
  if (!wire::is_ipv4(address)) return address[0] != 0xff;
  return address[kMappedBytes] >> 4 != 0xe && address != parse_address("255.255.255.255");
}

std::string to_text(const wire::Address& address) {
  if (wire::is_ipv4(address))  // several times as fast as inet_ntop
    return fmt::format(FMT_COMPILE("{}.{}.{}.{}"), +address[12], +address[13], +address[14], +address[15]);
  std::array<char, INET6_ADDRSTRLEN> text;
  return ::inet_ntop(AF_INET6, address.data(), text.data(), text.size());
}

std::string to_text(const wire::Prefix& prefix) {
  const size_t hidden_bits = wire::is_ipv4(prefix.address) ? kMappedBytes * 8 : 0;
  return fmt::format(FMT_COMPILE("{}/{}"), to_text(prefix.address), prefix.length - hidden_bits);
}

bool is_default_route(const wire::Prefix& prefix) {
  return prefix.length == (wire::is_ipv4(prefix.address) ? kMappedBytes * 8 : 0);
}

std::array<wire::Prefix, 2> halves_of(const wire::Prefix& prefix) {
  const wire::Prefix low{prefix.address, static_cast<uint8_t>(prefix.length + 1)};
  wire::Prefix high = low;
  high.address[prefix.length / 8] |= 0x80 >> prefix.length % 8;
  return {low, high};
}

std::optional<Endpoint> Endpoint::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed != (host.find(':') != std::string_view::npos)) return std::nullopt;
  const auto address = parse_address(std::string(bracketed ? host.substr(1, host.size() - 2) : host));
  uint32_t port = 0;
  if (!address || !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port > UINT16_MAX) return {};
  return Endpoint{*address, static_cast<uint16_t>(port)};
}

std::string Endpoint::text() const {
  return fmt::format(fmt::runtime(wire::is_ipv4(address) ? "{}:{}" : "[{}]:{}"), to_text(address), port);
}

}  // namespace tallymesh
