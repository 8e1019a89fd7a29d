// Heap that is touched before the router starts. On a virtual machine the first touch of a page can cost more than all
// the work that is done in it, and it would otherwise come with a surge or an attack, when CPU is shortest.
//
// It is no limit. It is asked for in huge pages, and so is the program's code, since a router that shares its core
// begins each turn with a cold TLB.
#pragma once

#include <memory>
#include <vector>

#include "wire/certificate.h"

namespace tallymesh {

class WorkingMemory {
 public:
  // The packet log, the queues and the windows all grow with what the links carry.
  static size_t bytes_for(const wire::Certificate& certificate);

  // For the calling thread, as the allocator has a heap for each.
  explicit WorkingMemory(size_t bytes);

 private:
  using Piece = std::array<uint8_t, 256 << 10>;

  std::vector<std::unique_ptr<Piece>> pegs_;  // a few pieces stay in use, or another thread could be given the rest
};

}  // namespace tallymesh
