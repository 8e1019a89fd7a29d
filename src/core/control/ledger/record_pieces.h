// A finding holds the certificates of all its witnesses, and so may be larger than any message. It then crosses a link
// one accusation at a time, and other messages can pass in between. One of these serves one session, both ways.
#pragma once

#include <vector>

#include "control/ledger/record.h"

namespace tallymesh::verdict {

class RecordPieces {
 public:
  static bool can_carry(const pb::Record& record);

  // The first message for this record, and nearly always the only one. No piece of another may be left.
  pb::Control begin(const pb::Record& record);
  bool has_next() const { return !outgoing_.empty(); }
  pb::Control next();

  // The caller has checked it, so that junk cannot pile up. False if no finding has room for it: then all are dropped.
  bool add(const pb::Accusation& piece);
  // Gives the pieces to a finding that has come without accusations.
  void join(pb::Record& record);

 private:
  std::vector<pb::Control> outgoing_;  // the last first
  std::vector<pb::Accusation> incoming_;
  size_t incoming_bytes_ = 0;
};

}  // namespace tallymesh::verdict
