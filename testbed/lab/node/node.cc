#include "lab/node/node.h"

#include <algorithm>

#include "scenario/resuming.h"

namespace tallymesh::lab {
namespace {

using Kind = scenario::Event::Kind;

constexpr Duration kOrdersPeriod = 10ms;
constexpr Duration kNewsPeriod = 50ms;
constexpr Duration kCensusPerRouter = 1ms;  // counting a large mesh's links often would itself delay convergence
constexpr Duration kSamplePeriod = 1s;
constexpr Duration kTrafficPeriod = 1ms;  // for a daemon that does not batch

bool is_due(double& next, double now, Duration period) {
  if (now < next) return false;
  next = now + seconds(period);
  return true;
}

}  // namespace

Node::Node(const Setup& setup, const Folders& folders, Line launcher, const pb::Order::Briefing& briefing)
    : setup_(setup),
      self_(static_cast<RouterId>(briefing.router())),
      config_(folders.config(setup.name_of(self_))),
      launcher_(std::move(launcher)),
      clock_(Duration(briefing.clock_offset_us())),
      started_at_(briefing.started_at()),
      wires_(setup.plan(), self_),
      customers_(setup, self_),
      compromise_(setup.plan(), self_, clock_, scenario::RunFolder(folders.records)),
      recorder_(folders, setup.name_of(self_), clock_.now()),
      wall_clock_offset_(setup.plan().clock_skew(self_)) {
  if (std::getenv(TurnLog::kSwitch)) turns_.emplace(folders.turns(setup.name_of(self_)));
  catch_up(briefing);
}

// A pardoned router is a clean machine, so attacks from before its last pardon are not taken up again.
void Node::catch_up(const pb::Order::Briefing& briefing) {
  std::vector<Cue> history;
  double pardoned_at = 0;
  for (const pb::Cue& message : briefing.history()) {
    const Cue& cue = history.emplace_back(message, setup_.scenario());
    if (cue.is(Kind::kPardon) && cue.begins && cue.strikes(self_)) pardoned_at = cue.t;
  }
  for (Cue& cue : history) {
    if (cue.is(Kind::kAttack) && cue.message.decision().t() < pardoned_at) std::erase(cue.targets.routers, self_);
    apply(cue);
  }
}

void Node::run() {
  Daemon daemon(config_, this);
  daemon_ = &daemon;
  set_switches();
  daemon.run();
  compromise_.flush();
  recorder_.flush();
  if (phase_ == Phase::kPlaying) recorder_.sample(daemon.router(), customers_.unoffered(), clock_.now());
  if (phase_ != Phase::kSealing) recorder_.write_status(daemon.router());
}

bool Node::on_deliver(Bytes packet) {
  customers_.deliver(packet);
  return false;
}

void Node::on_event(const tallymesh::pb::Event& event) {
  if (phase_ == Phase::kSealing && !scenario::is_about_a_seal(event)) return;
  pb::Note note;
  if (event.event() == "stored" && !event.id().starts_with("pardon") && !std::exchange(has_told_of_verdict_, true))
    note.set_verdict_stored(true);
  // Of an admission the launcher need hear only from its author.
  if (event.event() == "excluded" && (event.verdict() != "congested" || event.routers(0) == setup_.name_of(self_)))
    note.set_excluded(event.id());
  recorder_.record(event, clock_.now());
  if (note.kind_case() == pb::Note::KIND_NOT_SET) return;
  recorder_.flush();  // the launcher may answer with a crash
  launcher_.send(note);
}

void Node::on_write(std::string_view key) {
  if (turns_) turns_->on_write(key, clock_.now());
}

bool Node::on_receive(std::optional<RouterId> from, Bytes datagram) {
  return !from || wires_.carry(*daemon_, *from, datagram);
}

void Node::before_poll(Daemon& daemon) {
  const double now = clock_.at(daemon.now());
  if (is_due(next_orders_, now, kOrdersPeriod)) take_orders();
  wires_.release(daemon);
  customers_.offer_streams(daemon);
  if (started_at_ == 0 || now < started_at_ || phase_ == Phase::kSealing) return;
  if (phase_ != Phase::kLanding) play(now);
  if (now > started_at_ + seconds(setup_.scenario().duration + scenario::kTimeToLand)) await_seals();
}

Instant Node::after_poll(Daemon& daemon) {
  const double now = clock_.at(daemon.now());
  compromise_.poll(now);
  recorder_.flush();
  has_told_of_verdict_ = false;
  if (turns_ && phase_ == Phase::kPlaying)
    turns_->on_turn(daemon.router().counts(), customers_.unoffered(), clock_.now());
  if (is_due(next_news_, now, kNewsPeriod)) {
    tell_news(now);
    const bool is_first = self_ == RouterId{0};  // one word begins the history, and each clock needs its own
    scenario::resume_if_due(daemon.router(), setup_.topology().size(), now, is_first && !must_have_a_history());
  }
  if (daemon.config().batch > Duration::zero()) return Instant::max();
  const bool is_offering = customers_.offers_anything() && phase_ != Phase::kSealing;
  return std::min(wires_.next_release(), is_offering ? daemon.now() + kTrafficPeriod : Instant::max());
}

void Node::take_orders() {
  pb::Order order;
  Line::Heard heard{};
  while ((heard = launcher_.receive(order)) == Line::Heard::kMessage && !order.finish()) {
    if (order.has_started_at()) started_at_ = order.started_at();
    if (!order.has_cue()) continue;
    const Cue cue(order.cue(), setup_.scenario());
    apply(cue);
    // To undo a drain is news for the whole mesh, even if there was none.
    if (cue.strikes(self_) && (cue.is(Kind::kDrain) || cue.is(Kind::kDiskFull))) set_switches();
    if (cue.is(Kind::kPardon) && cue.begins) submit_pardons(cue);
  }
  if (heard != Line::Heard::kNothing) daemon_->stop();
}

void Node::apply(const Cue& cue) {
  wires_.apply(cue);
  customers_.apply(cue);
  compromise_.apply(cue);
  note_restarts(cue);
  if (!cue.strikes(self_)) return;
  const int change = cue.begins ? 1 : -1;
  if (cue.is(Kind::kDrain)) drains_ += change;
  if (cue.is(Kind::kDiskFull)) full_disks_ += change;
  // A running router heeds only a wall clock that is synchronised, so a step is felt by its next life.
  if (cue.is(Kind::kClockStep)) {
    wall_clock_offset_ += change * cue.event.step;
    clock_steps_ += change;
  }
}

void Node::note_restarts(const Cue& cue) {
  const bool is_restart = cue.is(Kind::kCrash) || cue.is(Kind::kPardon);
  const bool voids_mark = cue.event.reboot || cue.event.disk != scenario::Disk::kKept || cue.is(Kind::kClockStep);
  if (!is_restart && !voids_mark) return;
  for (const RouterId router : cue.targets.routers) may_have_lost_its_mark_[router] |= voids_mark;
}

// The operator's word would then hide that a plain restart has lost a history.
bool Node::must_have_a_history() const {
  return std::ranges::any_of(may_have_lost_its_mark_, [](const auto& router) { return !router.second; });
}

void Node::set_switches() {
  daemon_->router().set_drained(drains_ > 0);
  daemon_->fail_writes(full_disks_ > 0);
}

// The operator hands it to the pardoned router's neighbours, so that it gets in whichever of them is dead or lying.
void Node::submit_pardons(const Cue& cue) {
  const MeshTime now(from_seconds(cue.t));
  for (const RouterId router : cue.targets.routers) {
    if (!setup_.topology().link_between(self_, router)) continue;
    const auto asked = daemon_->router().status(Router::Detail::kFull);
    daemon_->router().submit_pardon(setup_.plan().pardon(router, compromise_.generation(router), now, asked));
  }
}

void Node::play(double now) {
  if (phase_ == Phase::kWaiting) {
    recorder_.begin_counting(daemon_->router());
    if (recorder_.born() > started_at_) customers_.begin(from_seconds(recorder_.born() - started_at_));
  }
  const Duration elapsed = from_seconds(now - started_at_);
  const Duration duration = setup_.scenario().duration;
  phase_ = elapsed < duration ? Phase::kPlaying : Phase::kLanding;
  customers_.offer_background(*daemon_, std::min(elapsed, duration));
  if (is_due(next_sample_, now, kSamplePeriod) || phase_ == Phase::kLanding)
    recorder_.sample(daemon_->router(), customers_.unoffered(), now);
}

void Node::await_seals() {
  phase_ = Phase::kSealing;
  recorder_.write_status(daemon_->router());
}

void Node::tell_news(double now) {
  pb::Note note;
  for (const pb::Route& route : customers_.new_routes(daemon_->router(), now)) {
    *note.mutable_route() = route;
    launcher_.send(note);
  }
  if (converged_ || started_at_ != 0) return;
  if (!is_due(next_census_, now, kCensusPerRouter * setup_.topology().size()) || !has_converged()) return;
  note.set_converged(converged_ = true);
  launcher_.send(note);
}

bool Node::has_converged() {
  const tallymesh::pb::Status status = daemon_->router().status(Router::Detail::kBrief);
  return status.state() == "running" && status.links_up() == setup_.topology().links().size();
}

}  // namespace tallymesh::lab
