// Any router may be an ingress to any egress, so what comes out of the TUN device is a stranger's. Only the kernel
// knows where it would send a packet next, so these nftables rules do the refusing.
#pragma once

#include "daemon/kept_table.h"
#include "daemon/wires.h"

namespace tallymesh {

// Needs CAP_NET_ADMIN.
class Firewall {
 public:
  explicit Firewall(const std::string& tun);

  // Throws if the kernel refuses, and then the old rules stay.
  void install(const FirewallPolicy& policy, const Wires::Names& wires);
  // The same, but it only asks the kernel whether it would take the rules.
  static void try_out(const FirewallPolicy& policy, const Wires::Names& wires);
  // What it must do without here, in words, if anything.
  static std::string shortcoming();

  // Lets the host hear from sources that it reaches through the mesh only while a port has no carrier.
  void admit_detours(const FirewallPolicy& policy, const std::vector<Interface>& interfaces);

  // For any thread. Nothing from the mesh may reach the host while this is false.
  bool is_in_force() const { return table_.is_in_force(); }

 private:
  std::string detours_by(unsigned device);

  KeptTable table_;
  bool clears_marks_;
  Wires::Names without_carrier_;
};

}  // namespace tallymesh
