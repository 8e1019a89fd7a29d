// Which routers are `congested`: each signs that of itself, so that its overflow may excuse more than normal loss.
//
// Half of a large mesh may have to say so at once, just when CPU is short. So admissions are not records. They exclude
// nothing and are not sealed, and they take a slow lane: however many there are, a router makes one write and sends one
// bundle on each link in limits::kAdmissionSpacing. Only an overflow report takes its author's admission along at once.
// When there are more than a few, bundles go only on feeds (neighbor/feeds.h), and the other links get offers.
// When there are so many that no traffic moves for them, writes and offers take turns of limits::kCrowdedSpacing.
//
// An admission names its own end, and of one author's the latest end wins. So none can be taken back, and whichever a
// judge has accepted, every router connected to that judge comes to hold.
#pragma once

#include "boundary/guarantees.h"
#include "control/audit/admission_store.h"
#include "control/context.h"
#include "control/flood/offers.h"

namespace tallymesh::audit {

class Admissions final : link::Offers::Owner {
 public:
  struct Admission {
    using Version = std::pair<uint32_t, count::Interval>;

    pb::Signed envelope;
    Version version;  // the key's generation, and the end
    verdict::Exclusion shown;
    bool cannot_tell = false;
    bool only_summaries = false;  // these three as in pb::Admission
    uint32_t input_limit_mbps = 0;
    count::Interval limited_from = 0;

    RouterId router() const { return shown.routers[0].id; }
    MeshTime end() const { return count::start_of(version.second); }
    bool is_for_overflow() const { return !cannot_tell && !only_summaries; }
    std::string id() const;
  };
  using Held = std::map<RouterId, std::shared_ptr<const Admission>>;

  class Listener {
   public:
    // These routers have joined in_force(), and those have left it.
    virtual void on_congestion_changed(const Held& begun, const Held& ended) = 0;
    virtual void on_announced(const std::string& id) = 0;

   protected:
    ~Listener() = default;
  };

  explicit Admissions(control::Context& context) : context_(context) {}
  void set_listener(Listener& listener) { listener_ = &listener; }
  // At boot.
  void load(const std::map<std::string, std::string>& stored);

  // Whether its queues may have dropped more than a few packets in the time that a summary can ask about. The counts
  // do not survive a restart, but this does.
  bool may_have_overflowed() const { return knows_of_overflow() || context_.clock.now() < unknown_until_; }
  bool knows_of_overflow() const;
  // The counts are gone, and showed that.
  void suppose_overflow() { supposed_until_ = context_.clock.now() + limits::kLongProbation; }
  // The disk is gone too, or is of an earlier time.
  void lose_track_of_overflow() { unknown_until_ = context_.clock.now() + limits::kLongProbation; }

  // This router has cause to say it, and so says it for limits::kCongestedTime more.
  void admit();
  // The same, for a time of which it has lost its counts. It then says only that it cannot tell, but is treated alike:
  // to deny it could get a sound segment called lossy, and to be spared would suit a dropper.
  void admit_ignorance();
  // The same, as a summary that is overdue waits for one of its links: see audit/backlogs.h.
  void admit_backlog();
  // A neighbour says that this router's slow-down requests have cost packets: see link/slowdowns.h.
  void admit_slowdowns();
  bool admits() const { return known_.contains(context_.self.id()); }
  // Whether that router's admission will stand for long enough to reach everyone, and to move their traffic.
  bool excuses(RouterId router) const;
  // The same, and it stands for the overflow of the links to that router as well.
  bool excuses_links_to(RouterId router) const { return excuses(router) && known_.at(router)->input_limit_mbps > 0; }
  // And in that interval the guaranteed rates of those links may not yet have followed it.
  bool excuses_guarantees_to(RouterId router, count::Interval interval) const;
  const count::InputLimits& input_limits() const { return input_limits_; }
  // Call it before passing that router's overflow report to this neighbour.
  void back_overflow_report(RouterId router, RouterId neighbor);
  // Those that are on the disk.
  const Held& in_force() const { return in_force_; }

  Rejection on_message(RouterId from, const pb::Admissions& bundle);
  Rejection on_offers(RouterId from, const pb::Offers& offers);
  void poll();

 private:
  // For one session.
  struct Peer {
    Instant opened{};
    HashMap<RouterId, Admission::Version> holds;
    HashMap<RouterId, Admission::Version> pleaded;  // sent with an overflow report
    std::map<RouterId, pb::Signed> early;           // they came before their authors' certificates
    std::set<RouterId> owed;
    RouterId next{};  // authors take turns
    Ticker bundles{limits::kAdmissionSpacing};
  };

  link::Offers::Item item_of(RouterId author) const override;
  void on_requested(RouterId neighbor, RouterId author) override { owe(peers_[neighbor], author); }
  pb::Offers& offers_in(pb::Control& message) const override { return *message.mutable_admission_offers(); }

  Held all_known() const;
  void tell(RouterId neighbor, Peer& peer, const Admission& admission, bool is_bulk);
  void owe(Peer& peer, RouterId author);
  Peer& peer_on(const link::Neighbor& link);
  bool stands(RouterId router, Admission::Version version) const;
  bool is_void(RouterId router, Admission::Version version) const;
  const Admission* standing(RouterId router) const;
  std::optional<Reject> take(RouterId from, Peer& peer, const pb::Signed& envelope);
  void keep(const std::shared_ptr<const Admission>& admission);
  void renew();
  void restore_own();
  void review();
  bool take_turn();
  void write();
  void enforce(const Held& changes);
  void serve_all();
  void serve(const link::Neighbor& link, Peer& peer);

  control::Context& context_;
  Instant supposed_until_{};
  Instant unknown_until_{};
  bool has_overflowed_ = false;  // for the disk
  Listener* listener_ = nullptr;
  HashMap<RouterId, std::shared_ptr<const Admission>> known_;  // their signatures are good
  Held unwritten_;           // the changes to those. Null stands for one that has ended
  Held undated_;             // those from the disk, which no date ends until the time is known,
  Instant undated_until_{};  // or none can have any time left
  bool is_overflow_written_ = true;
  std::optional<std::pair<uint64_t, Held>> writing_;  // changes, with their ticket
  AdmissionStore book_{context_};
  Held in_force_;
  count::InputLimits input_limits_;                 // of those
  HashMap<RouterId, Admission::Version> versions_;  // of those, as each offer from each neighbour asks for one
  RouterSet unannounced_;
  std::map<RouterId, Peer> peers_;
  bool is_any_owed_ = false;  // or a link may have no Peer for its session yet
  uint64_t sessions_seen_ = 0;
  link::Offers offers_{context_.clock, context_.counters, context_.links, *this, limits::kAdmissionSpacing};
  TokenBucket few_{0.1, 4};             // that go in full to every neighbour
  std::optional<MeshTime> stored_end_;  // of its own admission on the disk, until the time is known
  Instant cause_lasts_until_{};
  Instant counted_cause_until_{};
  Instant backlog_until_{};
  Instant limited_until_{};
  uint32_t input_limit_mbps_ = 0;
  Ticker writes_{limits::kAdmissionSpacing};
  Ticker crowded_turns_{limits::kCrowdedSpacing};
  Duration polled_at_{};  // see take_turn()
  Ticker reviews_{1s};
};

}  // namespace tallymesh::audit
