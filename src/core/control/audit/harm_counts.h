// Which customers' packets came to harm on which routes, and where. It is only for the operator: nothing is traced,
// suspected or steered by it.
//
// An ingress counts for whole routes, and a crowded mesh loses packets on many that merely pass a liar. So a count has
// a place only if something shows that place for that very customer. And a packet on which no report came is kept
// apart, since it may well have arrived. Nor does a trace speak for the losses before a pause, such as an earlier
// cut's.
#pragma once

#include <bitset>
#include <map>

#include "boundary/outcomes.h"
#include "control/context.h"

namespace tallymesh::audit {

using Places = std::bitset<wire::kMaxRoute>;  // routers, by their positions on a route

struct Harm {
  // The last pause in the loss, and the counts before it, until a trace has placed what came after it.
  struct Pause {
    Instant from{};
    Instant until{};
    uint64_t dropped = 0;
    uint64_t unreported = 0;
  };

  std::array<uint64_t, 4> packets{};  // by count::Damage::Kind
  uint64_t unreported = 0;
  count::Cause cause{};
  Places found_at;   // by a trace, a failed link or a queue's note
  Places proven_at;  // one of these did it, as signed statements contradict each other there
  Instant first{};
  Instant last{};
  count::BucketId bucket = 0;
  std::vector<uint32_t> generations;  // of the keys of the route's routers. With another key, another incident begins
  std::optional<Pause> pause;
};

// What is kept when there is no room for all: the best founded, and then the largest.
inline auto gravity(bool is_proven, bool is_found, uint64_t packets, uint64_t unreported) {
  return std::tuple(is_proven, is_found && packets > 0, packets, unreported);
}

class HarmCounts {
 public:
  using Row = std::tuple<Route, CustomerId, Harm>;

  explicit HarmCounts(const control::Context& context) : context_(context) {}

  void on_damage(const Route& route, const count::Damage& damage);
  void on_write_off(const Route& route, const count::WriteOff& packet);
  // A trace of the packet with this route header begins.
  void on_question(const Route& route, const count::Damage& damage, Bytes header);
  // The packet that this statement is about was lost on the link from route[hop], or at one of its ends.
  void on_loss_found(const pb::Statement& statement, size_t hop, bool is_contradiction);
  void on_excluded(const verdict::Exclusion& exclusion);
  // Null unless a trace of ours drew that verdict.
  const Route* route_traced_for(const verdict::Exclusion& exclusion) const;
  // Where on the route that harm has been shown to lie, if it is recent.
  Places places_of(const Route& route, CustomerId customer, count::Cause cause) const;
  void poll();

  // On routes that have had a verdict or a forgery, or where a trace found loss. So many of the gravest, most packets
  // first.
  std::vector<Row> worst(size_t most) const;
  // Grows whenever worst() may have changed.
  uint64_t revision() const { return revision_; }

 private:
  struct Key {
    CustomerId customer;
    count::Cause cause;
    size_t hop = 0;
    auto operator<=>(const Key&) const = default;
  };
  struct Counts {
    std::map<Key, Harm> by_key;
    bool is_of_interest = false;
  };
  struct Question {
    Route route;
    CustomerId customer;
    bool is_copy;
    Instant asked;
  };

  std::vector<uint32_t> generations_on(const Route& route) const;
  uint32_t generation_of(RouterId router) const;
  Harm* count_on(const Route& route, Key key, count::BucketId bucket, size_t most_open);
  bool has_other_harm(const Route& route, CustomerId customer) const;
  void end_at_pause(const Route& route, CustomerId customer, Harm& harm);
  Places accomplices(const Route& route, size_t first, size_t last) const;
  void place_forgery(const Route& route, Harm& harm);
  std::optional<pb::Statement> answer_in(const verdict::Exclusion& exclusion) const;
  void heed_accusation(const verdict::Exclusion& exclusion);
  void heed_verdicts();
  void end_quiet_counts();

  const control::Context& context_;
  std::map<Route, Counts> routes_;
  size_t open_counts_ = 0;
  uint64_t revision_ = 0;
  std::vector<Row> ended_;
  std::map<std::string, Question> questions_;  // by the digest of the route header
  bool has_new_verdict_ = false;
  Ticker verdict_reviews_{100ms};
  Ticker sweeps_{5s};
};

}  // namespace tallymesh::audit
