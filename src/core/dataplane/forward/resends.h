// A router that seems dead may only have stalled, and then forwards its packets after later ones have arrived by a
// backup. So an ingress keeps its latest packets, and sends those that may be stranded again, ahead of the new ones.
// The egress delivers whichever comes first, a packet or its repeat. Flows stay in order, and lose nothing to a death.
//
// Repeats are the payload of ordinary packets, so the routers between audit them as any other:
//
//   2 (1) | the egress's boot (8) | the first packets' run (4) | for each: its sequence (4) | length (2) | IP packet
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/ring.h"
#include "dataplane/count/received_runs.h"
#include "dataplane/count/sent_runs.h"

namespace tallymesh::forward {

enum class RouteHash : uint64_t {};  // see RouteFilter::hash_of

// The ingress's half.
class RecentPackets {
 public:
  // How a packet was first sent. One that was split has the number of its second half.
  struct Sent {
    RouteHash route{};
    BootId egress_boot{};
    wire::RunId run{};
    uint32_t sequence = 0;
    count::Sender sender;
  };
  struct Resends {
    Buffer payload;
    Sent first;
    uint32_t last_sequence = 0;
  };
  struct Kept {
    Sent sent;
    Instant when;
    Bytes packet;
    uint64_t previous = 0;  // the number of the one before it for the same egress
    // Of its latest repeat, if it has had one.
    RouteHash way = sent.route;
    Instant last_sent = when;
  };

  static constexpr Duration kShortMemory = 250ms;

  RecentPackets(const Clock& clock, size_t most_bytes) : clock_(clock), most_bytes_(most_bytes) {}

  // For how long packets are kept, as far as there is room.
  void set_memory(Duration memory) { memory_ = memory; }
  // Inline, so that `sent` is written in place. A copy of what was just written must wait for all earlier writes, and
  // those are of whole packets to cold memory.
  void keep(RouterId egress, const Sent& sent, Bytes packet) {
    if (Kept* kept = add(egress, packet)) kept->sent = sent, kept->way = sent.route;
  }
  // See base/prefetch.h.
  void prefetch(RouterId egress) const {
    if (number(egress) < latest_.size()) prefetch_memory(latest_[number(egress)]);
  }
  // None counts that has outlived every packet, as in a pause: the egress may have forgotten that it delivered it.
  Instant has_all_after() const { return std::max(forgotten_, clock_.now() - limits::kLongestLifetime); }
  // Oldest first. They last until the next is kept.
  std::vector<Kept*> all_for(RouterId egress);
  void on_handed_over(Kept& packet, RouteHash way) const { packet.way = way, packet.last_sent = clock_.now(); }
  // In their order. A payload exceeds `mtu` only if it holds a single packet.
  static std::vector<Resends> pack(std::span<const Kept* const> packets, size_t mtu);

 private:
  struct Block {
    Buffer bytes;
    size_t packets = 0;
    Instant latest{};
  };

  uint64_t latest_for(RouterId egress) const { return number(egress) < latest_.size() ? latest_[number(egress)] : 0; }
  Kept* add(RouterId egress, Bytes packet);
  void add_block();
  Buffer forget_block();

  const Clock& clock_;
  size_t most_bytes_;
  Duration memory_ = kShortMemory;
  std::deque<Block> blocks_;
  Ring<Kept> kept_;
  uint64_t first_ = 1;            // the number of kept_[0]
  std::vector<uint64_t> latest_;  // numbers, by egress
  Instant forgotten_ = Instant::never();
  Instant resting_until_{};
};

// The egress's half.
class Resent {
 public:
  using NextOf = std::function<uint32_t(RouterId ingress, wire::RunId run)>;  // as in count::ReceivedRuns

  Resent(const BootId& boot, const Clock& clock, Counters& counters, NextOf next_of)
      : boot_(boot), clock_(clock), counters_(counters), next_of_(std::move(next_of)) {}
  Resent(const count::Context& context, const count::ReceivedRuns& tallies)
      : Resent(context.self.boot, context.clock, context.counters,
               std::bind_front(&count::ReceivedRuns::next_of, &tallies)) {}

  static bool holds_resends(Bytes payload);
  // The IP packets in it that are still to be delivered.
  std::vector<Bytes> take(RouterId ingress, Bytes payload);
  // Whether this packet's repeat has been delivered.
  bool has(RouterId ingress, wire::RunId run, uint32_t sequence) const {
    return !words_.empty() && look_up(ingress, run, sequence);
  }
  void poll();

 private:
  // A bit for each of 64 numbers of a run. Other flows and test copies leave any number of holes between them.
  using Key = std::tuple<RouterId, wire::RunId, uint32_t>;
  struct Word {
    uint64_t delivered = 0;
    Instant latest{};
  };

  bool look_up(RouterId ingress, wire::RunId run, uint32_t sequence) const;
  bool add(RouterId ingress, wire::RunId run, uint32_t sequence);

  const BootId& boot_;
  const Clock& clock_;
  Counters& counters_;
  NextOf next_of_;
  HashMap<Key, Word> words_;
  HashMap<RouterId, size_t> words_of_;  // each ingress
  Ticker sweeps_{limits::kLifetime};
};

}  // namespace tallymesh::forward
