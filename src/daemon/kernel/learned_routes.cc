#include "daemon/kernel/learned_routes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <asio/post.hpp>
#include <iterator>
#include <sstream>

#include "base/codec.h"
#include "daemon/log.h"
#include "daemon/loop/loop_timer.h"
#include "daemon/store/mesh_folder.h"
#include "operator/files.h"
#include "operator/key_files.h"
#include "operator/mesh_routes.h"

namespace tallymesh {
namespace {

constexpr auto kTimeToFetchCertificates = 30s;  // until then the roster's may be older than what was learned

std::string word_for(const wire::Credential& credential) {
  return fmt::format("{},{},{}", credential.generation, to_hex(credential.signature), to_hex(credential.checked_under));
}

std::optional<wire::Credential> credential_in(const std::string& word, RouterId router) {
  const std::vector<std::string> parts = absl::StrSplit(word, ',');
  uint32_t generation = 0;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[0], &generation)) return std::nullopt;
  const std::string signature = from_hex(parts[1]).value_or("");
  const auto key = wire::public_key(from_hex(parts[2]).value_or(""));
  if (signature.size() != sizeof(crypto::Digest) || !key) return std::nullopt;
  return wire::Credential{router, generation, load<crypto::Digest>(as_bytes(signature).data()), *key};
}

std::filesystem::path learned_routes_file(const DaemonConfig& config) { return mesh_folder(config) / "learned_routes"; }

bool is_whole_mesh_in_reach(const Router& router) {
  const auto certificates = router.certificates_in_reach([](const wire::Certificate&) { return true; });
  absl::flat_hash_set<RouterId> in_reach;
  for (const auto& certificate : certificates) in_reach.insert(certificate->id);
  return std::ranges::all_of(certificates, [&](const auto& certificate) {
    return std::ranges::all_of(certificate->links, [&](const auto& link) { return in_reach.contains(link.neighbor); });
  });
}

}  // namespace

std::vector<wire::Prefix> LearnedRoutes::Egress::prefixes(std::span<const wire::Prefix> own) const {
  if (!certificate) return wire::parse_prefixes(*saved);
  const pb::Certificate says = certificate->message();
  std::vector<wire::Prefix> all = wire::parse_prefixes(says.prefixes());
  if (!says.successors().empty())
    std::ranges::copy(routes_into_mesh(wire::parse_prefixes(says.successors()), own), std::back_inserter(all));
  return all;
}

LearnedRoutes::LearnedRoutes(OwnRoutes& routes, const DaemonConfig& config)
    : routes_(routes),
      self_(wire::Certificate::read(config.router.certificate).value().id),
      file_(learned_routes_file(config)),
      first_review_(Instant::max()) {
  if (config.learn_routes) egresses_ = read_saved(file_);
  if (egresses_.empty()) return;
  routes_.set_certified_to_others(prefixes_of_others(egresses_, self_, {}));
  first_review_ = read_clock() + kTimeToFetchCertificates;
}

void LearnedRoutes::poll(Instant now, const DaemonConfig& config, Router& router) {
  if (now < next_look_ || is_busy_) return;
  if (now >= first_review_) {
    first_review_ = Instant::max();
    on_reload();
  }
  next_look_ = now + 1s;
  learn(router);
  const bool is_all = routes_.awaits_all() && is_whole_mesh_in_reach(router);
  if (std::exchange(is_stale_, false) || is_all) {
    is_busy_ = is_unsaved_ = true;
    asio::post(thread_, [this, is_all, egresses = egresses_, own = certified_prefixes(config)] {
      routes_.set_certified_to_others(prefixes_of_others(egresses, self_, own));
      if (is_all) routes_.on_all_known();
      is_busy_ = false;
    });
  }
  if (is_saving_ || !(std::exchange(is_unsaved_, false) || has_save_failed_)) return;
  is_saving_ = true;
  asio::post(disk_thread_, [this, config, egresses = config.learn_routes ? egresses_ : EgressLookup()] {
    save(config, egresses);
    is_saving_ = false;
  });
}

void LearnedRoutes::on_reload() {
  for (auto& [id, egress] : egresses_) egress.is_in_doubt = egress.certificate || first_review_ == Instant::max();
  is_stale_ = true;
  next_look_ = {};
}

