#include "daemon/net/departures.h"

#include <linux/net_tstamp.h>

#include "base/codec.h"

namespace tallymesh {
namespace {

constexpr Duration kSpacing = 5ms;
constexpr Duration kLongestDeparture = 250ms;  // then the datagram was dropped

void discard_headers(int socket) {
  for (msghdr late{}; ::recvmsg(socket, &late, MSG_ERRQUEUE) >= 0;) continue;
}

}  // namespace

bool Departures::wants_sample() const {
  return std::chrono::abs(Clock::now() - asked_) > (awaited_ ? kLongestDeparture : kSpacing);
}

void Departures::ask(int socket, msghdr& message, const Endpoint& to) {
  // A socket that gave the last sample is set up, and holds no late one.
  if (std::exchange(socket_, socket) != socket || awaited_) {
    const int flags = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_OPT_TSONLY;
    ::setsockopt(socket_, SOL_SOCKET, SO_TIMESTAMPING, &flags, sizeof flags);
    discard_headers(socket_);
  }
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(message.msg_control) + message.msg_controllen);
  *control = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SO_TIMESTAMPING};
  store<int>(CMSG_DATA(control), SOF_TIMESTAMPING_TX_SOFTWARE);
  message.msg_controllen += CMSG_SPACE(sizeof(int));
  awaited_ = to;
}

std::optional<Departures::Sample> Departures::collect(int watched) {
  if (watched != socket_) discard_headers(watched);
  alignas(cmsghdr) std::array<uint8_t, 256> room;
  msghdr message{.msg_control = room.data(), .msg_controllen = room.size()};
  if (socket_ < 0 || ::recvmsg(socket_, &message, MSG_ERRQUEUE) < 0 || !awaited_) return std::nullopt;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control; control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMPING) continue;
    const auto left = load<timespec>(CMSG_DATA(control));
    const auto wait = left.tv_sec * 1s + left.tv_nsec * 1ns - asked_.time_since_epoch();
    return Sample{*std::exchange(awaited_, {}), std::max<Duration>(std::chrono::duration_cast<Duration>(wait), 0s)};
  }
  return std::nullopt;
}

}  // namespace tallymesh
