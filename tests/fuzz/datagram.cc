// A piece of a train, or a sealed datagram from its outline to its footer and frames.
#include "wire/datagram.h"

#include "fuzz.h"
#include "wire/train.h"

void tallymesh::fuzz(Bytes input) {
  if (const auto piece = wire::Piece::parse(input, 0)) {
    touch(piece->bytes);
    require((piece->index + 1U) * piece->bytes.size() < wire::kTrainBytes, "a piece lies within a train");
  }
  const auto sealed = wire::SealedDatagram::parse(input);
  if (!sealed) return;
  for (const Bytes part : {sealed->content, sealed->footer, sealed->covered, sealed->tag}) touch(part);
  wire::for_each_frame(sealed->content, touch);

  const wire::Expected expected{.number = sealed->counter, .ack = sealed->counter};
  const auto footer = wire::parse_footer(sealed->footer, expected);
  if (!footer) return;
  require(footer->base <= footer->number, "the floor is not above the number");
  const wire::Ack ack = footer->ack.value_or(wire::Ack());
  for (const auto& gap : ack.gaps) require(gap.to <= ack.next, "gaps lie below the receipt");

  Buffer again(wire::kHeaderSize);
  wire::finish_datagram(again, RouterId{}, sealed->counter, *footer);
  again.resize(again.size() + wire::kTagSize);
  const auto reread = wire::parse_footer(wire::SealedDatagram::parse(again).value().footer, expected).value();
  const wire::Ack again_ack = reread.ack.value_or(wire::Ack());
  require(reread.number == footer->number && reread.base == footer->base && reread.time == footer->time &&
              reread.train.bytes() == footer->train.bytes() && again_ack.next == ack.next &&
              again_ack.gaps.size() == ack.gaps.size(),
          "a footer survives being written and read");
}