void LearnedRoutes::learn(Router& router) {
  const auto is_news = [&](const wire::Certificate& certificate) {
    const auto known = egresses_.find(certificate.id);
    if (known == egresses_.end()) return certificate.has_prefixes;
    return known->second.is_in_doubt || certificate.serial > known->second.serial ||
           (certificate.serial == known->second.serial && !known->second.certificate);
  };
  for (const auto& certificate : router.certificates_in_reach(is_news)) {
    take(router, certificate);
    egresses_[certificate->id].is_in_doubt = false;
  }
  for (auto at = egresses_.begin(); at != egresses_.end();) {
    const bool goes = at->second.is_in_doubt && is_gone(router, at->first, at->second);
    at = goes ? egresses_.erase(at) : std::next(at);
    is_stale_ |= goes;
  }
}

void LearnedRoutes::take(const Router& router, const std::shared_ptr<const wire::Certificate>& certificate) {
  Egress& egress = egresses_[certificate->id];
  if (egress.certificate == certificate) return;
  egress = {certificate->serial, certificate, router.credential_of(*certificate), nullptr, egress.is_in_doubt};
  is_stale_ = true;
}

// The map may have a better certificate, though its router is out of reach. That then takes the entry's place.
bool LearnedRoutes::is_gone(Router& router, RouterId id, Egress& egress) {
  const auto is_dead = [&] { return egress.credential && router.is_dead(*egress.credential); };
  const auto mapped = router.certificate_of(id);
  if (mapped && (is_dead() || mapped->serial >= egress.serial)) take(router, mapped);
  return is_dead() || router.has_left(id);
}

std::vector<wire::Prefix> LearnedRoutes::prefixes_of_others(const EgressLookup& egresses, RouterId self,
                                                            std::span<const wire::Prefix> own) {
  std::vector<wire::Prefix> certified;
  for (const auto& [id, egress] : egresses) {
    if (id != self) std::ranges::copy(egress.prefixes(own), std::back_inserter(certified));
  }
  return certified;
}

std::vector<wire::Prefix> LearnedRoutes::saved_prefixes(const DaemonConfig& config) {
  const RouterId self = wire::Certificate::read(config.router.certificate).value_or(wire::Certificate()).id;
  return prefixes_of_others(read_saved(learned_routes_file(config)), self, {});
}

// A line for each router: its id, its certificate's serial and credential, and its prefixes.
LearnedRoutes::EgressLookup LearnedRoutes::read_saved(const std::filesystem::path& file) {
  using Word = std::istream_iterator<std::string>;
  EgressLookup egresses;
  std::istringstream lines(read_file_or_nothing(file));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    uint32_t id = 0;
    uint64_t serial = 0;
    if (!(words >> id >> serial) || !wire::is_router_id(id)) continue;
    const auto rest = std::make_shared<std::vector<std::string>>(Word(words), Word());
    const auto credential = rest->empty() ? std::nullopt : credential_in(rest->front(), wire::router_id(id));
    if (credential) rest->erase(rest->begin());
    egresses[wire::router_id(id)] = {.serial = serial, .credential = credential, .saved = rest};
  }
  return egresses;
}

void LearnedRoutes::save(const DaemonConfig& config, const EgressLookup& egresses) try {
  const std::vector<wire::Prefix> own = certified_prefixes(config);
  std::string text;
  for (const auto& [id, egress] : egresses) {
    text += std::to_string(number(id)) + " " + std::to_string(egress.serial);
    if (egress.credential) text += " " + word_for(*egress.credential);
    for (const wire::Prefix& prefix : egress.prefixes(own)) text += " " + to_text(prefix);
    text += "\n";
  }
  text.empty() ? void(std::filesystem::remove(file_)) : write_file(file_, text, {.durable = true});
  save_discards(config, prefixes_of_others(egresses, self_, own));
  has_save_failed_ = false;
} catch (const std::system_error& error) {
  if (!has_save_failed_.exchange(true))
    write_log(LogLevel::warn, {{"event", "routes_unsaved"}, {"detail", error.what()}});
}

}  // namespace tallymesh
