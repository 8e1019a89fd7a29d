#include "cli/incident/reach.h"

#include <fmt/core.h>

#include <mutex>
#include <thread>

#include "base/codec.h"
#include "base/limits.h"
#include "cli/incident/roster.h"
#include "cli/incident/signed_map.h"
#include "operator/key_files.h"
#include "operator/shown_name.h"
#include "wire/signed.h"

namespace tallymesh::incident {
namespace {

using Routers = std::set<std::string>;
using std::chrono::steady_clock;

constexpr std::ptrdiff_t kSmallestPartition = 3;
constexpr std::chrono::milliseconds kAskingPause{50};

Routers names_in(const Certificates& certificates) {
  Routers names;
  for (const auto& [id, certificate] : certificates) names.insert(certificate.name);
  return names;
}

// Less the routers that have been retired.
Certificates issued_in_folder(const verdict::ExcludedSet& pardons, const Scrutiny& scrutiny) {
  Certificates all = certificates_in_folder(scrutiny);
  std::erase_if(all, [&](const auto& one) { return pardons.is_dead_key(one.second.id, one.second.generation); });
  return all;
}

// A pardon in the folder may void the evidence already.
bool is_convict(const std::string& router, const Accounts& accounts) {
  const std::string id = "convicted:" + router;
  return accounts.scrutiny->standing(id) >= Standing::kPardoned &&
         std::ranges::any_of(accounts.heard, [&](const Account& one) { return one.holds(id); });
}

// Less those that one end's certificate has dropped.
Links certified_links(const Certificates& certificates) {
  Links links;
  for (const auto& [id, certificate] : certificates) {
    const pb::Certificate terms = certificate.message();
    for (const pb::Certificate::Link& link : terms.links()) {
      const auto other = certificates.find(link.neighbor());
      if (other == certificates.end() ||
          std::ranges::count(other->second.links, certificate.id, &wire::Certificate::Link::neighbor) > 0)
        links.emplace(certificate.name, link.name());
    }
  }
  return links;
}

// Who is in the mesh and who has answered. It takes nothing on the word of the router that hands it over, unless the
// operator's key is not at hand. Safe from several threads.
class Roll {
 public:
  Roll(const Accounts& accounts, const verdict::Records& pardons, Routers suspects)
      : key_(accounts.scrutiny->key),
        suspects_(std::move(suspects)),
        issued_(issued_in_folder({pardons, 0}, *accounts.scrutiny)) {
    for (const std::string& name : suspects_) {
      if (is_convict(name, accounts)) convicts_.insert(name);
    }
    for (const Account& account : accounts.heard) heard_.insert(account.name);
  }

  // Throws Unreachable while no router has shown any.
  void ask_for_certificates(const Mesh& routers, size_t most_liars) {
    const Answers all = routers.ask_some(most_liars + 1, [&](const Contact& router) {
      Certificates shown = certificates_shown_by(router, key_);
      const std::scoped_lock lock(mutex_);
      for (auto& [id, one] : shown) keep_latest(std::move(one), certificates_);
      return Json();
    });
    for (const Answers::Answer& one : all.answers) sources_.insert(one.router);
    if (sources_.empty()) all.require_any("who is in the mesh");
    may_all_lie_ = sources_.size() <= most_liars;
  }

  void add_answers(const Json& all) {
    const std::scoped_lock lock(mutex_);
    const auto is_suspect = [&](uint32_t id) {
      const auto has_id = [&](const std::string& name) { return parse_shown_name(name).id == id; };
      return (certificates_.contains(id) && suspects_.contains(certificates_.at(id).name)) ||
             std::ranges::any_of(suspects_, has_id);
    };
    for (const Json& hex : all) {
      const pb::Signed envelope = signed_in(hex);
      const auto says = wire::peek<pb::MusterAnswer>(envelope);
      if (!says || says->muster() != call_ || !certificates_.contains(says->router())) continue;
      const wire::Certificate& signer = certificates_.at(says->router());
      if (answered_.contains(signer.name) || says->serial() != signer.serial) continue;
      if (!wire::open<pb::MusterAnswer>(envelope, signer.key)) throw ControlError("it shows a false answer");
      answered_.insert(signer.name);
      if (suspects_.contains(signer.name) || std::ranges::all_of(says->convicted(), is_suspect))
        cleared_.insert(signer.name);
    }
  }

