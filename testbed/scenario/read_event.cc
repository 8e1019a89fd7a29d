#include <fmt/format.h>

#include <algorithm>

#include "scenario/reading.h"
#include "wire/packet.h"

namespace tallymesh::scenario {
namespace {

using Kind = Event::Kind;

class EventReader {
 public:
  explicit EventReader(const Scenario& scenario) : scenario_(scenario) {}

  Event read(const Yaml& yaml, bool needs_time) {
    event_.kind = read_kind(yaml);
    read_time(yaml, needs_time);
    read_details(yaml[std::string(name_of(event_.kind))]);
    if (const auto value = yaml["one_way"]) event_.one_way = value.boolean();
    if (const auto value = yaml["circuit"]) event_.circuit = value.integer(1, wire::kMostCircuits) - 1;
    if (const auto value = yaml["reboot"]) event_.reboot = value.boolean();
    if (const auto value = yaml["disk"]) event_.disk = read_choice<Disk>(value, kDiskNames);
    return event_;
  }

 private:
  static Kind read_kind(const Yaml& yaml) {
    std::vector<std::string_view> keys{"at_s", "when", "for_s", "one_way", "disk", "reboot", "circuit"};
    keys.insert(keys.end(), kEventNames.begin(), kEventNames.end());
    yaml.allow_keys(keys);
    const auto present = [&](std::string_view name) { return static_cast<bool>(yaml[std::string(name)]); };
    if (std::ranges::count_if(kEventNames, present) != 1) {
      yaml.fail(fmt::format("an event does one thing; give it one of: {}", fmt::join(kEventNames, ", ")));
    }
    const auto kind = static_cast<Kind>(std::ranges::find_if(kEventNames, present) - kEventNames.begin());
    const auto forbid = [&](const std::string& key) {
      if (present(key)) yaml[key].fail(fmt::format("{} does not take '{}'; remove it", name_of(kind), key));
    };
    if (kind != Kind::kCrash) forbid("disk");
    if (kind != Kind::kCrash) forbid("reboot");
    if (kind != Kind::kCut && kind != Kind::kPartition) forbid("one_way");
    if (kind != Kind::kCut && kind != Kind::kImpair) forbid("circuit");
    if (kind == Kind::kPardon) forbid("for_s");
    return kind;
  }

  void read_time(const Yaml& yaml, bool needs_time) {
    const auto at = yaml["at_s"];
    const auto when = yaml["when"];
    if (at ? static_cast<bool>(when) : needs_time && !when)
      yaml.fail("give this event either at_s or when: first_verdict");
    if (when && when.text() != "first_verdict") fail_unknown(when, "moment", {"first_verdict"});
    if (!when) event_.at = at ? read_seconds(at) : Duration{};
    if (const auto value = yaml["for_s"]) event_.lasts = read_seconds(value);
  }

  void read_details(const Yaml& yaml) {
    switch (event_.kind) {
      case Kind::kCut:
        return read_links(yaml);
      case Kind::kImpair:
        return read_impairment(yaml);
      case Kind::kClockStep:
        return read_clock_step(yaml);
      case Kind::kSurge:
        return read_surge(yaml);
      case Kind::kAttack:
        return read_attack(yaml);
      default:
        event_.routers = selectors(yaml);
    }
  }

  void read_links(const Yaml& yaml) {
    for (const Yaml& entry : yaml.items()) {
      const auto ends = selectors(entry);
      if (ends.size() != 2) entry.fail("a link is a pair of routers; write [[a, b]]");
      const Topology& topology = scenario_.topology;
      if (!ends[0].stream && !ends[1].stream && !topology.link_between(ends[0].router, ends[1].router)) {
        entry.fail(fmt::format("no link joins '{}' to '{}'; its neighbours are {}", topology[ends[0].router].name,
                               topology[ends[1].router].name,
                               fmt::join(topology.names(topology.neighbors(ends[0].router)), ", ")));
      }
      event_.links.push_back({ends[0], ends[1]});
    }
  }

  void read_impairment(const Yaml& yaml) {
    yaml.allow_keys({"links", "routers", "wire_loss", "delay_ms", "capacity_mbps"});
    if (const auto value = yaml["links"]) read_links(value);
    if (const auto value = yaml["routers"]) event_.routers = selectors(value);
    if (event_.links.empty() && event_.routers.empty()) yaml.fail("this impairs nothing; add 'links' or 'routers'");
    if (const auto value = yaml["wire_loss"]) event_.impairment.wire_loss = read_share(value);
    if (const auto value = yaml["delay_ms"]) event_.impairment.delay = read_milliseconds(value);
    if (const auto value = yaml["capacity_mbps"]) event_.impairment.capacity_bps = read_capacity(value);
  }

