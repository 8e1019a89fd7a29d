// Undoes, at a start, what a thief's signatures have done to the store. Not only records rest on them: so do the notes
// of convictions, and the f that the router follows.
//
// True evidence may have come with a forged certificate for a true key. Nobody signs the certificates in evidence, so
// it is kept aside, and counts again once the map has true ones that fit.
#pragma once

#include "control/ledger/ledger.h"
#include "control/routing/topology.h"

namespace tallymesh {

std::vector<const pb::Signed*> operators_words_in(const pb::Record& record);
bool rests_on_disowned(const pb::Record& record, const wire::OperatorKey& key);
// Replaces each certificate that is not good by the map's for the same key. False if one has no such.
bool recertify(pb::Record& evidence, const routing::Topology& topology,
               const std::function<bool(const pb::Signed&)>& is_good);

class Forgeries {
 public:
  using Entries = std::map<std::string, std::string>;

  Forgeries(const wire::Self& self, verdict::Ledger& ledger, const routing::Topology& topology)
      : self_(self), ledger_(ledger), topology_(topology) {}

  // Before the ledger is loaded. Returns the store as it is now, marked as torn, if anything has changed.
  std::optional<Entries> erase_from(const Entries& stored);
  // Before the ledger follows this certificate's f.
  void note_source_of_f(const wire::Certificate& certificate);
  // The certificates by which the router has raised f, by the figure before. The map may have later ones by now.
  const std::map<size_t, pb::Signed>& sources_of_f() const { return sources_of_f_; }
  // Now and then.
  void renew_evidence();

 private:
  void write(const Entries& stored, const std::string& key, const std::string& value);
  void load_sources_of_f(const Entries& stored);
  void set_aside(const Entries& stored, const pb::Record& evidence);
  void forget_forged_convict(const Entries& stored, const verdict::Record& finding);
  void recall_convictions(const Entries& stored, const verdict::Record& pardon);
  bool renew(pb::Record evidence);

  const wire::Self& self_;
  verdict::Ledger& ledger_;
  const routing::Topology& topology_;
  std::map<size_t, pb::Signed> sources_of_f_;
  std::optional<Entries> rest_;                // during erase_from()
  std::map<std::string, pb::Record> aside_;    // by their keys on the disk
  std::optional<uint64_t> certificates_seen_;  // when those were last tried
};

}  // namespace tallymesh
