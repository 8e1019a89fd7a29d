// The device through which the host's kernel hands over customers' IP packets, and takes them back.
#pragma once

#include "daemon/tcp_offload.h"
#include "daemon/udp_socket.h"

namespace tallymesh {

class Tun {
 public:
  // Takes over the last run's device, makes one, or attaches to one of that name, and brings it up. Needs
  // CAP_NET_ADMIN.
  Tun(std::string name, size_t mtu, bool offloads);
  Tun(const Tun&) = delete;

  // Makes these the prefixes that the kernel sends here. The routes go away with the device. One other
  // thread may call this while the rest is in use.
  void set_routes(const std::vector<wire::Prefix>& routes);

  // Never waits: empty if there is none. Valid until the next call. Throws if the device is gone.
  Bytes read();
  // It leaves by the next flush.
  void write(Bytes packet);
  void flush() { coalescer_.flush(); }

  void count_drops(KernelDrops& drops) const;
  unsigned index() const;
  int descriptor() const { return device_.get(); }

 private:
  std::string name_;
  Descriptor device_;
  std::vector<wire::Prefix> routes_;
  bool offloads_;
  Buffer read_;
  Segmenter segmenter_;
  Coalescer coalescer_;
  uint64_t write_errors_ = 0;
};

}  // namespace tallymesh
