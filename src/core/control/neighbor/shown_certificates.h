// The certificates that have crossed a session in one direction, inside records. A router that has lost its ledger has
// no map either, so it is sent whole records. But no certificate need come twice: the second time its signature stands
// for it. Both ends note the same records in the same order, and so keep the same certificates.
#pragma once

#include <map>
#include <memory>

#include "wire/signed.h"

namespace tallymesh::link {

class ShownCertificates {
 public:
  static constexpr size_t kMostBytes = 128 << 10;  // those that find no room go whole each time

  // By signature. Most of a router's sessions are shown the same ones, and keep each only once.
  using Pool = std::map<std::string_view, std::shared_ptr<const pb::Signed>>;
  static void trim(Pool& pool);
  explicit ShownCertificates(Pool* pool = nullptr) : pool_(pool) {}

  // With each whole record that has crossed.
  void note(const pb::Record& record);

  void shorten(pb::Record& record) const;
  // False if a signature stands for none, or for more than a message could have held.
  bool restore(pb::Record& record) const;

 private:
  void keep(const pb::Signed& certificate);

  Pool* pool_;
  Pool shown_;
  size_t bytes_ = 0;
};

}  // namespace tallymesh::link
