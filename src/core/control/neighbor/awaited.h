// The control messages that a neighbour may send only in answer, so that any others can be skipped unread.
#pragma once

#include <map>

#include "base/invariant.h"
#include "wire/control.h"

namespace tallymesh::link {

class Awaited {
 public:
  // Questions outlast a session, as a trace is answered in whichever is open by then.
  void on_session_opened() { answers_[pb::Control::kInventory] = 1; }
  void on_sent(wire::ControlKind kind) {
    if (kind == pb::Control::kTrace) ++answers_[pb::Control::kTestimony];
    if (kind == pb::Control::kBacklog) answers_[pb::Control::kRecordList] = 1;
    if (kind == pb::Control::kCertificateRequest) ++answers_[pb::Control::kCertificate];
  }
  bool admits(wire::ControlKind kind) const { return !answers_.contains(kind) || answers_.at(kind) > 0; }
  void on_read(wire::ControlKind kind) {
    INVARIANT(admits(kind));
    if (answers_.contains(kind)) --answers_[kind];
  }

 private:
  std::map<wire::ControlKind, uint64_t> answers_{{pb::Control::kInventory, 0},
                                                 {pb::Control::kRecordList, 0},
                                                 {pb::Control::kTestimony, 0},
                                                 {pb::Control::kCertificate, 0}};
};

}  // namespace tallymesh::link
