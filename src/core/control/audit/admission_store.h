// The admissions that a router has checked, on its disk. A write appends only what has changed, and all is written
// anew once the appended entries would cost as much to read. So a write's mean size does not grow with the mesh.
//
// After a start the authors' certificates come later than they are needed, so each entry has this router's signature.
#pragma once

#include "control/context.h"

namespace tallymesh::audit {

class AdmissionStore {
 public:
  explicit AdmissionStore(control::Context& context) : context_(context) {}

  // At boot: the entries to apply, in their order.
  std::vector<pb::KeptAdmissions> load(const std::map<std::string, std::string>& stored);
  bool is_worth_appending(size_t changes, size_t held) const { return appended_ + changes + kEntryCost < held; }
  void append(pb::KeptAdmissions changes, bool is_urgent);
  void rewrite(pb::KeptAdmissions all, bool is_urgent);

 private:
  void store(std::string_view key, const std::string& value, bool is_urgent);
  static constexpr size_t kEntryCost = 8;  // in admissions: its signature must be checked at boot

  std::string signed_entry(pb::KeptAdmissions kept);
  void note_appended(std::string key, const pb::KeptAdmissions& changes);

  control::Context& context_;
  uint64_t serial_ = 0;
  std::vector<std::string> keys_;  // of the appended entries
  size_t appended_ = 0;            // their cost
};

}  // namespace tallymesh::audit
