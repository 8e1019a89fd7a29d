// Reads the neighbours' control messages: in turn, and from each only within its budget of work. One that floods us
// fills its own stream, and nothing else.
#pragma once

#include "link/links.h"

namespace tallymesh {

class Inbox {
 public:
  // Returns whether the message was part of a trace that its asker has paid for.
  using Dispatch = std::function<bool(RouterId from, pb::Control&)>;

  Inbox(link::Links& links, const Clock& clock, Counters& counters, Dispatch dispatch)
      : links_(links), clock_(clock), counters_(counters), dispatch_(std::move(dispatch)) {}

  void poll();

 private:
  double read(link::Link& link, Bytes bytes);

  link::Links& links_;
  const Clock& clock_;
  Counters& counters_;
  Dispatch dispatch_;
  size_t next_reader_ = 0;
};

}  // namespace tallymesh
