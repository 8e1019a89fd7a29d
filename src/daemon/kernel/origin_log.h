// Where several tables share the next hop that a packet took, that does not show which of their other next hops it may
// fail over to. The kernel can say which table it would choose, if it is told what the rules saw: the source before
// translation, the mark, the incoming device, and the ports and TOS before any change. So it notes those too, for a
// second.
//
// That costs every packet much, so the notes are kept only once they have been asked for.
#pragma once

#include <atomic>

#include "daemon/firewall/locked_table.h"
#include "wire/ip.h"

namespace tallymesh {

class OriginLog {
 public:
  // Beside the source, mark and device.
  struct Wanted {
    bool ports = false;
    bool tos = false;
  };

  OriginLog(const std::string& tun, unsigned device);

  // It waits for the kernel's locks, and throws std::runtime_error.
  void keep(bool is_wanted);

  // For another thread; it never waits. The packet was routed after `since`, and less than a second ago. Empty if its
  // origin was not noted, or packets that look alike have had several, or what is wanted cannot be told.
  std::optional<Origin> of(Bytes packet, const wire::IpHeader& header, Bytes ports, Wanted wanted, Instant since) const;

 private:
  // Empty if packets with that key have been routed with several values.
  Buffer as_routed(const std::string& family, const std::string& fact, const Buffer& key) const;

  unsigned device_;
  LockedTable table_;
  bool reads_connections_ = false;
  std::string rules_;
  std::atomic<Instant> kept_since_ = Instant::max();
};

}  // namespace tallymesh
