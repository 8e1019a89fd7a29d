// Who has signed for an answer, and as of when. A router that is asked may lie, be cut off, or have stood still without
// knowing it. So what a tool shows as fact needs the fresh signatures of more than f routers: see
// manage/signed_queries.h. That nothing is missing from it takes most of the mesh: see quorum.h.
#pragma once

#include <map>
#include <set>

#include "operator/json.h"
#include "wire/messages.pb.h"

namespace tallymesh::incident {

using Names = std::vector<std::string>;
using Items = std::set<std::string>;  // as in pb::Query

struct Support {
  struct Signer {
    std::string name;
    uint32_t id = 0;
    double as_of = 0;  // by its own clock, in Unix seconds
    Items holds;
    Items lacks;              // of those that it was asked about
    pb::Holding says;         // its latest
    bool holds_more = false;  // a verdict that no router asked shows
    bool differs = false;     // from the answer in some other way
  };

  std::vector<Signer> signers;           // by name. No convict or dead key is among them
  std::map<std::string, Names> holders;  // by item
  size_t f = 0;
  size_t needed = 1;        // f + 1, or all but the convicts of a mesh that has no more
  bool is_checked = false;  // against the operator's key
  bool has_folder = false;  // the operator's, with every pardon: then evidence that verifies needs no signers
  Names missed;             // routers that enough signers hold convicted, and that no router asked shows as such
  Items too_new;            // these came while the tool waited for others, and are left for the next answer
  // Of the signers and the routers heard together.
  size_t quorum = 1;  // by the middle one of their words
  size_t agreeing = 0;
  bool reaches_most = false;  // they are a quorum
  bool has_quorum = false;    // so are those of them that agree

  bool has_enough_signers() const { return signers.size() >= needed; }
  // The router that is asked chooses which answers to pass on. So that no verdict is left out takes as many signers
  // as that one is held.
  bool may_lack_a_verdict() const;
  bool may_be_behind() const { return !has_enough_signers() || !has_quorum || may_lack_a_verdict(); }
  Names holders_of(const std::string& item) const { return holders.contains(item) ? holders.at(item) : Names(); }
  bool bears_out(const std::string& item) const { return holders.contains(item) && holders.at(item).size() >= needed; }
  // The middle one of the signers' times. There must be a signer.
  double as_of() const;

  // One or two sentences: who holds the answer and as of when, or why it may be behind.
  std::string text() const;
  // Why this item, which is not borne out, is unproven.
  std::string shortfall(const std::string& item) const;
  // Keys for the top level of an answer.
  Json json() const;
};

}  // namespace tallymesh::incident
