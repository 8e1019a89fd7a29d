// A copy of the kernel's routing tables. A TUN device hands over a packet without the next hop that the kernel chose
// for it, so the ingress must look that up again.
//
// Routes to other devices are passed over: had one of them won, the packet would not have come. They are kept only for
// their place among routes of one metric, since the kernel does not say which of those it has replaced.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <variant>

#include "daemon/kernel/dump_gaps.h"

namespace tallymesh {

// An address of zeros stands for a route straight into the device, whose next hop is the destination itself.
using Gateway = wire::Address;

struct RouteChange {
  // IPv6 routes by a gateway come and go one hop at a time, and all of one metric share the traffic.
  static constexpr uint32_t kJoins = 1;
  static constexpr uint32_t kMainTable = 254;

  enum class Kind { kListed, kPrepend, kAppend, kReplace, kDelete };
  struct Hop {
    std::optional<Gateway> gateway;  // empty if it leads elsewhere, or by an object
    uint16_t weight = 1;
    uint32_t route = 0;  // tells routes of one metric apart: a hash, and kJoins
  };

  Kind kind = Kind::kAppend;
  uint32_t table = kMainTable;
  wire::Prefix prefix;
  wire::Prefix source;  // of length 0, unless it is an IPv6 route with `from`
  uint8_t tos = 0;      // unless 0, the IPv4 route is only for packets with this
  uint32_t metric = 0;
  int8_t preference = 0;    // of IPv6 routes with one metric, the highest is used
  uint32_t object = 0;      // the id of a nexthop object
  bool has_rivals = false;  // it is added beside another of this metric
  bool is_last_resort = false;
  absl::InlinedVector<Hop, 2> hops;
};

// A nexthop object (ip-nexthop(8)): a gateway in the mesh, a group of other objects, or neither.
struct ObjectChange {
  struct Member {
    uint32_t object = 0;
    uint16_t weight = 1;
  };

  uint32_t object = 0;
  bool is_deleted = false;
  std::optional<Gateway> gateway;
  std::vector<Member> members;
};

// `ip route add local`: the host takes packets for the whole prefix, although no device has those addresses.
struct LocalChange {
  wire::Prefix prefix;
  bool is_deleted = false;
};

// After notifications were lost: a Resync, and then the whole table. Only if that reading comes to its end do a Listed
// and a Sweep of each shard follow, to drop what did not come.
struct Resync {};
struct Listed {
  std::shared_ptr<const DumpGaps> gaps = std::make_shared<DumpGaps>();
  bool has_all_objects = true;
};
struct Sweep {
  size_t shard = 0;
};

using KernelChange = std::variant<RouteChange, ObjectChange, LocalChange, Resync, Listed, Sweep>;

class KernelRoutes {
 public:
  // No change, not even a hash table's growth, touches more than one, so that forwarding never waits long.
  static constexpr size_t kShards = 256;

  using Answers = absl::InlinedVector<wire::NextHops, 2>;

  void apply(const KernelChange& change);

  // As Host::next_hops, by the main table. The two hosts and the weights choose the first.
  const wire::NextHops& next_hops(const wire::IpHeader& header);
  // The same by each table that leads this packet into the mesh, the main table first. No two are equal.
  Answers answers(const wire::IpHeader& header);
  wire::NextHops answer_of(uint32_t table, const wire::IpHeader& header) const;
  // Whether any but the main table may lead into the mesh. Any thread may ask.
  bool has_other_tables() const { return has_other_tables_; }

  // The length of the longest route into the mesh, in any table, that holds the address.
  std::optional<uint8_t> longest_route_to(const wire::Address& address) const;
  bool is_local(const wire::Address& address) const { return local_.find(address).has_value(); }

  size_t prefixes() const { return main_.prefixes + other_prefixes_; }  // but for those that only lead elsewhere
  uint64_t changes() const { return changes_; }
  uint64_t resyncs() const { return resyncs_; }
  // Until a reading has passed there without a gap, a route that is missing here may still be in the kernel. The first
  // is about the main table.
  bool has_read(const wire::Prefix& prefix) const {
    return unread_ && !unread_->may_hide(RouteChange::kMainTable, prefix);
  }
  bool has_read_routes_to(const wire::Address& address) const {
    return unread_ && !unread_->may_hide_route_to(address);
  }
  absl::InlinedVector<uint32_t, 2> metrics_of_last_resorts(const wire::Prefix& prefix) const;
  // Whether a change has come that the kernel may have meant otherwise. Any thread may ask, and is told once.
  bool take_doubt() { return is_in_doubt_.exchange(false); }

