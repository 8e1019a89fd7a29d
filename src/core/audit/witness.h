// Turns the packet log into this router's statement on one question. This is where "never blame a healthy router" is
// kept: a statement claims only what the log proves, and says `blind` or `unsure` for the rest.
#pragma once

#include "tally/context.h"
#include "tally/packet_log.h"

namespace tallymesh::audit {

// A trace's question, as it looks from one router. Views into the subject's bytes.
struct Subject {
  pb::Question question;
  Bytes bytes;
  wire::Stamp stamp;
  std::optional<wire::Packet> packet;  // for SURPLUS
  Route trail;                         // the route, in the order of asking
  size_t hop;                          // this router's place on the trail

  // Empty unless the route is simple and passes through `router`.
  static std::optional<Subject> read(pb::Question question, Bytes bytes, RouterId router);
};

// Whether a packet that a MISSING question asks about is still in our queue, or waiting for its receipt.
bool is_in_flight(const tally::Context& context, const Subject& subject);

// `previous` is the statement that came with the question, if any.
pb::Statement testify(const tally::Context& context, const tally::PacketLog& log, const Subject& subject,
                      const verdict::Statement* previous);

}  // namespace tallymesh::audit
