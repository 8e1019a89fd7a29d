// Reads the neighbours' control messages: in turn, and from each only within its budget of work. One that floods us
// fills its own stream, and soon loses its session. A message that is too large for its kind, or answers no question,
// is skipped at its first bytes.
#pragma once

#include "control/neighbor/neighbors.h"

namespace tallymesh {

class ControlReader {
 public:
  struct Handled {
    Rejection rejection{};    // of a message that came along a route it says nothing: that may be another's fault
    bool asker_pays = false;  // it was part of a trace that its asker has paid for
    bool is_of_another_key = false;  // refused for the operator's signature, and the two have different operator.pub
  };
  using Dispatch = std::function<Handled(RouterId from, pb::Control&)>;

  using OnFlooder = std::function<void(RouterId)>;

  ControlReader(link::Neighbors& links, const Clock& clock, Counters& counters, Dispatch dispatch, OnFlooder on_flooder)
      : links_(links),
        clock_(clock),
        counters_(counters),
        dispatch_(std::move(dispatch)),
        on_flooder_(std::move(on_flooder)) {}

  void poll();

 private:
  std::optional<double> take_next(link::Neighbor& neighbor);
  double read(link::Neighbor& neighbor, Bytes bytes);
  void on_waste(link::Neighbor& neighbor);

  link::Neighbors& links_;
  const Clock& clock_;
  Counters& counters_;
  Dispatch dispatch_;
  OnFlooder on_flooder_;
  size_t next_reader_ = 0;
  uint64_t unread_ = 0;  // as Neighbors::take_arrivals
};

}  // namespace tallymesh
