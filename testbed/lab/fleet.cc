#include "lab/fleet.h"

#include <sys/epoll.h>

#include <algorithm>
#include <csignal>

namespace tallymesh::lab {
namespace {

using Kind = scenario::Event::Kind;

constexpr Duration kTimeToFinish = 20s;

std::filesystem::path router_program() {
  std::filesystem::path program = program_folder() / "tallyd-lab";
  if (!exists(program)) throw std::runtime_error(program.string() + " is missing; scripts/build makes it");
  return program;
}

}  // namespace

Fleet::Fleet(const Setup& setup, const Folders& folders, HostIndex host, LabClock clock, Pace pace, Listeners listeners)
    : setup_(setup),
      folders_(folders),
      clock_(clock),
      pace_(std::move(pace)),
      listeners_(std::move(listeners)),
      joined_at_(clock.now()),
      lines_(checked(epoll_create1(EPOLL_CLOEXEC), "watch the routers")) {
  for (const RouterId id : setup.routers_of(host)) members_.emplace(id, Member{Disk(setup, folders, id)});
  for (const auto& [id, member] : members_) member.disk.lose_memory();  // the lab's start is its host's boot
}

// All at once, so that hundreds do not die one after the other.
Fleet::~Fleet() {
  for (const auto& [id, member] : members_) {
    if (member.running) member.running->process.signal(SIGKILL);
  }
  for (auto& [id, member] : members_) {
    stop(member);
    member.disk.lose_memory();
  }
}

void Fleet::remember_disks() const {
  for (const auto& [id, member] : members_) member.disk.remember();
}

void Fleet::apply(const Cue& cue) {
  history_.push_back(cue.message);
  for (const RouterId id : cue.targets.routers) {
    if (const auto member = members_.find(id); member != members_.end()) strike(id, member->second, cue);
  }
}

void Fleet::strike(RouterId id, Member& member, const Cue& cue) {
  if (cue.is(Kind::kCrash)) {
    member.crashes += cue.begins ? 1 : -1;
    if (cue.begins) stop(member);
    if (!cue.begins && cue.t > joined_at_ && cue.event.reboot) member.disk.lose_memory();
    if (!cue.begins && cue.t > joined_at_) member.disk.spoil(cue.event.disk, setup_.plan().dice("tear", number(id)));
  } else if (cue.is(Kind::kPause)) {
    member.pauses += cue.begins ? 1 : -1;
    if (member.running) member.running->process.signal(member.pauses > 0 ? SIGSTOP : SIGCONT);
  } else if (cue.is(Kind::kPardon) && cue.begins) {
    ++member.generation;
    stop(member);
  }
}

void Fleet::stop(Member& member) {
  // A child that is being forked holds a copy of the line, so closing it is not enough.
  if (member.running) epoll_ctl(lines_.get(), EPOLL_CTL_DEL, member.running->line.descriptor(), nullptr);
  member.running.reset();
  member.died = false;
}

void Fleet::tend() {
  const auto should_start = [](const Member& member) {
    return !member.running && !member.died && member.crashes == 0 && member.pauses == 0;
  };
  for (auto& [id, member] : members_) {
    if (should_start(member)) start(id, member);
  }
  // A router waits for its briefing, so the first to start do not slow the launching of the rest.
  for (auto& [id, member] : members_) {
    if (member.running && !member.running->briefed) brief(id, *member.running);
    if (member.running) update(id, *member.running);
  }
  hear();
}

void Fleet::start(RouterId id, Member& member) {
  if (member.installed != member.generation) member.disk.install(member.installed = member.generation, pace_);
  const std::string& name = setup_.name_of(id);
  const std::vector<std::string> command{router_program(), folders_.work, folders_.records, name};
  member.running = std::make_unique<Running>(command, folders_.output(name), Line::pair(), !pace_.niceness.empty());
  epoll_event interest{.events = EPOLLIN, .data = {.u32 = number(id)}};
  checked(epoll_ctl(lines_.get(), EPOLL_CTL_ADD, member.running->line.descriptor(), &interest), "watch " + name);
}

void Fleet::brief(RouterId id, Running& running) const {
  pb::Order order;
  pb::Order::Briefing& briefing = *order.mutable_briefing();
  briefing.set_router(number(id));
  briefing.set_clock_offset_us(clock_.offset().count());
  briefing.set_started_at(started_at_);
  briefing.mutable_history()->Add(history_.begin(), history_.end());
  running.line.send(order);
  running.briefed = true;
  running.told_start = started_at_ != 0;
  running.cues_told = history_.size();
}

void Fleet::update(RouterId id, Running& running) const {
  // Not before the traffic starts: in a cold start every router has the same signatures to verify.
  if (started_at_ != 0 && !pace_.niceness.empty() && !std::exchange(running.niced, true)) {
    running.process.share_cores(pace_.niceness.at(id));
  }
  if (!running.told_start && started_at_ != 0) {
    pb::Order order;
    order.set_started_at(started_at_);
    running.told_start = running.line.send(order);
  }
  for (; running.cues_told < history_.size(); ++running.cues_told) {
    pb::Order order;
    *order.mutable_cue() = history_[running.cues_told];
    if (!running.line.send(order)) break;
  }
}

void Fleet::hear() {
  std::array<epoll_event, 256> ready{};
  const int count = epoll_wait(lines_.get(), ready.data(), ready.size(), 0);
  for (int i = 0; i < count; ++i) {
    const auto id = static_cast<RouterId>(ready[i].data.u32);
    hear(id, members_.at(id));
  }
}

void Fleet::hear(RouterId id, Member& member) {
  pb::Note note;
  Line::Heard heard{};
  while ((heard = member.running->line.receive(note)) == Line::Heard::kMessage) listeners_.on_note(id, note);
  if (heard != Line::Heard::kClosed) return;
  const std::optional<std::string> failure = member.running->process.wait();
  stop(member);
  member.died = true;
  if (failure || !finishing_) listeners_.on_death(id, failure.value_or("exited"));
}

void Fleet::finish() {
  finishing_ = true;
  pb::Order order;
  order.set_finish(true);
  for (auto& [id, member] : members_) {
    if (member.pauses > 0) stop(member);
    if (member.running) member.running->line.send(order);
  }
  const auto runs = [](const auto& entry) { return entry.second.running != nullptr; };
  const Duration deadline = monotonic_now() + kTimeToFinish;
  while (std::ranges::any_of(members_, runs) && monotonic_now() < deadline) {
    wait_for_input({descriptor()}, 100ms);
    hear();
  }
}

}  // namespace tallymesh::lab
