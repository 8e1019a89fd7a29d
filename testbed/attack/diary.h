// A liar needs a good memory: what an attacker really did with each packet, for as long as anyone may ask.
#pragma once

#include <string>
#include <utility>

#include "base/hash_map.h"
#include "base/types.h"

namespace tallymesh::attack {

// How the truth about one subject of a trace differs from the router's own log.
struct Deed {
  uint32_t withheld = 0;  // logged as passed on, but never sent downstream
  uint32_t held = 0;      // the same, but still to be sent
  bool delayed = false;
  uint32_t added = 0;  // sent downstream, but not logged
};

class Diary {
 public:
  // `subject` is a route header or a whole packet, as in a trace.
  Deed& entry(Bytes subject) {
    const auto [entry, is_new] = newer_.try_emplace(std::string(as_text(subject)));
    if (const auto old = older_.find(entry->first); is_new && old != older_.end()) entry->second = old->second;
    return entry->second;
  }

  const Deed* find(Bytes subject) const {
    for (const auto* page : {&newer_, &older_}) {
      if (const auto entry = page->find(std::string(as_text(subject))); entry != page->end()) return &entry->second;
    }
    return nullptr;
  }

  // Forgets what was entered before the previous call.
  void turn_page() { older_ = std::exchange(newer_, {}); }

 private:
  HashMap<std::string, Deed> newer_;
  HashMap<std::string, Deed> older_;
};

}  // namespace tallymesh::attack
