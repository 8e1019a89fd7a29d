// Turns the packet log into this router's statement on one question. This is where "never blame a healthy router" is
// kept: a statement claims only what the log proves, and says `blind` or `unsure` for the rest.
#pragma once

#include "control/context.h"

namespace tallymesh::audit {

// A trace's question, as it looks from one router. Views into the subject's bytes.
struct Subject {
  pb::Question question;
  Bytes bytes;
  wire::RouteHeader header;
  std::optional<wire::Packet> packet;  // for SURPLUS
  Route trail;                         // the route, in the order of asking
  size_t hop;                          // this router's place on the trail

  // This router's place on the route.
  size_t position() const { return question == pb::MISSING ? hop : trail.size() - 1 - hop; }

  // Empty unless the route is simple and passes through `router`.
  static std::optional<Subject> read(pb::Question question, Bytes bytes, RouterId router);
};

// `previous` is the statement that came with the question, if any.
pb::Statement testify(const control::Context& context, const Subject& subject, const boundary::LookupResult& found,
                      const verdict::Statement* previous);

}  // namespace tallymesh::audit
