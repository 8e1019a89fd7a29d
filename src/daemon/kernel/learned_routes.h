// With `learn_routes`, the prefixes of each router that comes into reach are routed into the mesh, so that a new edge
// needs no change on the other hosts. They stay while it is out of reach, through reloads and restarts too, or its
// customers' packets would take the host's default route. A reload or a start forgets a router that has left the mesh,
// or that is retired or disowned.
//
// Without that setting they are followed too, but not saved: they tell which of the host's addresses another router
// has.
#pragma once

#include <asio/thread_pool.hpp>

#include "daemon/kernel/own_routes.h"
#include "operator/daemon_config.h"
#include "router/router.h"
#include "wire/credential.h"

namespace tallymesh {

class LearnedRoutes {
 public:
  // Hands over those of the last run.
  LearnedRoutes(OwnRoutes& routes, const DaemonConfig& config);

  void poll(Instant now, const DaemonConfig& config, Router& router);
  void on_reload();

  // Other routers' prefixes, as the last run has left them.
  static std::vector<wire::Prefix> saved_prefixes(const DaemonConfig& config);

 private:
  struct Egress {
    uint64_t serial = 0;  // of its certificate
    std::shared_ptr<const wire::Certificate> certificate;
    std::optional<wire::Credential> credential;             // the first files lacked it
    std::shared_ptr<const std::vector<std::string>> saved;  // its prefixes, if an earlier run learned them
    bool is_in_doubt = false;                               // from a reload until the router is next in reach

    // With those that have moved on from it, as their routers may have yet to reload, but for this router's `own`.
    std::vector<wire::Prefix> prefixes(std::span<const wire::Prefix> own) const;
  };
  using EgressLookup = std::map<RouterId, Egress>;

  static EgressLookup read_saved(const std::filesystem::path& file);
  static std::vector<wire::Prefix> prefixes_of_others(const EgressLookup& egresses, RouterId self,
                                                      std::span<const wire::Prefix> own);
  void save(const DaemonConfig& config, const EgressLookup& egresses);
  void learn(Router& router);
  void take(const Router& router, const std::shared_ptr<const wire::Certificate>& certificate);
  bool is_gone(Router& router, RouterId id, Egress& egress);

  OwnRoutes& routes_;
  RouterId self_;
  std::filesystem::path file_;
  EgressLookup egresses_;
  Instant next_look_;
  Instant first_review_;
  bool is_stale_ = false;
  bool is_unsaved_ = true;
  std::atomic<bool> is_busy_ = false;
  std::atomic<bool> is_saving_ = false;
  std::atomic<bool> has_save_failed_ = false;
  asio::thread_pool disk_thread_{1};  // a disk may hang
  asio::thread_pool thread_{1};       // the kernel may take seconds over many routes
};

}  // namespace tallymesh
