#include "daemon/resolutions.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include "daemon/rtnetlink.h"
#include "operator/files.h"

namespace tallymesh {

Resolutions::Resolutions() {
  const std::string what = "read the kernel's neighbours";
  const Descriptor socket(checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), what));
  Buffer bytes(32 << 10);  // the most that the kernel puts into one read
  nlmsghdr* ask = mnl_nlmsg_put_header(bytes.data());
  ask->nlmsg_type = RTM_GETNEIGH;
  ask->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(ask, sizeof(ndmsg));
  checked(::send(socket.get(), ask, ask->nlmsg_len, 0), what);
  const auto note = [](const nlmsghdr* message, void* found) {
    if (const auto one = resolution_in(*message))
      (*static_cast<decltype(found_)*>(found))[{one->device, one->address}] = one->is_answered;
    return int{MNL_CB_OK};
  };
  for (int result = MNL_CB_OK; result != MNL_CB_STOP;) {
    const size_t size = checked(::recv(socket.get(), bytes.data(), bytes.size(), 0), what);
    result = checked(mnl_cb_run(bytes.data(), size, 0, 0, note, &found_), what);
  }
}

std::optional<bool> Resolutions::of(const std::string& device, const wire::Address& address) const {
  const auto found = found_.find({::if_nametoindex(device.c_str()), address});
  return found == found_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tallymesh
