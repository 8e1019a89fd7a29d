// `tally watch`: the routers' events as they happen, and each verdict once.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/incident/story.h"
#include "cli/output.h"
#include "cli/question.h"

namespace tallymesh::cli {
namespace {

using incident::Accounts;
using incident::in_words;
using incident::Keys;
using incident::Names;
using incident::Standing;
using incident::Story;

constexpr std::chrono::milliseconds kWatchPeriod{250};
constexpr double kWriteS = 1;          // a verdict's dates are from before its writes, and its events from after them
constexpr size_t kMostWaiting = 2048;  // events of one router

std::string event_text(const Json& event) {
  const std::string kind = event.value("event", "");
  const Json routers = event.value("routers", Json::array());
  std::string what = event.value("id", "");
  if (kind == "moved") {
    what = fmt::format("traffic from {} to {}", route_text(routers), route_text(event.value("route", Json::array())));
  } else if (kind == "epoch" || kind == "local_seal") {
    what = fmt::format("{} {}", event.value("epoch", 0U), event.value("excluded", ""));
  } else if (what.empty() && !routers.empty()) {
    what = kind == "ordered" ? route_text(routers) : routers.back().get<std::string>();
  }
  const std::string detail = event.value("detail", "");
  const Names signers = event.value("signed_by", Names());
  return fmt::format("{}  {:<14} {:<10} {}{}{}{}", clock_text(event.value("t", 0.0)), event.value("router", ""), kind,
                     what, what.empty() || detail.empty() ? "" : ": ", detail,
                     signers.empty() ? "" : fmt::format(" (held by {})", in_words(signers)));
}

bool is_about_blame(const Json& event) { return incident::is_blame(event.value("verdict", "")); }

bool begins_exclusion(const Json& event) { return event.value("event", "") == "excluded"; }

// No router holds it, none has logged its end, and no blame or restart accounts for that. Those that logged it may lie.
bool has_vanished(const Story& story, const Accounts& accounts) {
  return story.until == story.spread && !story.may_have_ended_earlier && story.holders <= accounts.most_liars();
}

// Whether a router's word that a verdict began, or blame ended, fits what is signed and what most remember.
bool is_borne_out(const Json& event, const Story* story, const Accounts& accounts) {
  if (story != nullptr && story->lacks_signers && begins_exclusion(event)) return false;
  if (!is_about_blame(event)) return story == nullptr || !has_vanished(*story, accounts);
  const Standing standing = accounts.scrutiny->standing(event.at("id"));
  const bool is_believed = story != nullptr && !story->doubtful;
  if (event.at("event") == "readmitted")
    return is_believed ? story->until.has_value() : standing >= Standing::kPardoned;
  if (is_believed && story->awaits_pardon) return true;
  if (standing == Standing::kProven) return true;
  return is_believed && story->until && event.at("t").get<double>() <= std::max(*story->until, story->spread) + kWriteS;
}

// What a router has found on its disk, or has been told as it caught up.
bool is_replayed(const Json& event) { return begins_exclusion(event) && event.contains("epoch"); }

std::map<std::string, Keys> in_force(const std::vector<Story>& stories) {
  std::map<std::string, Keys> verdicts;
  for (const Story& story : stories) {
    if (!story.until && !story.doubtful) verdicts[story.id] = story.keys;
  }
  return verdicts;
}

// And have not come again.
std::set<std::string> ended(const std::vector<Story>& stories) {
  std::set<std::string> ids;
  for (const Story& story : stories) {
    if (story.until && !story.doubtful) ids.insert(story.id);
  }
  for (const Story& story : stories) {
    if (!story.until) ids.erase(story.id);
  }
  return ids;
}

void mark_unproven(std::vector<Json>& events, const std::vector<Story>& stories, const Accounts& accounts) {
  std::map<std::string, const Story*> by_id;
  for (const Story& story : stories) by_id[story.id] = &story;
  for (Json& event : events) {
    if (!is_about_blame(event) && !begins_exclusion(event)) continue;
    const Story* story = by_id[event.at("id")];
    if (is_borne_out(event, story, accounts)) {
      if (is_about_blame(event)) event["detail"] = story != nullptr ? story->detail : "";  // the evidence's words
      if (story != nullptr && begins_exclusion(event) && !story->signers.empty())
        event.update({{"signed_by", story->signers}, {"as_of", accounts.support->as_of()}});
      continue;
    }
    event["detail"] = fmt::format("it says {}, which nothing bears out; see `tally explain`", event.value("event", ""));
    event["claim"] = event["event"];
    event["event"] = event["verdict"] = incident::kUnproven;
  }
}

class Watch {
 public:
  struct Options {
    bool all = false;
    bool recent = false;
  };

