#include "cli/complaint.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "cli/durations.h"
#include "cli/incident/story.h"
#include "cli/output.h"
#include "operator/bad_input.h"
#include "operator/wall_clock.h"

namespace tallymesh::cli {
namespace {

constexpr size_t kMostLossesPrinted = 10;

struct Figures {
  uint64_t sent = 0;
  uint64_t lost = 0;
  uint64_t unreported = 0;
  uint64_t unread = 0;  // these two may have been any customer's
  uint64_t undelivered = 0;

  void add(const pb::CustomerCounts& counts) {
    unread += counts.unread();
    undelivered += counts.undelivered();
    for (const auto& one : counts.sent()) sent += one.packets();
    for (const pb::Loss& loss : counts.losses()) lost += loss.lost(), unreported += loss.unreported();
  }
  bool is_empty() const { return sent + lost + unreported == 0; }
  Json json() const {
    return {
        {"sent", sent}, {"lost", lost}, {"unreported", unreported}, {"unread", unread}, {"undelivered", undelivered}};
  }
};

struct IngressAnswer {
  std::string router;
  pb::CustomerCounts counts;
  Figures figures;
  double kept_from = 0;
  bool begins_late = false;  // after the time asked for
  bool has_gaps = false;
  std::vector<std::pair<double, double>> gaps;
  bool has_customer = true;
  bool is_named_later = false;   // than its counts begin
  std::set<std::string> nested;  // the customers within this one's prefixes

