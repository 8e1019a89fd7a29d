// How a link fares in one direction, by the word of its two ends. A router is heard only on its own links, so a liar
// can misstate no other.
#pragma once

#include "cli/incident/accounts.h"

namespace tallymesh::incident {

class LinkFigures {
 public:
  static constexpr std::array<const char*, 4> kKeys = {"delay_ms", "jitter_ms", "loss_percent", "load_percent"};

  // The accounts must outlive it.
  explicit LinkFigures(const Accounts& accounts);

  // Whether that router was heard, and has such a link.
  bool has_word_of(const std::string& router, const std::string& neighbor) const {
    return word_of(router, neighbor) != nullptr;
  }
  // "from", "to" and kKeys. The sender knows the load, and the receiver the jitter and loss. What is not known is null.
  Json of(const std::string& from, const std::string& to) const;
  // "directions", and for each of kKeys the worse of the two.
  Json of_both_ways(const std::string& a, const std::string& b) const;

 private:
  const pb::Neighbor* word_of(const std::string& router, const std::string& neighbor) const;

  std::map<std::pair<std::string_view, std::string_view>, const pb::Neighbor*> words_;
};

}  // namespace tallymesh::incident
