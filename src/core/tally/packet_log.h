// What this router did with each packet of the last few seconds: all that it needs to answer a trace truthfully.
//
// A packet costs one pass of a universal hash, and one append of 16 bytes. Its two fingerprints are outputs of a
// pseudorandom function under a key that never leaves the router, so nobody can aim at a collision or learn from one.
// Passing a packet on is not logged; everything else is.
#pragma once

#include <deque>
#include <map>
#include <numeric>

#include "base/clock.h"
#include "base/hash_map.h"
#include "base/ranges.h"
#include "crypto/fast.h"
#include "wire/messages.pb.h"
#include "wire/packet.h"

namespace tallymesh::tally {

class PacketLog {
 public:
  // The first four are those of pb::Statement::Reason.
  enum class Fate : uint8_t { kOverflow, kUnroutable, kExpired, kRefused, kUnsure };

  struct Account {
    bool blind = false;  // the counts prove nothing about the link that the packets came by
    // Nor about the next one, and all are 0. No neighbour can cause this, or it could make us look forgetful to
    // another.
    bool is_void = false;
    uint32_t took = 0;
    std::array<uint32_t, 5> fates{};
    uint32_t age_ms = 0;  // as in pb::Statement

    uint32_t others() const { return took - std::reduce(fates.begin(), fates.end()); }
  };

  PacketLog(const Clock& clock, const crypto::Secret& key, Duration memory);

  struct Taken {
    Duration age;    // of the stamp
    bool is_logged;  // if not, the packet must be dropped, and not entered as lost
  };

  // `from` is the packet's predecessor on its route, or this router at the ingress.
  Taken took(RouterId from, const wire::Packet& packet);
  void lost(RouterId from, const wire::Packet& packet, Fate fate);

  // Of the packets with this stamp, or of those that equal this one.
  Account account(RouterId from, const wire::Stamp& stamp) const;
  Account account(RouterId from, const wire::Packet& packet) const;

  // What crossed a link before the neighbour's reboot is in our log, and not in its.
  void on_reboot(RouterId neighbor);
  bool is_blind_to(RouterId neighbor, const wire::Stamp& stamp) const;

  // Only together with a new boot id.
  void clear();
  void poll();

 private:
  using Second = int64_t;
  struct Entry {
    uint64_t stamp;
    uint64_t packet : 56;
    uint64_t age : 8;

    auto prints() const { return std::pair<uint64_t, uint64_t>(stamp, packet); }
  };
  // Every full block is sorted, so that a search costs about one step for each thousand packets. Whoever fills the log
  // pays for that as its packets come. Most pages never fill a block, and are simply read.
  class Entries {
   public:
    void add(Entry entry);
    // How many lie from `first` to `last`, both included. If there is any, `age` becomes that of one.
    uint32_t count(Entry first, Entry last, uint8_t& age) const;
    size_t size() const { return entries_.size(); }

   private:
    std::deque<Entry> entries_;  // in blocks of one size: vectors of every size fragmented a hub's heap
  };
  // One neighbour's packets, stamped in one second.
  struct Page {
    Entries took;
    std::map<Fate, Entries> lost;
  };
  using PageKey = std::pair<Second, RouterId>;
  struct Recent {
    PageKey key;
    Page* page = nullptr;
  };

  Second second_of(const wire::Stamp& stamp) const;
  Second oldest() const;
  Second newest() const;
  bool is_forgotten(Second second) const;
  // Null for a second that is not logged.
  Page* open_page(PageKey key);
  Entry entry_for(const wire::Packet& packet, uint8_t age = 0) const;
  Account count(RouterId from, const wire::Stamp& stamp, Entry first, Entry last) const;

  const Clock& clock_;
  crypto::UniversalHash hash_;
  crypto::ShortMac print_;
  Duration memory_;
  std::map<PageKey, Page> pages_;
  std::array<Recent, 128> recent_;  // a search of the map costs a cache miss at each of its levels
  // Exact seconds, not "all before": a clock that was an hour ahead must not leave the log blind for that hour.
  Ranges forgotten_;
  HashMap<RouterId, Ranges> blind_;
};

}  // namespace tallymesh::tally
