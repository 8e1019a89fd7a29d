// `tally whatif`: which links would overflow, and who would lose, if routers or links were convicted, drained or lost.
#include <fmt/format.h>

#include <mutex>

#include "cli/commands.h"
#include "cli/incident/story.h"
#include "cli/output.h"
#include "cli/question.h"
#include "cli/whatif/outlook.h"
#include "operator/key_files.h"
#include "operator/parallel.h"

namespace tallymesh::cli {
namespace {

using whatif::Change;
using whatif::Outlook;

constexpr size_t kMostRowsOfAnOutlook = 12;  // --json has all
constexpr std::array kChangeWords = {"convict", "drain", "lose"};

struct WhatIfRequest {
  std::array<std::vector<std::string>, kChangeWords.size()> subjects;
  std::string each = kChangeWords[0];
  double scale = 1;
};

double in_mbps(double bps) { return std::round(bps / 1e3) / 1e3; }

Json in_percent(double bps, const whatif::Link& link) {
  return link.capacity_bps > 0 ? Json(std::round(1000 * bps / link.capacity_bps) / 10) : Json();
}

Json row_of(const Outlook::Load& load, const whatif::Network& network) {
  return {{"from", network.name_of(load.link.from)},
          {"to", network.name_of(load.link.to)},
          {"now_percent", in_percent(load.now_bps, load.link)},
          {"at_first_percent", in_percent(load.at_first_bps, load.link)},
          {"then_percent", in_percent(load.then_bps, load.link)},
          {"now_mbps", in_mbps(load.now_bps)},
          {"then_mbps", in_mbps(load.then_bps)},
          {"overflows", load.overflows()}};
}

Json row_of(const Outlook::Loss& loss, const whatif::Network& network) {
  constexpr std::array kCauses = {"overflow", "no way", "its edge is lost"};
  return {{"from", network.name_of(loss.demand->from)},
          {"to", network.name_of(loss.demand->to)},
          {"mbps", in_mbps(loss.bps)},
          {"lost_mbps", in_mbps(loss.lost_bps)},
          {"cause", kCauses.at(static_cast<size_t>(loss.cause))},
          {"customers", loss.demand->customers}};
}

bool is_raised(const Outlook::Load& load) { return std::max(load.at_first_bps, load.then_bps) > 1.001 * load.now_bps; }

// The ends of the links that would carry more, and of which nothing is known.
void add_unheard_ends(const Outlook& outlook, std::set<RouterId>& ends) {
  for (const Outlook::Load& load : outlook.loads) {
    if (!load.link.is_heard && is_raised(load)) ends.insert({load.link.from, load.link.to});
  }
}

Json summary_of(const Outlook& outlook) {
  return {{"has_room", outlook.has_room()},
          {"moved_mbps", in_mbps(outlook.moved_bps)},
          {"lost_at_first_mbps", in_mbps(outlook.lost_at_first_bps)},
          {"lost_mbps", in_mbps(outlook.lost_bps())}};
}

void print_first_rows(Table table) {
  const size_t more = table.rows.size() - std::min(table.rows.size(), kMostRowsOfAnOutlook);
  if (table.rows.empty()) return;
  table.rows.get_ref<Json::array_t&>().resize(table.rows.size() - more);
  print_table(table);
  if (more > 0) print_line(fmt::format("and {} more, which --json lists", more));
  print_line("");
}

std::string conclusion_of(const Outlook& outlook, bool is_complete) {
  const std::string moved = fmt::format("{:.1f} Mbit/s would move.", in_mbps(outlook.moved_bps));
  if (!outlook.has_room()) return fmt::format("{} No room: {:.1f} Mbit/s lost.", moved, in_mbps(outlook.lost_bps()));
  const std::string room =
      is_complete ? " There is room" : " There is room for the traffic and on the links of the routers heard";
  if (outlook.lost_at_first_bps == 0) return moved + room + ".";
  return fmt::format("{}{}, but {:.1f} Mbit/s is lost until steering has spread the load.", moved, room,
                     in_mbps(outlook.lost_at_first_bps));
}

Reply outlook_on(const std::vector<Change>& changes, const whatif::Forecaster& forecaster,
                 const whatif::Network& network, std::set<RouterId>& unheard) {
  const Outlook outlook = forecaster.of(changes);
  add_unheard_ends(outlook, unheard);
  Json answer = summary_of(outlook);
  answer["links"] = answer["losses"] = Json::array();
  Table raised{.columns = {"from", "to", "now_percent", "at_first_percent", "then_percent", "then_mbps"}};
  for (const Outlook::Load& load : outlook.loads) {
    answer["links"].push_back(row_of(load, network));
    if (is_raised(load)) raised.rows.push_back(answer["links"].back());
  }
  Table losses{.columns = {"from", "to", "mbps", "lost_mbps", "cause", "customers"}};
  for (const Outlook::Loss& loss : outlook.losses) {
    answer["losses"].push_back(row_of(loss, network));
    losses.rows.emplace_back(answer["losses"].back())["customers"] = incident::in_words(loss.demand->customers, 4);
  }
  const std::array conclusions = {conclusion_of(outlook, false), conclusion_of(outlook, true)};
  const auto print = [=](bool is_complete) {
    print_first_rows(raised);
    print_first_rows(losses);
    print_line(conclusions.at(is_complete ? 1 : 0));
  };
  return {.json = answer, .print = print, .is_no = !outlook.has_room()};
}

Json rank_row(RouterId router, const Outlook& outlook, const whatif::Network& network) {
  Json row = summary_of(outlook);
  const auto fullest = std::ranges::find_if(outlook.loads, is_raised);
  const Json link = fullest == outlook.loads.end() ? Json::object() : row_of(*fullest, network);
  row["router"] = network.name_of(router);
  row["fullest_link"] = link.empty() ? Json::array() : Json::array({link["from"], link["to"]});
  row["then_percent"] = link.value("then_percent", Json());
  return row;
}

Reply ranking_of(Change::Kind kind, const whatif::Forecaster& forecaster, const whatif::Network& network,
                 std::set<RouterId>& unheard) {
  std::mutex mutex;
  const std::vector<RouterId> routers = network.routers();
  std::vector<Json> rows(routers.size());
  in_parallel(routers.size(), std::thread::hardware_concurrency(), [&](size_t at) {
    const Outlook outlook = forecaster.of(std::array{Change{kind, {routers[at]}}});
    rows[at] = rank_row(routers[at], outlook, network);
    const std::scoped_lock lock(mutex);
    add_unheard_ends(outlook, unheard);
  });
  std::ranges::stable_sort(rows, std::greater(), [](const Json& row) {
    return std::array<double, 3>{row.at("lost_mbps"), row.at("lost_at_first_mbps"), row.at("moved_mbps")};
  });
  const auto lacking = std::ranges::count_if(rows, [](const Json& row) { return row.at("has_room") == false; });
  const auto print = [=](bool is_complete) {
    print_first_rows(
        {.columns = {"router", "moved_mbps", "lost_at_first_mbps", "lost_mbps", "fullest_link", "then_percent"},
         .rows = rows});
    print_line(fmt::format("There is room to {} {} of the {} routers, one at a time{}.",
                           kChangeWords.at(static_cast<size_t>(kind)), std::ssize(rows) - lacking, rows.size(),
                           is_complete ? "" : ", for the traffic and on the links of the routers heard"));
  };
  return {.json = {{"has_room", lacking == 0}, {"routers", rows}}, .print = print, .is_no = lacking > 0};
}

std::optional<pb::Traffic> traffic_in(const Json& reply) {
  pb::Traffic traffic;
  const auto bytes = from_hex(reply.at("traffic").get<std::string>());
  return bytes && traffic.ParseFromString(*bytes) ? std::optional(std::move(traffic)) : std::nullopt;
}

Json ask_for_traffic(const incident::Contact& router) {
  if (router.name == router.path) throw ControlError(router.path + " has not proved which router it is");
  Json reply = router.client.call({{"command", "traffic"}});
  if (!traffic_in(reply)) throw ControlError(router.name + " gave a malformed account of its traffic");
  return reply;
}

// Only an edge sends anything, and only it knows what.
std::set<std::string> edges_not_heard(const Heard& heard) {
  std::set<std::string> edges;
  for (const pb::KnownRouter& router : heard.map.value().routers()) {
    if (!router.prefixes().empty()) edges.insert(router.name());
  }
  for (const auto& answer : heard.follow_ups) edges.erase(answer.router);
  for (const std::string& convict : heard.coverage.convicted()) edges.erase(convict);
  return edges;
}

// A link of unknown capacity never overflows in a forecast.
void warn_of_unknown_capacities(const whatif::Network& network) {
  const auto unknown =
      std::ranges::count_if(network.links(), [](const auto& one) { return one.is_heard && one.capacity_bps == 0; }) / 2;
  if (unknown > 0)
    print_warning(fmt::format("{} links have no capacity_mbps, and are taken to carry anything", unknown));
}

Reply what_if(const WhatIfRequest& request, Heard& heard) {
  whatif::Network network(heard.map.value(), heard.accounts);
  for (const auto& [router, reply] : heard.follow_ups) network.add_traffic(router, traffic_in(reply).value());
  std::vector<Change> changes;
  for (size_t kind = 0; kind < kChangeWords.size(); ++kind) {
    for (const std::string& text : request.subjects.at(kind))
      changes.push_back({static_cast<Change::Kind>(kind), network.subject_named(text)});
  }
  warn_of_unknown_capacities(network);
  if (network.flows().empty()) print_warning("the routers heard carry no customer's traffic now");
  const auto each = static_cast<Change::Kind>(std::ranges::find(kChangeWords, request.each) - kChangeWords.begin());
  const whatif::Forecaster forecaster(network, request.scale);
  std::set<RouterId> ends;
  Reply reply =
      changes.empty() ? ranking_of(each, forecaster, network, ends) : outlook_on(changes, forecaster, network, ends);
  std::set<std::string> unheard = edges_not_heard(heard);
  for (const RouterId end : ends) unheard.insert(network.name_of(end));
  if (!unheard.empty())
    print_warning("the forecast needs the word of " + incident::in_words({unheard.begin(), unheard.end()}));
  heard.coverage.add_unknown(unheard.size());
  return reply;
}

}  // namespace

void add_whatif_command(CLI::App& app, int& status) {
  CLI::App* command =
      add_command(app, "whatif",
                  "Forecast from live traffic what the loss of a router or link would do; status 1 if there is no room",
                  "tally whatif --convict denver --drain chicago:new-york");
  auto request = std::make_shared<WhatIfRequest>();
  auto* each = command->add_option("--each", request->each, "Without the next three: rank all routers by this change")
                   ->check(CLI::IsMember({"convict", "drain", "lose"}))
                   ->capture_default_str();
  constexpr std::array kHelp = {"This router is convicted, or this link accused", "It is drained", "It fails"};
  for (size_t kind = 0; kind < kChangeWords.size(); ++kind) {
    command->add_option(fmt::format("--{}", kChangeWords.at(kind)), request->subjects.at(kind), kHelp.at(kind))
        ->type_name("ROUTER|A:B")
        ->excludes(each);
  }
  command->add_option("--scale", request->scale, "Multiply all traffic by this, as for the busy hour [1]")
      ->check(CLI::Range(0.001, 1e6));
  command->callback([request, question = Question(*command, Question::Options::kJson, status)] {
    if (std::isnan(request->scale)) throw std::invalid_argument("--scale needs a number");
    const Needs needs{.subject = incident::Coverage::Of::kEveryRouter,
                      .signed_for = Needs::Signed::kLinks,
                      .follow_up = ask_for_traffic};
    question.answer(needs, [&](Heard& heard) { return what_if(*request, heard); });
  });
}

}  // namespace tallymesh::cli