  uint64_t call() const { return call_; }
  // For another tool's conviction poll to end, and for a router's allowance to have room for one more.
  std::chrono::seconds longest_wait() const {
    const std::scoped_lock lock(mutex_);
    const double routers = certificates_.empty() ? 0 : certificates_.rbegin()->first + 1;
    return std::chrono::ceil<std::chrono::seconds>(limits::kLongestConvictionPoll +
                                                   routers / limits::kAdvertisementsPerSecond * 1s);
  }
  Routers answered() const {
    const std::scoped_lock lock(mutex_);
    return answered_;
  }

  Names missing() const {
    const std::scoped_lock lock(mutex_);
    if (certificates_.empty()) return {heard_.begin(), heard_.end()};
    // Liars may show certificates from before a link was made. But the folder's links may be only planned, so they
    // excuse nobody who is missing without them.
    Names by_the_routers = missing_with({});
    if (!by_the_routers.empty() || !may_all_lie_) return by_the_routers;
    return missing_with(certified_links(issued_));
  }

 private:
  struct Plan {
    Certificates all;
    Links links;
    Routers starts;   // those heard
    Routers in_mesh;  // those that were removed are linked to nobody here
  };

  Plan plan_with(Links more) const {
    Certificates all = certificates_;
    all.insert(issued_.begin(), issued_.end());  // only into the gaps, as the folder may be ahead of the routers
    const Links shown_links = certified_links(certificates_);
    Links links = certified_links(all);
    links.insert(shown_links.begin(), shown_links.end());  // the folder takes none away
    links.merge(more);
    const Routers known = names_in(all);
    Routers starts;
    std::ranges::set_intersection(heard_, known, std::inserter(starts, starts.end()));
    Routers in_mesh;
    for (const std::string& start : starts.empty() ? known : starts) take_all_from(start, links, in_mesh);
    return {std::move(all), std::move(links), std::move(starts), std::move(in_mesh)};
  }

  Names missing_with(Links more) const {
    const Plan plan = plan_with(std::move(more));
    const Routers shown = names_in(certificates_);
    const Routers known = names_in(plan.all);
    Routers taken = cleared_;
    taken.insert(plan.starts.begin(), plan.starts.end());
    // Beside a convict, it takes three others to convict one more, unless over f are compromised.
    const auto counts = [&](const std::string& one) { return !convicts_.contains(one); };
    // Without its certificate there is no telling how many are behind it. The folder's may not be the one installed:
    // it serves only for a suspect and those behind it, and only if it leaves no router unaccounted for.
    const bool folder_fits = std::ranges::all_of(
        known, [&](const std::string& one) { return shown.contains(one) || plan.in_mesh.contains(one); });
    Routers bordering;
    for (const auto& [near, far] : certified_links(certificates_)) bordering.insert(far);
    const auto is_unknown = [&](const std::string& one) {
      if (shown.contains(one)) return false;
      return !known.contains(one) || !folder_fits || (bordering.contains(one) && !suspects_.contains(one));
    };
    Names missing;
    for (const std::string& name : plan.in_mesh) {
      const Names group = take_all_from(name, plan.links, taken);
      if (std::ranges::count_if(group, counts) >= kSmallestPartition || std::ranges::any_of(group, is_unknown))
        missing.insert(missing.end(), group.begin(), group.end());
    }
    return missing;
  }

