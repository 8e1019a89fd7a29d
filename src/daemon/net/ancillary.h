// What a datagram tells the kernel beside its content. The message must have room for it.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "wire/ip.h"

namespace tallymesh {

template <typename Value>
void add_control(msghdr& message, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(message.msg_control) + message.msg_controllen);
  *control = {CMSG_LEN(sizeof value), level, type};
  store(CMSG_DATA(control), value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

inline void add_source(msghdr& message, const wire::Address& source) {
  if (wire::is_ipv4(source)) {
    const auto ipv4 = load<in_addr>(&source[sizeof source - sizeof(in_addr)]);
    add_control(message, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = ipv4});
  } else {
    add_control(message, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = load<in6_addr>(source.data())});
  }
}

}  // namespace tallymesh