  Watch(const Question& question, Options options)
      : question_(question), json_(question.wants_json()), all_(options.all) {
    const Logs first = question_.read_on();
    const Accounts& accounts = gather();  // while the evidence for what is in force can be had
    if (options.recent) {
      print(first);
    } else {
      question_.pass_over_the_past();
      standing_ = in_force(incident::verdicts_in(accounts));
    }
    has_begun_ = true;
    print_warning(fmt::format("watching {}; Ctrl-C ends it", in_words(question_.routers(), 3)));
  }

  [[noreturn]] void run() {
    for (;; std::this_thread::sleep_for(kWatchPeriod)) print(question_.read_on());
  }

 private:
  using Logs = std::vector<incident::Answers::Answer>;

  const Accounts& gather() {
    const Accounts& accounts = question_.gather();
    if (accounts.heard.empty()) return accounts;
    convicts_ = accounts.set_aside;
    held_.clear();
    for (const incident::Account& account : accounts.heard) {
      for (const pb::Exclusion& one : account.status->exclusions()) held_.insert(one.id());
    }
    return accounts;
  }

  // Routers are asked at once when a verdict is news, or one of them may have lost some.
  bool calls_for_signers(const Json& event) const {
    if (is_about_blame(event)) return true;
    if (begins_exclusion(event)) {
      const auto latest = latest_.find(event.at("id"));
      return all_ || latest == latest_.end() || latest->second != "excluded";
    }
    return event.value("event", "") == "caught_up";
  }

  // Every router logs each verdict. The first to do so is news, and the others are an echo.
  bool is_news(const Json& event) {
    if (incident::is_routine(event)) return false;
    const std::string id = event.value("id", "");
    const std::string kind = event.value("event", "");
    if (kind == incident::kUnproven) return is_new_claim(id, event.at("claim"));
    if (!id.empty() && std::exchange(latest_[id], kind) == kind) return false;
    if (!id.empty()) told_in_[id] = round_;
    claims_.erase(id);
    if (kind == "caught_up") forget_ended({});
    if (kind == "readmitted" && is_about_blame(event)) forget_ended(event.at("routers"));
    return true;
  }

  // No event ends a verdict that a router has lost with its disk, or that blame on these routers had replaced. It may
  // come again.
  void forget_ended(const Names& readmitted) {
    std::erase_if(latest_, [&](const auto& one) {
      const Names words = absl::StrSplit(one.first, ':');
      const bool was_replaced = words[0] != "convicted" && std::ranges::find_first_of(words, readmitted) != words.end();
      return one.second == "excluded" && (was_replaced || !held_.contains(one.first));
    });
  }

  // Kept apart, so that a lie cannot make the truth an echo.
  bool is_new_claim(const std::string& id, const std::string& claim) {
    if (std::exchange(claims_[id], claim) == claim) return false;
    if (claim == "readmitted") std::erase_if(claims_, [](const auto& one) { return one.second == "excluded"; });
    return true;
  }

  // Those that have been printed, have ended or blame a new key are no longer as they stood when this began.
  void update_standing(const std::vector<Json>& events, const std::vector<Story>& stories) {
    std::erase_if(standing_, [&](const auto& one) { return latest_.contains(one.first); });
    for (const auto& [id, keys] : in_force(stories)) {
      if (standing_.contains(id) && standing_.at(id) != keys) standing_.erase(id);
    }
    for (const Json& event : events) {
      if (event.value("event", "") == "readmitted") standing_.erase(event.value("id", ""));  // it may be back already
    }
  }

