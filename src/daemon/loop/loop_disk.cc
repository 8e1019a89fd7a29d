#include "daemon/loop/loop.h"
#include "daemon/store/old_dates.h"

namespace tallymesh {

void Daemon::Loop::store(uint64_t ticket, const std::string& key, const std::string& value) {
  wrapper_.on_write(key);
  store_->write(last_ticket_ = ticket, key, value);
}

void Daemon::Loop::on_stored(uint64_t ticket) {
  store_failing_ = false;
  router_->on_stored(controls_now(), stored_ticket_ = ticket);
  for (; !awaiting_disk_.empty() && awaiting_disk_.front().first <= ticket; awaiting_disk_.pop_front()) {
    awaiting_disk_.front().second(Json::object());
  }
  if (config_.batch > 0us && router_->has_new_blame()) relay();  // or each hop of its flood would take a whole batch
  timer_.wake_soon();
}

void Daemon::Loop::on_store_failed(const std::string& why) {
  if (std::exchange(store_failing_, true)) return;
  router_->on_store_failed(controls_now(), config_.state_dir.string() + ": " + why);
  for (const auto& [ticket, reply] : std::exchange(awaiting_disk_, {})) reply_when_stored(reply);
  timer_.wake_soon();
}

void Daemon::Loop::reply_when_stored(const ControlServer::Reply& reply) {
  if (store_failing_)
    return reply({{"error", "this router cannot write its ledger; it may yet store this, or lose it"}});
  stored_ticket_ == last_ticket_ ? reply(Json::object()) : void(awaiting_disk_.emplace_back(last_ticket_, reply));
}

void Daemon::Loop::date_events() {
  if (router_) events_->follow(router_->mesh_time(read_clock()));
}

void Daemon::Loop::adopt_old_dates() {
  const std::filesystem::path file = mesh_folder(config_) / kOldDatesFile;
  std::vector<pb::Spell> spells = read_old_dates(file);
  // With another mesh's files no record counts, and these dates are not that mesh's.
  if (spells.empty() || router_->verdict_dates().empty()) return;
  router_->adopt_dates(std::move(spells));
  reply_when_stored([file](const Json& outcome) {
    std::error_code error;  // then the next start reads it again
    if (!outcome.contains("error")) std::filesystem::remove(file, error);
  });
}

void Daemon::Loop::log(const pb::Event& event) {
  date_events();
  config_.batch > 0us ? events_->gather(event) : events_->record(event);
  if (guard_ && event.event() == "link_up") guard_->on_link_up(event.routers(1));
  if (event.event() == "link_up" && std::exchange(is_claim_due_, false))
    asio::post(claimer_.emplace(1), [config = config_] { claim_mesh_folder(config); });
  wrapper_.on_event(event);
}

// And the turn's events.
void Daemon::Loop::save_new_evidence() {
  events_->hand_over();
  const bool shares_disk = config_.batch > 0us && !underlay_;  // a crowded lab, whose wires are not the kernel's
  if (std::ranges::any_of(unsaved_evidence_, [](const auto& id) { return id.starts_with("pardon:"); })) save_pardons();
  for (const std::string& id : std::exchange(unsaved_evidence_, {})) {
    if (const auto evidence = router_->evidence(id))
      events_->record_evidence(config_.evidence_dir, id, *evidence, shares_disk);
  }
}

// Before a pardon came, its dead key may have had a correct router convicted here. That file must not pass for valid.
void Daemon::Loop::save_pardons() {
  for (const pb::Signed& pardon : router_->pardons()) events_->record_pardon(config_.evidence_dir, pardon);
}

}  // namespace tallymesh