  void read_clock_step(const Yaml& yaml) {
    yaml.allow_keys({"routers", "by_ms"});
    event_.routers = selectors(yaml["routers"]);
    event_.step = read_milliseconds(yaml["by_ms"], -30 * 86400e3);
  }

  void read_surge(const Yaml& yaml) {
    yaml.allow_keys({"customer", "factor"});
    event_.customer = customer(yaml["customer"]);
    event_.factor = yaml["factor"].number(0.001, 1000);
  }

  void read_attack(const Yaml& yaml) {
    yaml.allow_keys({"routers", "action", "rate", "customer", "stream", "on_s", "off_s", "only_when_full",
                     "spare_reserved", "from_first_packet", "delay_ms", "cover", "ballast", "declare", "also",
                     "victims", "effort", "size"});
    event_.routers = selectors(yaml["routers"]);
    if (const auto value = yaml["victims"]) event_.victims = selectors(value);
    attack::Attack& attack = event_.attack;
    read_harm(yaml, attack);
    if (const auto value = yaml["cover"]) attack.cover = read_choice<attack::Cover>(value, attack::kCoverNames);
    if (const auto value = yaml["effort"]) attack.effort = value.number(0, 1e9);
    if (const auto value = yaml["declare"]) attack.declare = value.boolean();
    if (const auto value = yaml["ballast"]) attack.ballast = value.boolean();
    for (const Yaml& entry : yaml["also"].items()) {
      attack.also.push_back(read_choice<attack::Also>(entry, attack::kAlsoNames));
      if (event_.victims.size() < attack::victims_needed(attack.also.back()))
        entry.fail("this needs more 'victims': testbed/README.md says what they stand for");
    }
  }

  void read_harm(const Yaml& yaml, attack::Attack& attack) const {
    attack.action = read_choice<attack::Action>(yaml["action"], attack::kActionNames);
    if (attack.action != attack::Action::kNone || yaml["rate"]) attack.rate = read_share(yaml["rate"]);
    if (attack.action == attack::Action::kDelay || yaml["delay_ms"]) attack.delay = read_milliseconds(yaml["delay_ms"]);
    if (const auto value = yaml["customer"]) attack.customer = customer(value);
    if (const auto value = yaml["stream"]) {
      const Stream& stream = scenario_.traffic.streams[stream_named(value)];
      if (!attack.customer.empty() && attack.customer != stream.customer) {
        value.fail(fmt::format("this stream belongs to '{}'; name that customer, or none", stream.customer));
      }
      attack.stream = stream.name;
    }
    if (const auto value = yaml["size"]) {
      const std::vector<Yaml> ends = value.items();
      if (ends.size() != 2) value.fail("give the shortest and the longest IP packet, in bytes: [min, max]");
      const int64_t least = ends[0].integer(1, UINT16_MAX);
      attack.size = {static_cast<size_t>(least), static_cast<size_t>(ends[1].integer(least, UINT16_MAX))};
    }
    if (const auto value = yaml["only_when_full"]) attack.only_when_full = value.boolean();
    if (const auto value = yaml["spare_reserved"]) attack.spare_reserved = value.boolean();
    if (const auto value = yaml["from_first_packet"]) attack.from_first_packet = value.boolean();
    if (yaml["on_s"] || yaml["off_s"]) {
      attack.on = read_seconds(yaml["on_s"], 0.001);
      attack.off = read_seconds(yaml["off_s"]);
    }
  }

  std::string customer(const Yaml& yaml) const {
    const auto names = scenario_.customer_names();
    if (std::ranges::find(names, yaml.text()) == names.end()) fail_unknown(yaml, "customer", names);
    return yaml.text();
  }

  std::vector<Selector> selectors(const Yaml& yaml) const {
    std::vector<Selector> selectors;
    for (const Yaml& entry : yaml.items()) selectors.push_back(selector(entry));
    if (selectors.empty()) yaml.fail("this list is empty; name a router");
    return selectors;
  }

  Selector selector(const Yaml& yaml) const {
    if (!yaml.is_map()) return {.router = read_router(yaml, scenario_.topology)};
    yaml.allow_keys({"stream", "hop"});
    return {.stream = stream_named(yaml["stream"]),
            .hop = static_cast<size_t>(yaml["hop"].integer(0, wire::kMaxRoute - 1))};
  }

  size_t stream_named(const Yaml& yaml) const {
    std::vector<std::string> names;
    for (const Stream& stream : scenario_.traffic.streams) names.push_back(stream.name);
    const auto stream = std::ranges::find(names, yaml.text());
    if (stream == names.end()) fail_unknown(yaml, "stream", names);
    return stream - names.begin();
  }

  const Scenario& scenario_;
  Event event_;
};

}  // namespace

Event read_event(const Yaml& yaml, const Scenario& scenario, bool needs_time) {
  return EventReader(scenario).read(yaml, needs_time);
}

}  // namespace tallymesh::scenario
