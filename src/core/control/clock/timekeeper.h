// Keeps this router's clock near its neighbours', so that a route header's age and an epoch mean the same everywhere.
// Small differences are slewed away. A large one takes a step, after which every link must begin anew.
#pragma once

#include "boundary/map.h"
#include "control/clock/clock_vote.h"
#include "control/neighbor/neighbors.h"

namespace tallymesh::link {

struct Step {
  Duration by{};  // of mesh time
  Shift shift{};  // is added to the clock's
};

class Timekeeper {
 public:
  using OnDisagreement = std::function<void(RouterId neighbor, Duration offset)>;
  // Of each of these routers. Sound ones are joined only by links that nothing is held against.
  using FindPartitions = std::function<std::vector<Partition>(std::span<const RouterId>, bool sound)>;
  using IsSound = std::function<bool(RouterId neighbor)>;
  // All that the neighbour has told us is in the map.
  using IsMapped = std::function<bool(RouterId neighbor)>;
  using UsualShift = std::function<Shift()>;

  Timekeeper(Clock& clock, Neighbors& links, const wire::Self& self, FindPartitions find_partitions, IsSound is_sound,
             IsMapped is_mapped, UsualShift usual_shift, OnDisagreement on_disagreement)
      : clock_(clock),
        links_(links),
        self_(self),
        find_partitions_(std::move(find_partitions)),
        is_sound_(std::move(is_sound)),
        is_mapped_(std::move(is_mapped)),
        usual_shift_(std::move(usual_shift)),
        on_disagreement_(std::move(on_disagreement)) {}

  void poll();
  // Counts the neighbours' votes. Returns the step that the clock must take, if one is due.
  std::optional<Step> hold_vote();
  std::optional<routing::Dissent> dissent() const;
  // One with our packet time and another shift.
  bool has_neighbor_across_a_step() const;
  // The last vote found another time as good as ours, and a step may follow.
  bool is_in_doubt() const { return challenged_since_.has_value(); }
  // It found a better one, and only waits out its patience.
  bool is_outvoted() const { return is_in_doubt() && claim_ != Challenge::Claim::kDoubt; }

 private:
  std::optional<ClockVote> vote_of(const Neighbor& link) const;
  std::optional<Challenge> find_challenge();
  bool has_kept_us_waiting(RouterId neighbor, bool is_joined);
  Duration patience(Challenge::Claim claim) const;
  std::vector<ClockReading> running_clocks() const;
  void hurry();
  void slew();
  void close_links_that_disagree();

  Clock& clock_;
  Neighbors& links_;
  const wire::Self& self_;
  FindPartitions find_partitions_;
  IsSound is_sound_;
  IsMapped is_mapped_;
  UsualShift usual_shift_;
  OnDisagreement on_disagreement_;
  std::map<RouterId, int> periods_apart_;
  std::map<RouterId, Duration> unjoined_;  // for how much longer than not, while some neighbour has been apart
  Instant counted_{};
  Ticker period_{1s};
  Ticker hurries_{limits::kHurryPeriod};
  Instant started_ = clock_.now();
  std::optional<Instant> challenged_since_;
  Challenge::Claim claim_{};
  int recent_steps_ = 0;
  Instant forget_step_at_{};
};

}  // namespace tallymesh::link
