#include "daemon/learned_routes.h"

#include <asio/post.hpp>

#include "daemon/log.h"
#include "operator/mesh_routes.h"

namespace tallymesh {

void LearnedRoutes::poll(Instant now, const DaemonConfig& config, const Router& router) {
  if (now < next_look_ || is_busy_) return;
  next_look_ = now + 1s;
  const auto is_news = [&](const wire::Certificate& certificate) {
    const auto known = egresses_.find(certificate.id);
    return known == egresses_.end() ? certificate.has_prefixes : known->second->serial != certificate.serial;
  };
  if (config.learn_routes) {
    for (const auto& certificate : router.certificates_in_reach(is_news)) {
      egresses_[certificate->id] = certificate;
      is_stale_ = true;
    }
  }
  if (!std::exchange(is_stale_, false)) return;
  is_busy_ = true;
  asio::post(thread_, [this, egresses = egresses_, self = router.certificate(), neighbors = config.neighbors] {
    std::vector<wire::Prefix> certified;
    for (const auto& [id, certificate] : egresses)
      std::ranges::copy(wire::parse_prefixes(certificate->message().prefixes()), std::back_inserter(certified));
    const auto own = wire::parse_prefixes(wire::peek<pb::Certificate>(self).value_or(pb::Certificate()).prefixes());
    const std::string refusal = tun_.set_learned_routes(routes_into_mesh(certified, own, neighbors));
    if (!refusal.empty()) write_log(LogLevel::warn, {{"event", "route_refused"}, {"detail", refusal}});
    is_busy_ = false;
  });
}

void LearnedRoutes::on_reload() {
  egresses_.clear();
  is_stale_ = true;
  next_look_ = {};
}

}  // namespace tallymesh
