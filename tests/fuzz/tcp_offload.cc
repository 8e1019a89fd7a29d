// What the TUN device's offloads are given: anything from the kernel, and any customer's packets to join.
#include "daemon/net/tcp_offload.h"

#include "fuzz.h"

namespace tallymesh {
namespace {

void cut_up(Bytes read, std::vector<Buffer>& packets) {
  Buffer copy(read.begin(), read.end());
  Segmenter segmenter;
  segmenter.take(copy);
  for (Bytes packet; !(packet = segmenter.next()).empty();) packets.emplace_back(packet.begin(), packet.end());
}

}  // namespace

void fuzz(Bytes input) {
  std::vector<Buffer> packets;
  std::vector<Buffer> again;
  cut_up(input, packets);
  Coalescer coalescer([&](Bytes written) { cut_up(written, again); });
  for (const Buffer& packet : packets) coalescer.add(packet);
  coalescer.flush();
  require(again == packets, "joined segments are cut into the same bytes again");
}

}  // namespace tallymesh