  // A restart makes no news of a verdict that stood when this began, nor of one that has ended meanwhile.
  void drop_replayed(std::vector<Json>& events, const std::vector<Story>& stories) {
    update_standing(events, stories);
    const std::set<std::string> over = has_begun_ ? ended(stories) : std::set<std::string>();
    std::erase_if(events, [&](const Json& event) {
      return is_replayed(event) && (standing_.contains(event.at("id")) || over.contains(event.at("id")));
    });
  }

  // Of a verdict that others have told of while a router was silent, only that router's last word can be news.
  std::vector<Json> without_old_news(const std::string& router, const Json& log) {
    const uint64_t last_heard = std::exchange(heard_in_[router], round_);
    std::vector<Json> kept;
    std::set<std::string> has_later;
    for (auto event = log.rbegin(); event != log.rend(); ++event) {
      const auto told = told_in_.find(event->value("id", ""));
      const bool was_told = told != told_in_.end() && told->second > last_heard && !incident::is_routine(*event);
      if (!was_told || has_later.insert(told->first).second) kept.push_back(*event);
    }
    std::ranges::reverse(kept);
    return kept;
  }

  // A router that is catching up, or slow, cannot back its word just now. That word waits until it can.
  void weigh(std::vector<Json>& events) {
    const Accounts& accounts = gather();
    std::map<std::string, std::string> unheard;
    for (const incident::Silence& silence : accounts.silent) unheard[silence.router] = silence.why;
    std::erase_if(events, [&](const Json& event) {
      const std::string router = event.at("router");
      if (!is_about_blame(event) || !unheard.contains(router)) return false;
      if (!waiting_.contains(router))
        print_warning(fmt::format("{}'s news of blame waits until it can be checked ({})", router, unheard[router]));
      std::vector<Json>& waiting = waiting_[router];
      if (waiting.size() == kMostWaiting) return false;
      waiting.push_back(event);
      return true;
    });
    std::erase_if(waiting_, [](const auto& one) { return one.second.empty(); });
    const std::vector<Story> stories = incident::verdicts_in(accounts);
    if (!all_) drop_replayed(events, stories);
    mark_unproven(events, stories, accounts);
  }

  void print(const Logs& logs) {
    ++round_;
    std::vector<Json> events;
    for (const auto& [router, reply] : logs) {
      if (waiting_.contains(router)) std::ranges::move(std::exchange(waiting_[router], {}), std::back_inserter(events));
      for (const Json& event : without_old_news(router, reply))
        events.emplace_back(for_people(event))["router"] = router;
    }
    if (question_.is_due() ||
        std::ranges::any_of(events, [this](const Json& event) { return calls_for_signers(event); }))
      weigh(events);
    std::ranges::stable_sort(events, {}, [](const Json& event) { return event.value("t", 0.0); });
    for (const Json& event : events) {
      if (std::ranges::count(convicts_, event.value("router", "")) > 0) continue;
      if (all_ || is_news(event)) print_line(json_ ? event.dump(-1, ' ', true) : event_text(event));
    }
    std::fflush(stdout);
  }

  StandingQuestion question_;
  bool json_;
  bool all_;
  bool has_begun_ = false;                            // what it prints is no longer the past
  Names convicts_;                                    // their events are left out
  std::set<std::string> held_;                        // the verdicts that any other held when last asked
  std::map<std::string, Keys> standing_;              // in force when this began, and not printed since
  std::map<std::string, std::vector<Json>> waiting_;  // by router
  std::map<std::string, std::string> latest_;         // the last event printed for each verdict
  std::map<std::string, std::string> claims_;         // the last printed as unproven since then
  uint64_t round_ = 0;                                // of asking
  std::map<std::string, uint64_t> heard_in_;          // the last round in which each router answered
  std::map<std::string, uint64_t> told_in_;           // and in which each verdict was news
};

}  // namespace

void add_watch_command(CLI::App& app, int& status) {
  CLI::App* command =
      add_command(app, "watch", "Print verdicts, moves and link changes as they happen", "tally watch --recent");
  auto options = std::make_shared<Watch::Options>();
  command->add_flag("--recent", options->recent, "Begin with what the routers remember");
  command->add_flag("--all", options->all, "Include epochs, ledger writes, and each router's word of the same verdict");
  command->callback([options, question = Question(*command, Question::Options::kRouterAndJson, status)] {
    Watch(question, *options).run();
  });
}

}  // namespace tallymesh::cli
