// The device through which the host's kernel hands over customers' IP packets, and takes them back.
#pragma once

#include "daemon/net/tcp_offload.h"
#include "daemon/net/udp_socket.h"

namespace tallymesh {

class Tun {
 public:
  using OnWritten = std::function<void(Instant began, Instant ended)>;

  // The kernel's default of 500 is gone in a few milliseconds of one TCP flow.
  static constexpr int kQueuePackets = 4096;

  // Takes over the last run's device, makes one, or attaches to one of that name, and brings it up. Needs
  // CAP_NET_ADMIN.
  Tun(std::string name, size_t mtu, bool offloads);
  Tun(const Tun&) = delete;

  // Takes one packet, for a Segmenter, into memory of kLargestOffloaded bytes. Never waits: empty if there is none.
  // Throws if the device is gone. One thread may read while another writes.
  std::span<uint8_t> read(std::span<uint8_t> room);
  // From the device. The segments of one large TCP packet come from one.
  uint64_t reads() const { return reads_; }
  // It leaves by the next flush. The firewall keeps one with another router's source from the host itself.
  void write(Bytes packet, bool has_anothers_source);
  void flush() { coalescer_.flush(); }

  // Has it called after each system call, which may hold many packets.
  void time_writes(OnWritten on_written) { on_written_ = std::move(on_written); }

  // Of the kernel's queue, since this was made: the device may be older.
  uint64_t overflows() const;
  uint64_t write_errors() const { return write_errors_; }
  void count_drops(KernelDrops& drops) const;
  unsigned index() const { return index_; }  // its name may change
  int descriptor() const { return device_.get(); }

 private:
  void write_now(Bytes bytes);

  std::string name_;
  Descriptor device_;
  unsigned index_;
  uint64_t earlier_overflows_;
  bool offloads_;
  uint64_t reads_ = 0;
  Coalescer coalescer_;
  bool has_anothers_source_ = false;  // what that holds
  Buffer warning_;
  OnWritten on_written_;
  uint64_t write_errors_ = 0;
};

}  // namespace tallymesh
