// Whole routers on any small map, whose disks, marks, files and wires a test handles itself. f is 1.
#pragma once

#include <deque>
#include <sstream>

#include "core/keeper.h"
#include "operator/authority.h"
#include "router/router.h"
#include "scenario/resuming.h"

namespace tallymesh {

class Yard {
 public:
  using Disk = std::map<std::string, std::string>;

  struct Node : Host, Stage {
    void send(RouterId to, Bytes bytes) override {
      if (steps_left > 0) send_window.emplace_back(to, Buffer(bytes.begin(), bytes.end()));
    }
    void deliver(Bytes) override {}
    void store(uint64_t number, const std::string& key, const std::string& value) override {
      if (!step()) return;
      ticket = number;
      value.empty() ? void(written.erase(key)) : void(written[key] = value);
    }
    void mark_store() override { has_mark = has_mark || step(); }
    void erase_mark() override { has_mark = false; }
    void log(const pb::Event& event) override {
      if (event.event() == "alarm") alarms.push_back(event.detail());
      seals += event.event() == "epoch";
    }
    void on_poll(Insider& insider, Instant) override {
      std::erase_if(to_say, [&](const auto& one) { return insider.send_control(one.first, as_bytes(one.second)); });
    }
    bool on_control_in(Insider&, RouterId, pb::Control& message) override {
      return !message.has_canvass() && !(ignores && ignores(message));
    }
    void on_advertisement(pb::Advertisement& says) override { says.MergeFrom(lies); }
    bool step() { return steps_left > 0 && steps_left-- > 0; }

    RouterConfig config;
    std::optional<Router> router;
    std::deque<std::pair<RouterId, Buffer>> send_window;
    std::vector<std::pair<RouterId, std::string>> to_say;
    pb::Advertisement lies;  // added to each of its own
    std::function<bool(const pb::Control&)> ignores;
    Disk written;
    Disk disk;  // what has been confirmed of that
    std::optional<uint64_t> ticket;
    bool has_mark = false;
    bool is_paused = false;
    bool does_disk_hang = false;
    size_t steps_left = SIZE_MAX;  // it dies after so many writes, syncs and marks
    std::vector<std::string> alarms;
    size_t seals = 0;
  };

  // Routers are letters from a on, and `links` is as "ab bc". The operator's first key has signed their certificates,
  // and has since been replaced by the one that signs those of keeper.h. All are running when this returns.
  explicit Yard(const std::string& links, uint8_t first_key = 0) : first_key_(crypto::Secret{first_key}) {
    std::map<char, CertificateTerms> all;
    std::istringstream words(links);
    for (std::string link; words >> link;) {
      for (const int end : {0, 1}) all[link[end]].links.push_back({id_of(link[1 - end]), {link[1 - end]}});
    }
    wire::SignatureIds kept;
    for (auto& [name, terms] : all) {
      RouterConfig& config = nodes_[name].config;
      config.key_seed = {static_cast<uint8_t>(name)};
      config.requires_ntp = false;
      terms.id = id_of(name);
      terms.name = {name};
      terms.keys = crypto::SecretKey(config.key_seed).public_keys();
      terms.mesh_size = all.size();
      kept.insert(wire::signature_id(config.certificate = issue_certificate(terms, first_key_)));
      kept.insert(wire::signature_id(wire::peek<pb::Certificate>(config.certificate).value().identity()));
      names += name;
    }
    latest_key = {verdict::kOperator.public_key(), {first_key_.public_key()}, kept};
    for (auto& [name, node] : nodes_) node.config.operator_key = latest_key;
    start(names);
    run(5s);
  }

  Node& operator[](char name) { return nodes_.at(name); }
  static RouterId id_of(char name) { return static_cast<RouterId>(name - 'a'); }
  wire::OperatorKey old_key() const { return first_key_.public_key(); }

  void stop(std::string_view routers) {
    for (const char name : routers) nodes_.at(name).router.reset();
  }
  void wipe(std::string_view routers) {
    stop(routers);
    for (const char name : routers) nodes_.at(name).disk.clear(), nodes_.at(name).has_mark = false;
  }
  void start(std::string_view routers) {
    for (const char name : routers) {
      Node& node = nodes_.at(name);
      node.written = node.disk;
      node.ticket.reset();
      node.alarms.clear();
      const Boot boot{{++boots_}, now_, MeshTime(verdict::kNow * 1s) + (now_ - Instant(1h)), node.disk, node.has_mark};
      node.router.emplace(node.config, boot, node, &node);
    }
  }
  // As a compromised router could, once it has a session.
  void say(char from, std::string_view to, const pb::Record& record) {
    pb::Control message;
    *message.mutable_record() = record;
    for (const char name : to) nodes_.at(from).to_say.emplace_back(id_of(name), message.SerializeAsString());
  }

  void run(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += kPollPeriod;
      for (auto& [name, node] : nodes_) take_turn(name, node);
      if (has_operator) resume_if_all_wait();
    }
  }

  pb::Status status(char name) { return nodes_.at(name).router.value().status(Router::Detail::kBrief); }
  std::string running(std::string_view routers) {
    std::string found;
    for (const char name : routers) found.append(nodes_.at(name).router && status(name).state() == "running", name);
    return found;
  }
  bool holds(char name, const std::string& id) {
    return std::ranges::count(status(name).exclusions(), id, &pb::Exclusion::id) > 0;
  }

  std::string names;
  bool has_operator = true;
  std::string cut_off;  // these reach only each other
  wire::OperatorKey latest_key;

 private:
  // The operator's word to the last router, once all have started without a history.
  void resume_if_all_wait() {
    if (std::ranges::any_of(nodes_, [](const auto& one) { return one.second.has_mark || !one.second.router; })) return;
    auto& last = nodes_.rbegin()->second.router;
    if (last) scenario::resume_if_due(*last, nodes_.size(), 0, /*may_begin_history=*/true);
  }

  void take_turn(char name, Node& node) {
    if (!node.router || node.is_paused) return;
    const auto ticket = node.does_disk_hang ? std::nullopt : std::exchange(node.ticket, std::nullopt);
    if (ticket && node.step()) {
      node.disk = node.written;
      node.router->on_stored(now_, *ticket);
    }
    node.router->poll(now_);
    for (const auto& [id, bytes] : std::exchange(node.send_window, {})) {
      const char other = static_cast<char>('a' + number(id));
      Node& to = nodes_.at(other);
      if (to.router && !to.is_paused && std::ranges::count(cut_off, name) == std::ranges::count(cut_off, other))
        to.router->on_datagram(now_, bytes);
    }
    if (node.steps_left == 0) node.router.reset();
  }

  crypto::SecretKey first_key_;
  std::map<char, Node> nodes_;
  Instant now_{1h};
  uint8_t boots_ = 0;
};

}  // namespace tallymesh
