#include "daemon/store/restore_watch.h"

#include <linux/netlink.h>
#include <sys/socket.h>

#include <array>
#include <ctime>

namespace tallymesh {
namespace {

using namespace std::string_view_literals;

constexpr Duration kLeastSleep = 10ms;
constexpr size_t kEventsPerPoll = 256;

// Only the kernel and the host's administrator can send to it. Where it is not to be had, neighbours still notice.
Descriptor open_uevents() {
  Descriptor events(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_KOBJECT_UEVENT));
  const sockaddr_nl kernels{.nl_family = AF_NETLINK, .nl_groups = 1};
  if (events.get() < 0 || ::bind(events.get(), reinterpret_cast<const sockaddr*>(&kernels), sizeof kernels) != 0)
    return {};
  return events;
}

Duration read(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::duration_cast<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

RestoreWatch::Slept read_kernels_sleep() {
  const Duration before = read(CLOCK_MONOTONIC);
  const Duration with_sleep = read(CLOCK_BOOTTIME);
  return {with_sleep - read(CLOCK_MONOTONIC), with_sleep - before};
}

}  // namespace

RestoreWatch::RestoreWatch() : RestoreWatch(open_uevents(), read_kernels_sleep) {}

std::string_view RestoreWatch::poll() {
  std::string_view why;
  const Slept slept = read_slept_();
  if (slept.least > std::exchange(slept_, slept.most) + kLeastSleep) why = "its machine has slept";
  std::array<char, 2048> event;  // the kernel's longest
  for (size_t count = 0; count < kEventsPerPoll && events_.get() >= 0; ++count) {
    const ssize_t size = ::recv(events_.get(), event.data(), event.size(), MSG_DONTWAIT);
    if (size < 0) break;
    if (std::string_view(event.data(), size).find("\0NEW_VMGENID=1\0"sv) != std::string_view::npos)
      why = "its machine was resumed from a snapshot";
  }
  return why;
}

}  // namespace tallymesh
