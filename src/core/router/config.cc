#include "router/config.h"

#include <fmt/format.h>

#include "dataplane/forward/forwarder.h"

namespace tallymesh {
namespace {

constexpr size_t kIpv6Mtu = 1280;

std::string check_keys(const RouterConfig& config) {
  const auto certificate = wire::Certificate::read(config.certificate);
  if (!certificate) return "the certificate is damaged";
  if (!certificate->is_signed_by(config.operator_key) ||
      !wire::open<pb::Identity>(certificate->message().identity(), config.operator_key)) {
    return "the certificate was not signed by this operator's key";
  }
  if (certificate->key != crypto::SecretKey(config.key_seed).public_key()) {
    return "the certificate is for another key than this router's";
  }
  if (certificate->exchange_key != crypto::SecretKey(config.key_seed).public_keys().exchange) {
    return "the certificate is from the first version, and has no exchange key: run `tally keygen` again";
  }
  return {};
}

std::string check_certificate(const RouterConfig& config) {
  const auto certificate = wire::Certificate::read(config.certificate);
  if (!certificate) return "the certificate is damaged";
  if (config.certificate.body().size() > limits::kLargestCertificate) {
    return fmt::format("with {} prefixes the certificate has {} bytes, and may have {}; leave large tables to BGP",
                       certificate->message().prefixes_size(), config.certificate.body().size(),
                       limits::kLargestCertificate);
  }
  if (certificate->serial == 0 || certificate->generation == 0) return "serials and generations count from 1";
  if (certificate->max_adjacent < 1 || certificate->max_adjacent > 3) return "k must be 1, 2 or 3";
  return {};
}

}  // namespace

size_t customer_mtu(size_t datagram_bytes) { return forward::customer_mtu(datagram_bytes); }

size_t smallest_datagram() { return kIpv6Mtu + (kIpv6Mtu - customer_mtu(kIpv6Mtu)); }

std::string check_config(const RouterConfig& config) {
  const std::string fault = check_keys(config);
  return fault.empty() ? check_terms(config) : fault;
}

std::string check_terms(const RouterConfig& config) {
  if (config.datagram_bytes < smallest_datagram() || config.datagram_bytes > kLargestDatagram) {
    return fmt::format("datagrams must hold from {} to {} bytes", smallest_datagram(), kLargestDatagram);
  }
  if (config.interval < limits::kReportSlack / 2 || config.interval > limits::kLongestInterval) {
    return fmt::format("the interval must be from {} to {} seconds", seconds(limits::kReportSlack / 2),
                       seconds(limits::kLongestInterval));
  }
  if (config.dead_time < limits::kAckDelay || config.dead_time > limits::kLongestDeadTime) {
    return fmt::format("the dead time must be from {} to 2000 ms", limits::kAckDelay / 1ms);
  }
  return check_certificate(config);
}

}  // namespace tallymesh
