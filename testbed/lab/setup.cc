#include "lab/setup.h"

#include <fmt/format.h>

#include "lab/clock.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"

namespace tallymesh::lab {
namespace {

Endpoint private_loopback() {
  const crypto::Secret random = fresh_secret();
  const auto byte = [&](size_t i) { return 1 + random[i] % 254; };
  return Endpoint::parse(fmt::format("127.{}.{}.{}:{}", byte(0), byte(1), byte(2), kFirstPort)).value();
}

}  // namespace

Setup::Setup(scenario::Scenario scenario, const SetupOptions& options) : plan_(std::move(scenario)) {
  if (std::ranges::any_of(plan_.scenario().events, [](const auto& event) { return event.circuit.has_value(); }))
    throw BadInput("the lab has one wire for each link; play an event with 'circuit' in `tally sim`");
  saved_.set_secret(std::string(as_text(fresh_secret())));
  saved_.set_batch_ms(options.batch_ms.value_or(-1));
  saved_.set_threads(options.threads);
  saved_.set_metrics(options.metrics);
  saved_.set_observe_only(options.observe_only);
  first_ports_ = options.hosts.empty() ? std::vector{private_loopback()} : options.hosts;
  for (const Endpoint& host : first_ports_) saved_.add_hosts(host.text());
  place(options);
  rank_routers();
  for (HostIndex host = 0; host < hosts(); ++host) {
    if (first_ports_[host].port + 2 + 2 * routers_of(host).size() > UINT16_MAX) {
      throw BadInput(fmt::format("{} leaves too few ports for its routers; begin lower", saved_.hosts(host)));
    }
  }
}

Setup::Setup(pb::Setup saved) : plan_(scenario::Plan::load(saved.plan())), saved_(std::move(saved)) {
  std::string().swap(*saved_.mutable_plan());
  for (const std::string& host : saved_.hosts()) first_ports_.push_back(Endpoint::parse(host).value());
  rank_routers();
}

void Setup::place(const SetupOptions& options) {
  for (const RouterId router : topology().ids()) saved_.add_placement(number(router) * hosts() / topology().size());
  if (options.by_load) std::ranges::copy(place_by_load(plan_, hosts()), saved_.mutable_placement()->begin());
  for (const auto& [name, host] : options.placed) {
    const auto router = topology().find(name);
    if (!router) throw BadInput(fmt::format("cannot place '{}': the topology has no such router", name));
    if (host >= hosts()) throw BadInput(fmt::format("cannot place '{}': hosts are 0 to {}", name, hosts() - 1));
    saved_.set_placement(number(*router), host);
  }
}

void Setup::rank_routers() {
  std::vector<size_t> taken(hosts());
  for (const HostIndex host : saved_.placement()) rank_.push_back(taken.at(host)++);
}

void Setup::save(const std::filesystem::path& file) const {
  pb::Setup whole = saved_;
  whole.set_plan(plan_.save());
  write_file(file, whole.SerializeAsString());
}

Setup Setup::load(const std::filesystem::path& file) {
  pb::Setup saved;
  if (!saved.ParseFromString(read_file(file)) || saved.hosts().empty()) {
    throw BadInput(file, "this is no lab's setup, or it is damaged; copy it from the bundle again");
  }
  return Setup(std::move(saved));
}

std::optional<Duration> Setup::batch() const {
  if (saved_.batch_ms() < 0) return scenario().network.batch;
  return from_seconds(saved_.batch_ms() / 1000);
}

std::vector<RouterId> Setup::routers_of(HostIndex host) const {
  std::vector<RouterId> routers = topology().ids();
  std::erase_if(routers, [&](RouterId router) { return host_of(router) != host; });
  return routers;
}

std::optional<Endpoint> Setup::metrics_port(RouterId router) const {
  if (!saved_.metrics()) return std::nullopt;
  return link_port(router);
}

Endpoint Setup::port(HostIndex host, size_t offset) const {
  return {first_ports_[host].address, static_cast<uint16_t>(first_ports_[host].port + offset)};
}

}  // namespace tallymesh::lab