 private:
  // Names a gateway or an object, and is never used again. The kernel deletes an object's routes without a word, and
  // they must not come back to life with its id.
  using Serial = uint32_t;
  static constexpr Serial kElsewhere = 0;

  // One next hop of a route. Those of one metric are in the kernel's order, and the first route is the one in use.
  struct Entry {
    uint32_t metric;
    uint32_t route;
    Serial target : 29;
    uint32_t is_last_resort : 1;
    int32_t preference : 2;
    uint16_t weight;
    uint16_t pass;  // when the kernel last named it

    bool joins() const { return route & RouteChange::kJoins; }
    bool is_before(const Entry& other) const {
      return metric != other.metric ? metric < other.metric : preference > other.preference;
    }
    bool is_beside(const Entry& other) const {
      return metric == other.metric && (route == other.route || (joins() && other.joins()));
    }
  };
  using Entries = absl::InlinedVector<Entry, 2>;
  using Shard = absl::flat_hash_map<wire::Prefix, Entries>;
  struct Hop {
    Gateway gateway;
    uint16_t weight;
  };
  using Hops = absl::InlinedVector<Hop, 2>;

  // Of routes that are only for some packets to their prefix. They go before the others, whatever their metric.
  struct Selector {
    uint8_t source_length;
    wire::Address source;
    uint8_t tos;

    bool fits(const wire::IpHeader& header) const;
    auto operator<=>(const Selector&) const = default;
  };

  struct Table {
    std::array<Shard, kShards> shards;
    std::map<Selector, Shard, std::greater<>> selective;       // the longest source first
    std::array<std::set<uint8_t, std::greater<>>, 2> lengths;  // in use, for IPv6 and IPv4
    size_t prefixes = 0;                                       // that count
  };

  struct Target {
    ObjectChange says;
    uint16_t pass = 0;
    size_t uses_in_other_tables = 0;
  };

  void on(const RouteChange& change);
  void on(const ObjectChange& change);
  void on(const LocalChange& change);
  void on(Resync) { ++resyncs_; }
  void on(const Listed& listed);
  void on(const Sweep& sweep);

  uint16_t pass() const { return static_cast<uint16_t>(resyncs_); }
  bool went_with_its_object(const Entry& one) const {
    return one.target != kElsewhere && !targets_.contains(one.target);
  }
  static size_t shard_of(const wire::Prefix& prefix);
  static bool counts(const Entries& entries);
  void count_in(Table& table, const Entries& entries, int sign);
  Entries entries_for(const RouteChange& change);
  void edit(Entries& entries, const RouteChange& change);
  void add_hops(Serial target, uint16_t weight, Hops& hops) const;
  Hops best_hops(const Entries& entries) const;
  Hops find(const Table& table, const wire::IpHeader& header) const;
  wire::NextHops next_hops_in(const Table& table, const wire::IpHeader& header) const;
  void sweep_table(uint32_t id, Table& table, const Sweep& sweep);

  Table main_;
  std::map<uint32_t, Table> others_;
  absl::flat_hash_map<Serial, Target> targets_;
  absl::flat_hash_map<Gateway, Serial> gateways_;
  absl::flat_hash_map<uint32_t, Serial> objects_;
  wire::PrefixTable<bool> local_;
  absl::flat_hash_map<wire::Prefix, uint16_t> local_passes_;  // when the kernel last named each
  Serial last_serial_ = 0;
  size_t other_prefixes_ = 0;
  std::atomic<bool> has_other_tables_ = false;
  uint64_t changes_ = 0;
  uint64_t resyncs_ = 0;
  Listed listed_;                   // the last
  std::optional<DumpGaps> unread_;  // by every reading so far
  std::atomic<bool> is_in_doubt_ = false;

  // Packets come in trains.
  std::optional<wire::IpHeader> last_asked_;
  wire::NextHops last_answer_;
};

}  // namespace tallymesh
