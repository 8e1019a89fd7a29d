// Turns the packet log into this router's statement on one question. This is where "never blame a healthy router" is
// kept: a statement claims only what the log proves, and says `blind` or `unsure` for the rest.
#pragma once

#include "control/context.h"
#include "dataplane/count/packet_log.h"

namespace tallymesh::audit {

// A trace's question, as it looks from one router. Views into the subject's bytes.
struct Subject {
  pb::Question question;
  Bytes bytes;
  wire::RouteHeader header;
  std::optional<wire::Packet> packet;  // for SURPLUS
  Route trail;                         // the route, in the order of asking
  size_t hop;                          // this router's place on the trail

  // Empty unless the route is simple and passes through `router`.
  static std::optional<Subject> read(pb::Question question, Bytes bytes, RouterId router);
};

// With the router that the packet goes to next, if there is one.
const link::Session* session_ahead(const control::Context& context, const Subject& subject);

// `previous` is the statement that came with the question, if any. `may_be_held` must be true unless that session is
// known neither to queue the packet nor to wait for its ACK.
pb::Statement testify(const control::Context& context, const count::PacketLog& log, const Subject& subject,
                      const verdict::Statement* previous, bool may_be_held);

}  // namespace tallymesh::audit
