// What a customer can send: an IP packet, which may need an ICMP answer or fragmenting. And a prefix, as text.
#include "wire/ip.h"

#include "fuzz.h"

void tallymesh::fuzz(Bytes input) {
  wire::Prefix::parse(as_text(input));
  if (!wire::IpHeader::parse(input)) return;
  constexpr uint16_t kMtu = 100;
  const Buffer answer = wire::too_big_answer(input, kMtu);
  require(answer.empty() || wire::IpHeader::parse(answer), "an ICMP answer is a well-formed packet");
  for (const Buffer& piece : wire::fragment(input, kMtu)) {
    require(piece.size() <= kMtu && wire::IpHeader::parse(piece), "a fragment is a well-formed packet that fits");
  }
}
