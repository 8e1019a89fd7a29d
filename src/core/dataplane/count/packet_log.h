// What this router did with each packet of the last few seconds: all that it needs to answer a trace truthfully.
//
// A packet costs one pass of a universal hash, and one append of 16 bytes. Neither its two fingerprints nor their keys
// ever leave the router, so nobody can aim at a collision. Passing a packet on is not logged; everything else is.
#pragma once

#include <map>
#include <numeric>

#include "base/clock.h"
#include "base/hash_map.h"
#include "base/ranges.h"
#include "boundary/lookup.h"
#include "crypto/private_hash.h"
#include "wire/messages.pb.h"
#include "wire/packet.h"

namespace tallymesh::count {

class PacketLog {
 public:
  using Account = Logged;
  using Fate = Logged::Fate;

  struct Prints {
    uint64_t header;
    uint64_t rest;
  };
  // It never changes, so any thread may use it.
  class Printer {
   public:
    explicit Printer(const crypto::Secret& key) : hash_(key) {}
    uint64_t operator()(const wire::RouteHeader& header) const { return hash_(header.bytes); }
    // Only entries with the same route header are ever compared, so the second fingerprint need not cover it again.
    Prints operator()(const wire::Packet& packet) const {
      return {hash_(packet.header.bytes), hash_(packet.bytes.subspan(packet.header.bytes.size()))};
    }

   private:
    crypto::PrivateHash hash_;
  };

  PacketLog(const Clock& clock, const crypto::Secret& key, Duration memory);

  struct Taken {
    Duration age;    // of the route header
    bool is_logged;  // if not, the packet must be dropped, and not entered as lost
  };

  // `from` is the packet's predecessor on its route, or this router at the ingress.
  // `known` is what a copy of printer() has made of it, if anything.
  Taken took(RouterId from, const wire::Packet& packet, const Prints* known = nullptr);
  const Printer& printer() const { return printer_; }
  void lost(RouterId from, const wire::Packet& packet, Fate fate);

  // Of the packets with this route header, or of those that equal this one.
  Account account(RouterId from, const wire::RouteHeader& header) const;
  Account account(RouterId from, const wire::Packet& packet) const;

  // What crossed a link before the neighbour's reboot is in our log, and not in its.
  void on_reboot(RouterId neighbor);
  bool is_blind_to(RouterId neighbor, const wire::RouteHeader& header) const;

  // Only together with a new boot id.
  void clear();
  void poll();

 private:
  using Second = int64_t;
  struct Entry {
    uint64_t header;
    uint64_t packet : 56;
    uint64_t age : 8;

    auto prints() const { return std::pair<uint64_t, uint64_t>(header, packet); }
  };
  // Most are never searched, so it is the searches that sort them, a part at a time. Then one costs about a step for
  // each thousand packets.
  class Entries {
   public:
    void add(Entry entry);
    // How many lie from `first` to `last`, which have one route header. If there is any, `age` becomes that of one.
    uint32_t count(Entry first, Entry last, uint8_t& age) const;

   private:
    using Block = std::vector<Entry>;
    static void sort(Block& block);

    Block newest_;
    mutable std::vector<Block> full_;
    mutable size_t sorted_ = 0;  // of those
  };
  // The packets that were stamped in one second. All neighbours share it, so its end is always in the cache.
  struct Page {
    Entries took;
    HashMap<RouterId, uint32_t> taken_from;
    std::map<Fate, Entries> lost;
  };
  struct Recent {
    Second second = 0;
    RouterId from{};
    Page* page = nullptr;
    uint32_t* taken = nullptr;  // in its taken_from
  };

  Second second_of(const wire::RouteHeader& header) const;
  Second oldest() const;
  Second newest() const;
  bool is_forgotten(Second second) const;
  // Without a page for a second that is not logged.
  Recent open_page(Second second, RouterId from);
  static Entry entry_for(RouterId from, Prints prints, uint8_t age = 0);
  Account count(RouterId from, const wire::RouteHeader& header, Entry first, Entry last) const;

  const Clock& clock_;
  Recent recent_;
  Printer printer_;
  Duration memory_;
  std::map<Second, Page> pages_;
  // Exact seconds, not "all before": a clock that was an hour ahead must not leave the log blind for that hour.
  Ranges forgotten_;
  HashMap<RouterId, Ranges> blind_;
};

}  // namespace tallymesh::count
