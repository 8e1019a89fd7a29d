// Any router may be an ingress to any egress, so what comes out of the TUN device is a stranger's. Only the kernel
// knows where it would send a packet next, so these nftables rules do the refusing.
#pragma once

#include "daemon/nftables.h"
#include "daemon/wires.h"

namespace tallymesh {

// The table belongs to this object: no other program can change or flush it, and it goes when the process does.
class Firewall {
 public:
  // A trial only asks the kernel whether it would take the rules.
  explicit Firewall(bool is_trial = false) : nftables_(is_trial), is_trial_(is_trial) {}

  // Throws if the kernel refuses, and then the old rules stay. Needs CAP_NET_ADMIN.
  void install(const FirewallPolicy& policy, const Wires::Names& wires);

 private:
  Nftables nftables_;
  bool is_trial_;
  std::string installed_;
};

}  // namespace tallymesh
