// Who was hurt, for the operator. Only an ingress knows that, and a verdict outlasts a restart, so it is kept on disk.
// So are its suspects, or a restart would send its victims back to them.
#pragma once

#include "audit/auditor.h"
#include "forward/customers.h"
#include "steer/steering.h"
#include "wire/status.pb.h"

namespace tallymesh {

class HarmBook {
 public:
  HarmBook(const audit::Auditor& auditor, const forward::Customers& customers, steer::Steering& steering)
      : context_(auditor.context), inquest_(auditor.inquest), customers_(customers), steering_(steering) {}

  void load(const std::map<std::string, std::string>& stored);
  // Writes it if it has changed, and the disk has nothing else to do.
  void save();
  // The worst of this boot and the earlier ones, each with the route that its traffic takes now.
  void describe(pb::Status& status) const;

 private:
  struct Entry {
    pb::Harm harm;
    tally::BucketId bucket = 0;
  };
  pb::Harm message_of(const audit::HarmCounts::Row& row) const;
  std::vector<Entry> worst() const;
  void add_suspicions(pb::Book& book) const;
  void add_doubts(pb::Book& book) const;
  void recall(const pb::Book::Suspicion& suspicion);
  void recall(const pb::Book::Doubt& doubt);

  const tally::Context& context_;
  const audit::Inquest& inquest_;
  const forward::Customers& customers_;
  steer::Steering& steering_;
  pb::Book earlier_;
  // What the book was last made from: the revision of the counts, the hour, and its suspicions and doubts.
  std::tuple<uint64_t, int64_t, std::string> made_from_;
  std::string saved_;  // without its times
};

}  // namespace tallymesh
