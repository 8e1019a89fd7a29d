// When a LAN is down, or has no route for a part of its prefix, the host sends the mesh's packets for it by the default
// route, unencrypted. But that route may also be the way to the customers. So a device counts as a mere uplink if it
// has had only the default route, and a prefix is kept off those once the host has had another way to it.
//
// Nothing is forgotten, as the route that has gone is what matters. The prefixes outlast a restart too.
#pragma once

#include <filesystem>
#include <mutex>

#include "daemon/kernel/interfaces.h"

namespace tallymesh {

class Uplinks {
 public:
  struct Found {
    std::set<unsigned> devices;
    std::vector<wire::Prefix> prefixes;  // of this router, that may not leave by them
  };

  // `on_read` is called when the next look would know more than the last.
  Uplinks(std::filesystem::path file, std::function<void()> on_read);

  // These four are for the thread that follows the kernel's routes.
  bool wants_reading() const;
  void begin_reading();
  void see(const nlmsghdr& message, const RouteChange& route);
  void end_reading();

  // Until all routes have been read for these prefixes, it gives the last answer.
  Found look(unsigned tun, const std::vector<wire::Prefix>& certified, const std::vector<Interface>& interfaces);
  // That answer's prefixes, for the next run.
  void save();

 private:
  enum class Reading { kWanted, kBegun, kDone };

  void note(const wire::Prefix& route, uint32_t table, const std::function<Ways()>& ask);

  std::filesystem::path file_;
  std::function<void()> on_read_;
  Found found_;
  std::vector<wire::Prefix> saved_;
  mutable std::mutex mutex_;  // for the rest
  Reading reading_ = Reading::kWanted;
  unsigned tun_ = 0;
  std::vector<wire::Prefix> certified_;
  std::map<std::pair<wire::Address, uint8_t>, bool> own_;  // whether it has had a way; but for default prefixes
  wire::PrefixTable<wire::Prefix> covering_;
  std::set<unsigned> with_default_;
  std::set<unsigned> to_customers_;  // 0 stands for any
};

}  // namespace tallymesh
