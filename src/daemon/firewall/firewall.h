// Any router may be an ingress to any egress, so what comes out of the TUN device is a stranger's. Only the kernel
// knows where it would send a packet next, so these nftables rules do the refusing.
#pragma once

#include "daemon/firewall/locked_table.h"
#include "daemon/firewall/wires.h"

namespace tallymesh {

// Needs CAP_NET_ADMIN.
class Firewall {
 public:
  // `device` is the TUN device's index.
  Firewall(const std::string& tun, unsigned device);

  // Throws if the kernel refuses, and then the old rules stay. No other program can change them.
  void install(const FirewallPolicy& policy, const Wires::Found& wires);
  // How many packets it has kept from the host for their source, as of the last install(). Each is told once.
  uint64_t take_spoofed() { return std::exchange(new_spoofed_, 0); }
  // As install(), but it only asks the kernel whether it would take the rules.
  static void try_out(const FirewallPolicy& policy, const Wires::Found& wires);
  // What it must do without here, in words, if anything.
  static std::string shortcoming();

  // A ruleset that was saved beside 0.2.0 brings back that version's tables whenever it is loaded, with the wires of
  // that day.
  void remove_saved_tables() const;

  // Lets the host hear from sources that it reaches through the mesh only while a port has no carrier.
  void admit_detours(const std::vector<Interface>& interfaces);
  // Lets a program that listens hear from sources that only a rule on its port, mark or user leads to through the mesh.
  void admit_askers();
  // The same for a connected socket whose flow it has not seen, or has forgotten.
  void admit_connections();

  // Turns a copy of a packet into the word that the host itself must not take that packet, which is to follow at once.
  // Both take what IpHeader::parse accepted.
  static void make_warning(std::span<uint8_t> packet);
  static bool is_warning(Bytes packet);

 private:
  std::string tun_;
  unsigned device_;
  LockedTable table_;
  bool clears_marks_;
  Wires::Names without_carrier_;
  uint64_t spoofed_in_table_ = 0;
  uint64_t new_spoofed_ = 0;
};

}  // namespace tallymesh
