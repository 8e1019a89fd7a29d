#include "daemon/kernel/resolutions.h"

#include <linux/rtnetlink.h>
#include <net/if.h>

#include "daemon/kernel/netlink.h"
#include "daemon/kernel/rtnetlink.h"

namespace tallymesh {

Resolutions::Resolutions() {
  const auto note = [this](const nlmsghdr& message) {
    if (const auto one = resolution_in(message)) found_[{one->device, one->address}] = one->is_answered;
  };
  dump_from_kernel(RTM_GETNEIGH, sizeof(ndmsg), note, "read the kernel's neighbours");
}

std::optional<bool> Resolutions::of(const std::string& device, const wire::Address& address) const {
  const auto found = found_.find({::if_nametoindex(device.c_str()), address});
  return found == found_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tallymesh
