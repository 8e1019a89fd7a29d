// What an answer rests on: who should have been heard, who was, who is behind and who is convicted. Every command that
// reads, and the page, take their caveats from here, and whether they may say "none" or call themselves complete.
#pragma once

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

class Coverage {
 public:
  enum class Of : uint8_t {
    kMesh,         // what all routers hold alike, so enough signers speak for the rest
    kEachRouter,   // what each router that is named knows only of itself
    kEveryRouter,  // the same, summed: "none" takes the routers that were not named too
  };

  // `everyone` is the mesh's routers, if they are known.
  Coverage(const Mesh& mesh, const Accounts& accounts, Of subject, const Names& everyone = {});

  // A list lacks so many rows: that of one router, or else the answer's own.
  void add_cut(const std::string& list, size_t left_out, const std::string& router = "");
  // These ingresses have dropped their lesser counts of harm for good, so no other answer would be more complete.
  void add_full_books(const Names& ingresses) { full_books_.insert(ingresses.begin(), ingresses.end()); }
  // The answer is about so many routers of which it knows nothing, whether they were asked or not.
  void add_unknown(size_t routers) { unknown_ += routers; }
  // The answer has found nothing. `has_gaps` if those heard cannot speak for all of the time in question.
  void set_empty(bool has_gaps = false);

  const std::vector<Silence>& silent() const { return silent_; }
  // Neither heard nor convicted, whether they were asked or not.
  const Names& not_heard() const { return not_heard_; }
  // Those whose word is left out: convicts, and those that are pardoned and still run with the old key.
  const Names& convicted() const { return convicted_; }
  const Names& revoked() const { return revoked_; }
  // How many of the mesh's routers were not named, without convicts.
  size_t not_asked() const { return not_asked_; }
  // Whether all of the mesh's routers have answered, each under a name of its own.
  bool has_everyone() const { return silent_.empty() && nameless_.empty() && not_asked_ == 0; }
  // If not, the answer may not say "none", or show green, or exit with 0.
  bool is_complete() const { return shortfall().empty(); }
  // Why it is not complete, in a few words.
  std::string shortfall() const;

  // One for each thing that the answer lacks or leaves out. A complete one may have some.
  Names caveats() const;
  // Keys for the top level of an answer.
  Json json() const;

 private:
  struct Cut {
    size_t left_out = 0;
    Names routers;
  };

  Of subject_;
  bool is_meant_as_whole_;
  size_t heard_;
  size_t not_asked_ = 0;
  size_t unknown_ = 0;
  size_t out_of_reach_ = 0;  // routers to which most of those heard have no way
  bool is_split_ = false;    // also if in equal halves, of which neither is cut off from most
  std::vector<Silence> silent_;
  Names not_heard_;
  Names cut_off_;
  Names convicted_;
  Names revoked_;
  Names heard_convicts_;  // proven so, and yet not set aside
  Names nameless_;        // in words, the sockets that go by their paths
  std::optional<Support> support_;
  std::map<std::string, Cut> cuts_;  // by list
  std::set<std::string> full_books_;
  bool is_empty_ = false;
  bool has_gaps_ = false;
};

// "no answer from a and b (why)". There must be one.
std::string silence_text(const std::vector<Silence>& silent);

}  // namespace tallymesh::incident
