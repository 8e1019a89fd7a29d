// The next hops by which the kernel has sent each pair of addresses into the TUN device in the last second, kept by the
// kernel itself in an nftables set. It notes a packet before the device has it, and after any translation.
#pragma once

#include <atomic>

#include "daemon/kept_table.h"
#include "operator/files.h"
#include "wire/ip.h"

namespace tallymesh {

class NextHopLog {
 public:
  // It starts switched off, and then costs the kernel nothing. Throws std::system_error.
  explicit NextHopLog(std::string tun);

  // May wait for the kernel's locks, so another thread calls it than has(). Throws std::runtime_error.
  void keep(bool is_wanted);
  bool is_kept() const { return is_kept_; }

  // One question to the kernel, which takes no lock. False as well if it cannot be asked.
  bool has(const wire::IpHeader& header, const wire::Address& next_hop) const;

 private:
  std::string tun_;
  KeptTable table_;
  std::atomic<bool> is_kept_ = false;
  Descriptor socket_;
};

}  // namespace tallymesh