  const uint64_t call_ = load<uint64_t>(fresh_secret().data()) | 1;
  std::optional<wire::OperatorKey> key_;
  Routers suspects_;
  Certificates issued_;
  Routers sources_;  // of the certificates
  bool may_all_lie_ = true;
  Routers convicts_;  // of the suspects
  Routers heard_;
  mutable std::mutex mutex_;
  Certificates certificates_;
  Routers answered_;
  Routers cleared_;  // those of them that hold no other conviction, or are suspects
};

// For as long as answers are missing, and new ones keep coming. False if the router had no turn for it.
bool conviction_poll(const Contact& router, Roll& roll, bool may_wait) {
  const auto began = steady_clock::now();
  auto called = began;
  auto last_news = began;
  size_t answers = 0;
  bool has_told = false;
  while (!roll.missing().empty() && steady_clock::now() < std::min(called + limits::kLongestConvictionPoll,
                                                                   last_news + limits::kSyncBarrierTime)) {
    const Json reply = router.client.call({{"command", "muster"}, {"call", roll.call()}});
    if (reply.value("wait", false)) {
      called = last_news = steady_clock::now();
      if (!may_wait || called > began + roll.longest_wait()) return false;
      if (called > began + limits::kSyncBarrierTime && !std::exchange(has_told, true)) {
        fmt::print(
            stderr,
            "tally: {} has just polled the mesh; waiting up to {} s until it may again. Another router need not wait\n",
            router.name, roll.longest_wait().count());
      }
    }
    roll.add_answers(reply.at("answers"));
    if (const size_t now = roll.answered().size(); std::exchange(answers, now) != now) last_news = steady_clock::now();
    std::this_thread::sleep_for(kAskingPause);
  }
  return true;
}

}  // namespace

Names take_all_from(const std::string& start, const Links& links, Routers& taken) {
  Names found;
  if (taken.insert(start).second) found.push_back(start);
  for (size_t i = 0; i < found.size(); ++i) {
    for (auto [link, end] = links.equal_range(found[i]); link != end; ++link) {
      if (taken.insert(link->second).second) found.push_back(link->second);
    }
  }
  return found;
}

verdict::Records pardons_shown_by(const Mesh& mesh, const std::optional<wire::OperatorKey>& key) {
  std::mutex mutex;
  verdict::Records pardons;
  const Answers all = mesh.ask([&](const Contact& router) {
    verdict::Records shown = pardons_shown_by(router, key);
    const std::scoped_lock lock(mutex);
    pardons.merge(shown);
    return Json();
  });
  all.require_any("which pardons it holds");
  return pardons;
}

// Each conviction poll is work for the whole mesh. So f + 1 routers call one, of which one is correct, and then only
// those that are cut off from them. In a large mesh one of them tries alone first.
Names out_of_touch(const Mesh& mesh, const Accounts& accounts, const verdict::Records& pardons,
                   const Routers& suspects) {
  constexpr size_t kFewAnswers = 1000;  // that one link may bring in a second
  Roll roll(accounts, pardons, suspects);
  Routers callers;
  Names busy;
  for (const Account& account : accounts.heard) callers.insert(account.name);
  while (!callers.empty()) {
    roll.ask_for_certificates(mesh.only({callers.begin(), callers.end()}), accounts.most_liars());
    Names few;
    while (!callers.empty() && few.size() <= accounts.most_liars())
      few.push_back(callers.extract(callers.begin()).value());
    if (roll.missing().empty()) break;
    const auto call = [&](const Names& routers) {
      const Answers all = mesh.only(routers).ask(
          [&](const Contact& router) { return Json(conviction_poll(router, roll, /*may_wait=*/routers == few)); });
      for (const auto& [router, had_turn] : all.answers) {
        if (!had_turn.get<bool>()) busy.push_back(router);
      }
    };
    if (few.size() * roll.missing().size() > kFewAnswers) call({few.front()});
    if (!roll.missing().empty()) call(few);
    if (roll.missing().empty()) break;
    for (const std::string& name : roll.answered()) callers.erase(name);
  }
  if (!busy.empty() && roll.answered().empty())
    throw ControlError(busy[0] + " is busy polling the mesh for other pardons; ask another router, or try again later");
  return roll.missing();
}

}  // namespace tallymesh::incident
