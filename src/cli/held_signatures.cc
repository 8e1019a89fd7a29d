#include "cli/held_signatures.h"

#include <sodium.h>

#include <mutex>
#include <thread>

#include "cli/incident/reach.h"
#include "cli/incident/signed_map.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "wire/certificate.h"

namespace tallymesh::cli {
namespace {

using RouterNames = std::set<std::string>;

RouterNames joined_on(const pb::Status& map, bool by_any_link) {
  incident::Links links;
  for (const pb::KnownLink& link : map.links()) {
    if (link.ends_size() != 2 || !(by_any_link || link.is_up())) continue;
    links.emplace(link.ends(0), link.ends(1));
    links.emplace(link.ends(1), link.ends(0));
  }
  RouterNames joined;
  incident::take_all_from(map.name(), links, joined);
  return joined;
}

// One whose key is dead gets no link, so nothing that it alone holds is in force anywhere else. Without its
// certificate, only the folder knows whether its last pardon came with a new key.
RouterNames living_on(const pb::Status& map, const Json& pardons, const wire::SignatureIds& retirements) {
  std::vector<pb::Pardon> retired;
  std::map<uint32_t, uint32_t> first_alive;
  for (const Json& hex : pardons) {
    const auto says = wire::peek<pb::Pardon>(incident::signed_in(hex)).value_or(pb::Pardon());
    first_alive[says.router()] = std::max(first_alive[says.router()], says.generation());
    if (retirements.contains(wire::signature_id(incident::signed_in(hex)))) retired.push_back(says);
  }
  RouterNames living = joined_on(map, /*by_any_link=*/true);
  for (const pb::KnownRouter& router : map.routers()) {
    if (router.generation() < first_alive[router.id()]) living.erase(router.name());
  }
  for (const pb::Pardon& says : retired) {
    if (says.generation() == first_alive[says.router()] &&
        std::ranges::count(map.routers(), says.name(), &pb::KnownRouter::name) == 0)
      living.erase(says.name());
  }
  return living;
}

// One round of questions. A liar can add to the routers that are wanted, but take none away.
class SignatureSurvey {
 public:
  explicit SignatureSurvey(const wire::SignatureIds& retirements) : retirements_(retirements) {}

  // Returns the operator's key that it has. Safe from several threads.
  Json ask(const incident::Contact& router) {
    const pb::Status map = incident::status_in(router.client.status(/*full=*/true));
    const Json reply = router.client.call({{"command", "signed"}, {"of_probes", true}});
    const std::string its_key = reply.at("key");
    const std::scoped_lock lock(mutex_);
    for (const char* kind : {"certificates", "pardons", "orders"}) {
      for (const Json& hex : reply.at(kind)) add(incident::signed_in(hex));
    }
    held_.convicts.merge(reply.value("convicts", wire::KeyNumbers()));
    wanted_.merge(living_on(map, reply.at("pardons"), retirements_));
    if (!router.unproven_name.empty() || !router.shared_name.empty()) return its_key;
    heard_.insert(router.name);
    if (map.state() != "running") return its_key;
    ++held_.witnesses;
    for (const std::string& name : joined_on(map, /*by_any_link=*/false)) ++reached_[name];
    return its_key;
  }

  HeldSignatures result(size_t needed) && {
    held_.is_all_heard = reached_.size() <= held_.witnesses;
    for (const std::string& name : wanted_) {
      if (heard_.contains(name)) continue;
      held_.unheard.push_back(name);
      if (reached_[name] < needed) held_.out_of_touch.push_back(name);
    }
    return std::move(held_);
  }

 private:
  // An id covers both parts run together. A liar that cuts them elsewhere must not hide the true one.
  void add(pb::Signed envelope) {
    if (envelope.signature().size() == crypto_sign_BYTES && seen_.insert(wire::signature_id(envelope)).second)
      held_.all.push_back(std::move(envelope));
  }

  const wire::SignatureIds& retirements_;
  std::mutex mutex_;
  HeldSignatures held_;
  wire::SignatureIds seen_;
  RouterNames wanted_;
  RouterNames heard_;
  std::map<std::string, size_t> reached_;  // by how many witnesses
};

void require_known_keys(const incident::Answers& all, const std::filesystem::path& keys, const wire::OperatorKey& key) {
  for (const auto& [router, hex] : all.answers) {
    const auto its_key = wire::public_key(from_hex(hex.get<std::string>()).value_or(""));
    if (its_key && (its_key == key.current() || key.has_retired(*its_key))) continue;
    throw BadInput(keys, router +
                             " has an operator's key that this folder does not know. If the folder is older than a "
                             "rotation, put back the latest, or copy in the latest operator.pub and remove "
                             "operator.key. If that router lies, leave it out");
  }
}

}  // namespace

HeldSignatures ask_for_signatures(const Target& target, const std::filesystem::path& keys, const wire::OperatorKey& key,
                                  size_t needed, const wire::SignatureIds& retirements) {
  const incident::Mesh mesh = target.whole_mesh(keys);
  const auto end = std::chrono::steady_clock::now() + 10s;  // for a router that is just restarting
  while (true) {
    SignatureSurvey survey(retirements);
    const incident::Answers all = mesh.ask(std::bind_front(&SignatureSurvey::ask, &survey));
    HeldSignatures held = std::move(survey).result(needed);
    if (held.out_of_touch.empty() || held.witnesses < needed || std::chrono::steady_clock::now() > end) {
      report_silence(all.silent, all.answers.size());
      require_known_keys(all, keys, key);
      return held;
    }
    std::this_thread::sleep_for(1s);
  }
}

std::vector<pb::Signed> certificates_held_by(const incident::Mesh& mesh) {
  std::mutex mutex;
  std::set<std::string> seen;
  std::vector<pb::Signed> all;
  const incident::Answers asked = mesh.ask([&](const incident::Contact& router) {
    const Json reply = router.client.call({{"command", "signed"}});
    const std::scoped_lock lock(mutex);
    for (const Json& hex : reply.at("certificates")) {
      if (seen.insert(hex.get<std::string>()).second) all.push_back(incident::signed_in(hex));
    }
    return Json();
  });
  asked.require_any("which certificates it holds");
  return all;
}

bool has_routers(const Target& target) try {
  target.lab_folder();
  return true;
} catch (const BadInput&) {
  return false;
}

}  // namespace tallymesh::cli
