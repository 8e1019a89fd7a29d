// Why the kernel dropped datagrams that had reached a socket. It keeps one count for a socket, of overflows and of bad
// checksums alike. But an overflow is this router's own fault, and excuses its wires, while a bad checksum is a wire's.
//
// Only its reader drains a socket, so it can tell whether the socket may have been full: by what is in it, and the most
// that all that was read since the last look can have taken. In doubt, a drop is an overflow.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>

namespace tallymesh {

class SocketDrops {
 public:
  struct Memory {
    size_t used = 0;
    size_t room = 0;
    uint32_t drops = 0;  // it wraps
  };
  struct Kernel {
    std::function<Memory()> memory;
    // Of all the host's UDP sockets: datagrams for which the kernel had no memory, however empty their socket was.
    std::function<std::optional<uint64_t>()> memory_errors;
  };
  struct Totals {
    uint64_t overflows = 0;
    uint64_t errors = 0;  // bad checksums, and what IPsec or a cgroup's filter refuses
  };

  explicit SocketDrops(Kernel kernel) : kernel_(std::move(kernel)), room_(kernel_.memory().room) {}

  void on_read(size_t datagrams, size_t bytes, bool was_emptied) {
    read_ += datagrams * kMostOverhead + bytes;
    if (was_emptied) return note_fill(0);
    if (read_ >= room_ / 4) note_fill(kernel_.memory().used);
  }
  Totals count();
  // After a last count, for a socket that takes the place of the old one.
  void begin_anew() { drops_ = 0; }

 private:
  // Some cards give each datagram, however small, a buffer of four pages.
  static constexpr size_t kMostOverhead = 17 << 10;

  void note_fill(size_t used) {
    may_have_been_full_ |= used + read_ >= room_ / 4 * 3;
    read_ = 0;
  }
  bool has_kernel_lacked_memory();

  Kernel kernel_;
  size_t room_;
  size_t read_ = 0;                  // at most, of the socket's memory, since the last look at that
  bool may_have_been_full_ = false;  // since the last count
  uint32_t drops_ = 0;
  std::optional<uint64_t> memory_errors_ = kernel_.memory_errors();
  Totals totals_;
};

// Empty if the kernel does not tell, as before Linux 5.11.
std::optional<uint64_t> udp_memory_errors();

}  // namespace tallymesh