  // Of all customers.
  uint64_t dropped_as_egress() const {
    uint64_t packets = counts.undelivered() + counts.undelivered_of_others();
    for (const pb::Loss& loss : counts.losses()) packets += loss.cause() == pb::Loss::EGRESS ? loss.lost() : 0;
    return packets;
  }
  // What it dropped as an egress is then no longer laid to this customer, but may have been any customer's.
  void disown_drops() {
    auto& losses = *counts.mutable_losses();
    const auto is_dropped = [](const pb::Loss& loss) { return loss.cause() == pb::Loss::EGRESS; };
    counts.set_undelivered(dropped_as_egress() - counts.undelivered_of_others());
    losses.erase(std::remove_if(losses.begin(), losses.end(), is_dropped), losses.end());
    figures = {};
    figures.add(counts);
  }
  bool lacks_some() const { return has_gaps || begins_late; }
  bool has_news() const {
    return figures.sent > 0 || !counts.losses().empty() || figures.unread > 0 || figures.undelivered > 0 ||
           lacks_some();
  }
};

struct CustomerReport {
  double since = 0;
  double until = 0;
  std::vector<IngressAnswer> ingresses;         // those that have something to say, egresses too
  std::map<std::string, uint64_t> at_egresses;  // what they have told the ingresses, and have not answered with
  Figures total;
  size_t heard = 0;
};

IngressAnswer answer_in(const std::string& router, const Json& reply) {
  IngressAnswer answer{.router = router, .kept_from = reply.at("kept_from"), .has_gaps = reply.at("has_gaps")};
  answer.begins_late = answer.kept_from > reply.at("since").get<double>();
  answer.gaps = reply.value("gaps", answer.gaps);
  answer.has_customer = reply.value("has_customer", true);
  answer.nested = reply.value("nested", answer.nested);
  answer.is_named_later = reply.value("is_named_later", false);
  const auto is_known = [](const pb::Loss& loss) { return pb::Loss::Cause_IsValid(loss.cause()); };
  if (!from_json(reply, answer.counts) || !std::ranges::all_of(answer.counts.losses(), is_known))
    throw ControlError("its answer is malformed");
  answer.figures.add(answer.counts);
  return answer;
}

// An ingress speaks only of its own routes, and of routers on those.
void keep_to_itself(pb::Loss& loss, const incident::Contact& ingress) {
  const bool is_route = loss.cause() == pb::Loss::UNEXPLAINED || loss.cause() == pb::Loss::ALTERED;
  if (is_route && !loss.place().empty() && !ingress.is_called(loss.place(0))) loss.clear_place();
  const auto is_on_it = [&](const std::string& router) { return std::ranges::count(loss.place(), router) > 0; };
  if (!is_route || !std::ranges::all_of(loss.traced_to(), is_on_it)) loss.clear_traced_to();
}

Json ask_ingress(Json request, const incident::Contact& router) {
  request["now"] = unix_time();  // its turn may come late, which must not pass for a wrong clock
  Json reply = router.client.call(request);
  if (!reply.contains("since")) reply["since"] = request.at("since");
  pb::CustomerCounts counts = answer_in(router.name, reply).counts;  // so that nonsense costs only this answer
  for (pb::Loss& loss : *counts.mutable_losses()) keep_to_itself(loss, router);
  reply.update(to_json(counts));
  return reply;
}

// An egress goes by its own names, and so takes a customer that it lacks for the one whose prefix holds it.
void doubt_what_egresses_cannot_tell_apart(std::vector<IngressAnswer>& answers) {
  std::map<std::string, std::set<std::string>> needed;  // by egress
  for (const IngressAnswer& ingress : answers) {
    for (const auto& told : ingress.counts.at_egresses())
      needed[told.egress()].insert(ingress.nested.begin(), ingress.nested.end());
  }
  for (IngressAnswer& egress : answers) {
    if (!std::ranges::includes(egress.nested, needed[egress.router])) egress.disown_drops();
  }
}

// An egress's own counts take the place of what it has told the ingresses, as far as it still has them. One that does
// not know this customer may have laid its packets to any other.
void add_what_egresses_told(CustomerReport& report, const std::vector<IngressAnswer>& answers, const Heard& heard) {
  std::map<std::string, uint64_t> still_counted;
  for (const IngressAnswer& one : answers) {
    const bool may_mistake = !one.has_customer && one.counts.undelivered_of_others() > 0;
    const uint64_t kept = one.lacks_some() ? one.dropped_as_egress() : UINT64_MAX;
    still_counted[one.router] = may_mistake ? one.counts.undelivered() : kept;
  }
  for (const IngressAnswer& ingress : answers) {
    for (const auto& told : ingress.counts.at_egresses()) {
      const uint64_t counted = std::min(still_counted[told.egress()], told.packets());
      still_counted[told.egress()] -= counted;
      if (counted == told.packets() || std::ranges::count(heard.accounts.set_aside, told.egress()) > 0) continue;
      report.at_egresses[fmt::format("{} (as {} has heard)", told.egress(), ingress.router)] +=
          told.packets() - counted;
      report.total.undelivered += told.packets() - counted;
    }
  }
}

void add_answers(CustomerReport& report, const Heard& heard) {
  std::vector<IngressAnswer> answers;
  std::set<std::string> droppers;
  for (const auto& [router, reply] : heard.follow_ups) {
    for (const auto& told : answers.emplace_back(answer_in(router, reply)).counts.at_egresses())
      droppers.insert(told.egress());
  }
  doubt_what_egresses_cannot_tell_apart(answers);
  add_what_egresses_told(report, answers, heard);
  for (IngressAnswer& answer : answers) {
    report.total.add(answer.counts);
    if (!answer.has_customer && !droppers.contains(answer.router)) {  // its gaps can hide nothing of this customer's
      answer.kept_from = 0;
      answer.begins_late = answer.has_gaps = false;
      answer.gaps.clear();
    }
    if (answer.has_news()) report.ingresses.push_back(std::move(answer));
  }
  std::ranges::stable_sort(report.ingresses, std::greater(), [](const IngressAnswer& one) { return one.figures.sent; });
  report.heard = heard.follow_ups.size();
}

// A router may give any number.
std::string date_text(double unix_seconds) {
  const auto time = static_cast<std::time_t>(std::fmin(std::fmax(unix_seconds, 0), UINT32_MAX));
  return fmt::format("{:%F %T}", fmt::localtime(time));
}

std::string place_text(const std::string& ingress, const pb::Loss& loss) {
  const std::string place = loss.place().empty() ? "beyond " + ingress : fmt::to_string(fmt::join(loss.place(), " > "));
  const std::string traced =
      loss.traced_to().empty() ? "" : fmt::format(", traced to {}", fmt::join(loss.traced_to(), " - "));
  switch (loss.cause()) {
    case pb::Loss::CONGESTION:
      return "on a full link, " + place;
    case pb::Loss::LINK_FAILURE:
      return "as a link failed, " + place;
    case pb::Loss::NO_ROUTE:
      return fmt::format("as {} had no route", ingress);
    case pb::Loss::OVERLOAD:
      return fmt::format("as {} could not keep up", ingress);
    case pb::Loss::TOO_BIG:
      return fmt::format("at {}, as too big for the mesh", ingress);
    case pb::Loss::EGRESS:
      return fmt::format("at the egress {}, whose host could not or may not take them", ingress);
    case pb::Loss::ALTERED:
      return "as they were altered on the way " + place + traced;
    default:
      return "with no explanation on the way " + place + traced;
  }
}

std::string loss_text(const std::string& ingress, const pb::Loss& loss) {
  incident::Names amounts;
  if (loss.lost() > 0) amounts.push_back(fmt::format("{} lost", loss.lost()));
  if (loss.unreported() > 0) amounts.push_back(fmt::format("{} unreported", loss.unreported()));
  return fmt::format("{} {}. Counted from {} to {}.", incident::in_words(amounts), place_text(ingress, loss),
                     date_text(loss.first_at()), date_text(std::ceil(loss.last_at())));
}

// Each with its ingress, the largest first.
std::vector<std::pair<std::string, const pb::Loss*>> losses_in(const CustomerReport& report) {
  std::vector<std::pair<std::string, const pb::Loss*>> all;
  for (const IngressAnswer& ingress : report.ingresses) {
    for (const pb::Loss& loss : ingress.counts.losses()) all.emplace_back(ingress.router, &loss);
  }
  std::ranges::stable_sort(all, std::greater(),
                           [](const auto& one) { return std::pair(one.second->lost(), one.second->unreported()); });
  return all;
}

std::string gaps_text(const IngressAnswer& ingress) {
  if (ingress.gaps.empty()) return "";
  double length = 0;
  for (const auto& [from, until] : ingress.gaps) length += until - from;
  return fmt::format(" ({:.0f} s between {} and {})", std::ceil(length), date_text(ingress.gaps.front().first),
                     date_text(std::ceil(ingress.gaps.back().second)));
}

void print_sources(const CustomerReport& report) {
  incident::Names sources;
  incident::Names late;
  incident::Names with_gaps;
  for (const IngressAnswer& one : report.ingresses) {
    sources.push_back(one.router);
    if (one.begins_late) {
      late.push_back(
          fmt::format("{} before {}{}", one.router, date_text(one.kept_from),
                      one.is_named_later ? " of the prefixes that it then gave this name (see `other`)" : ""));
    }
    if (one.has_gaps) with_gaps.push_back(one.router + gaps_text(one));
  }
  print_paragraph("Source", fmt::format("The word of: {1}. Routers heard: {0}.", report.heard,
                                        sources.empty() ? "none" : incident::in_words(sources)));
  print_paragraph(
      "Not known",
      "What enters at any other router, or at one that is not running. Whose packets any other router drops "
      "as an egress. What a host's own firewall or devices drop.");
  if (!late.empty()) print_paragraph("No counts", "At " + incident::in_words(late) + ".");
  if (with_gaps.empty()) return;
  print_paragraph("Careful",
                  "Some counts could not be written or read, or the router was down or had a wrong time, at " +
                      incident::in_words(with_gaps) + ".");
}

double percent_of(uint64_t lost, uint64_t sent) {
  return 100 * static_cast<double>(lost) / static_cast<double>(std::max({sent, lost, uint64_t{1}}));
}

// "7 at a and 2 at b"
std::string by_router(const CustomerReport& report, uint64_t Figures::*packets,
                      const std::map<std::string, uint64_t>& more = {}) {
  std::vector<std::pair<uint64_t, std::string>> all;
  all.reserve(more.size() + report.ingresses.size());
  for (const auto& [router, count] : more) all.emplace_back(count, router);
  for (const IngressAnswer& one : report.ingresses) {
    if (one.figures.*packets > 0) all.emplace_back(one.figures.*packets, one.router);
  }
  std::ranges::sort(all, std::greater());
  incident::Names parts;
  for (const auto& [count, router] : all) parts.push_back(fmt::format("{} at {}", count, router));
  return incident::in_words(parts, kMostLossesPrinted);
}

void print_anybodys(const CustomerReport& report) {
  if (report.total.unread > 0) {
    print_paragraph("Unread", by_router(report, &Figures::unread) +
                                  ": the router fell behind, and its host's queue overflowed. That queue may count 64 "
                                  "KB of TCP as one packet, so more may be lost.");
  }
  if (report.total.undelivered > 0) {
    print_paragraph("Undelivered", by_router(report, &Figures::undelivered, report.at_egresses) +
                                       ", as an egress. `tally show drops` says why. Name the customer in that "
                                       "router's settings too, and it can tell whose most were.");
  }
}

void print_totals(const std::string& customer, const CustomerReport& report, bool is_complete) {
  const auto [sent, lost, unreported, unread, undelivered] = report.total;
  const std::string span = fmt::format("from {} to {}", date_text(report.since), date_text(report.until));
  const double percent = percent_of(lost, sent);
  if (report.total.is_empty()) {
    print_line(
        is_complete
            ? fmt::format("No packet of a customer '{}' was counted {}. Check its name.", customer, span)
            : fmt::format("What a customer '{}' sent {} is not known: the counts that were read have none of it.",
                          customer, span));
  } else if (sent == 0) {
    print_line(fmt::format("{} lost {} packets {}. Ask its ingress too, for how many it sent.", customer, lost, span));
  } else {
    print_line(fmt::format("{} sent {} packets {}, and lost {} ({:.2f}%).", customer, sent, span, lost, percent));
  }
  if (unreported > 0)
    print_line(fmt::format("The fate of {} more is not known, so any of those may be lost too.", unreported));
  if (unread + undelivered == 0 || sent + unread == 0) return;
  print_line(fmt::format("Hosts dropped {} more, and cannot tell whose. If all were {}'s, it lost {:.2f}%.",
                         unread + undelivered, customer, percent_of(lost + unread + undelivered, sent + unread)));
}

void print_report(const std::string& customer, const CustomerReport& report, bool is_complete) {
  print_totals(customer, report, is_complete);
  print_line("");
  const auto losses = losses_in(report);
  for (size_t i = 0; i < std::min(losses.size(), kMostLossesPrinted); ++i)
    print_paragraph(i == 0 ? "Where" : "", loss_text(losses[i].first, *losses[i].second));
  if (losses.size() > kMostLossesPrinted)
    print_paragraph("", fmt::format("--json has {} more places, which lost less.", losses.size() - kMostLossesPrinted));
  print_anybodys(report);
  print_sources(report);
}

Json report_json(const std::string& customer, const CustomerReport& report) {
  Json json = report.total.json();
  json.update({{"customer", customer},
               {"since", report.since},
               {"until", report.until},
               {"losses", Json::array()},
               {"ingresses", Json::array()}});
  for (const auto& [ingress, loss] : losses_in(report)) {
    json["losses"]
        .emplace_back(to_json(*loss))
        .update({{"ingress", ingress}, {"cause", absl::AsciiStrToLower(pb::Loss::Cause_Name(loss->cause()))}});
  }
  for (const IngressAnswer& one : report.ingresses) {
    json["ingresses"]
        .emplace_back(one.figures.json())
        .update({{"router", one.router}, {"kept_from", one.kept_from}, {"has_gaps", one.has_gaps}, {"gaps", one.gaps}});
  }
  return json;
}

}  // namespace

void answer_complaint(const Complaint& complaint, const Question& question) {
  if (complaint.customer.empty()) throw BadInput("--customer takes a name from `customers`, or `other` for the rest");
  if (complaint.until_s >= complaint.since_s) throw BadInput("--since must lie further back than --until");
  const double now = unix_time();
  CustomerReport report{now - complaint.since_s, now - complaint.until_s};
  Json request{{"command", "customer"}, {"name", complaint.customer}, {"since", report.since}};
  if (complaint.until_s > 0) request["until"] = report.until;
  const Needs needs{.subject = incident::Coverage::Of::kEveryRouter,
                    .signed_for = Needs::Signed::kNothing,
                    .scope = {.needs_ledger = false, .needs_history = false},
                    .follow_up = std::bind_front(ask_ingress, request)};
  question.answer(needs, [&](Heard& heard) {
    add_answers(report, heard);
    if (report.total.is_empty())
      heard.coverage.set_empty(std::ranges::any_of(report.ingresses, &IngressAnswer::lacks_some));
    return Reply{report_json(complaint.customer, report), std::bind_front(print_report, complaint.customer, report)};
  });
}

}  // namespace tallymesh::cli
