// Who was hurt, for the operator. Only an ingress knows that, and a verdict outlasts a restart, so it is kept on disk.
// So are its suspects, or a restart would send its victims back to them.
#pragma once

#include <variant>

#include "control/audit/auditor.h"
#include "control/context.h"
#include "control/steer/forecast.h"
#include "wire/status.pb.h"

namespace tallymesh {

class HarmStore {
 public:
  using NameOf = std::function<std::string(CustomerId)>;

  HarmStore(const audit::Auditor& auditor, NameOf name_of, steer::Steering& steering)
      : context_(auditor.context),
        investigation_(auditor.investigation),
        name_of_(std::move(name_of)),
        steering_(steering) {}

  void load(const std::map<std::string, std::string>& stored);
  // What was read by the wrong time is read again.
  void on_step();
  // Writes it if it has changed, and the disk has nothing else to do.
  void save();
  // Before traffic follows the new excluded set: where it went is about to be forgotten.
  void keep_detours(const verdict::ExcludedSet& before);
  // The worst of this boot and the earlier ones, each with the route that its traffic takes now.
  void describe(steer::Forecast& forecast, pb::Status& status) const;
  // The same as it is stored, and what comes back from such a copy.
  std::vector<pb::Harm> to_copy() const;
  void adopt(const std::vector<pb::Harm>& copied);

 private:
  // A customer, its route, and when it was last harmed there: in this boot, or in Unix seconds.
  using EntryKey = std::tuple<std::string, std::vector<std::string>, std::variant<Instant, double>>;
  struct Entry {
    pb::Harm harm;
    std::variant<Instant, double> last;
    count::BucketId bucket = 0;

    EntryKey key() const { return {harm.customer(), {harm.routers().begin(), harm.routers().end()}, last}; }
  };
  // From the disk. Its age is a guess until the time is known, so until then it stays there as it is.
  template <typename Message>
  struct Undated {
    Message stored;
    bool is_recalled = false;
  };
  uint64_t id_of(const audit::HarmCounts::Row& row) const;
  pb::Harm message_of(const audit::HarmCounts::Row& row) const;
  std::vector<Entry> worst() const;
  void add_suspicions(pb::Book& book) const;
  void add_doubts(pb::Book& book) const;
  void add_undated(pb::Book& book) const;
  void recall_undated();
  void forget_ended();
  // These two return false if it is too old, by the present time.
  bool recall(const pb::Book::Suspicion& suspicion);
  bool recall(const pb::Book::Doubt& doubt);

  const control::Context& context_;
  const audit::Investigation& investigation_;
  NameOf name_of_;
  steer::Steering& steering_;
  BootId first_boot_{};  // of this process, whose counts outlast a step of the clock
  pb::Book earlier_;
  std::map<EntryKey, Route> detours_;
  std::vector<Undated<pb::Book::Suspicion>> suspicions_;
  std::vector<Undated<pb::Book::Doubt>> doubts_;
  double forgotten_before_ = 0;  // earlier harm, in Unix seconds
  // What the book was last made from: the revision of the counts, the hour, and its suspicions and doubts.
  std::tuple<uint64_t, int64_t, std::string> made_from_;
  std::string saved_;  // without its times
};

}  // namespace tallymesh
