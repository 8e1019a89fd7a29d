// tallyd's own routes into the TUN device. The kernel does not tell of every one that goes, so none is taken to be
// there: a thread compares what is wanted with what the kernel lists, every second or so and whenever there is news.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <thread>

#include "daemon/kernel/discard_routes.h"
#include "daemon/kernel/last_resorts.h"
#include "daemon/kernel/source_addresses.h"
#include "operator/daemon_config.h"

namespace tallymesh {

class OwnRoutes {
 public:
  using Prefixes = std::vector<wire::Prefix>;
  using Alarm = std::function<void(const std::string&)>;  // for any thread

  // The host's own routes to the same prefix must win, also those that FRR has yet to install. It takes the top byte of
  // a kernel route's metric for its distance, which is 254 here.
  static constexpr uint32_t kMetric = 4'270'000'000;
  // A route that names a source goes with that address. So it is a second one, and customers never miss theirs.
  static constexpr uint32_t kMetricWithSource = kMetric - 1;
  // The second one has the metric LastResorts::kRank instead, source or not, where it must beat such a route.
  static bool is_own(uint32_t metric) {
    return metric == kMetric || metric == kMetricWithSource || metric == LastResorts::kRank;
  }

  OwnRoutes(unsigned device, const DaemonConfig& config, KernelRoutes& copy, Alarm alarm);
  // Returns once the kernel has the routes.
  void start();

  // These three may take seconds. The first throws if the kernel refuses a new route, and leaves all as it was; but a
  // host without IPv6 goes without those routes.
  void reconfigure(const DaemonConfig& config);
  void set_certified_to_others(Prefixes prefixes);
  // Those are all that the mesh has, so the discard routes of an earlier run need no longer wait for others.
  void on_all_known();

  // These never wait.
  void on_news();
  void on_device_back() { is_device_back_ = true; }
  LastResorts& last_resorts() { return last_resorts_; }
  void on_frr_seen() { note(has_seen_frr_); }
  void on_route_without_source() { note(has_route_without_source_); }
  void on_all_read() { note(has_read_all_); }
  bool awaits_all() const { return awaits_all_; }
  // Whether a route has gone since the last call. Other programs' routes may have gone with it, as silently.
  bool take_loss() { return has_lost_.exchange(false); }

 private:
  struct Terms {
    explicit Terms(const DaemonConfig& config);

    Prefixes routes;
    Prefixes fallbacks;
    Prefixes certified;
    Prefixes neighbors;
    bool learns = false;
    bool splits = false;
  };

  void follow(const std::stop_token& stop);
  void withdraw();
  void look_and_report();
  std::string look(bool is_trial);
  Prefixes wanted_prefixes();
  std::string put_discards_under(const Prefixes& prefixes);
  std::vector<PlainRoute> read_own_routes() const;
  MeshSources mend_addresses();
  void borrow_if_needed(MeshSources& sources, bool has_borrowed);
  void note(std::atomic<bool>& fact);

  unsigned device_;
  Alarm alarm_;
  LastResorts last_resorts_;
  std::mutex mutex_;  // for these nine, and held through a look
  Terms terms_;
  Prefixes others_;
  DiscardRoutes discards_;
  absl::flat_hash_set<wire::Prefix> held_;  // by the kernel after the last look
  absl::flat_hash_set<wire::Prefix> refused_;
  bool is_first_look_ = true;
  std::string last_refusal_;
  bool is_translation_unserved_ = false;
  bool has_translated_ = false;
  std::atomic<bool> has_seen_frr_ = false;
  std::atomic<bool> has_route_without_source_ = false;
  std::atomic<bool> has_read_all_ = false;
  std::atomic<bool> awaits_all_ = true;
  std::atomic<bool> has_lost_ = false;
  std::atomic<bool> is_device_back_ = false;
  std::mutex news_mutex_;  // for these two
  std::condition_variable_any news_;
  bool has_news_ = false;
  std::jthread thread_;
};

}  // namespace tallymesh
