#include "daemon/start_check.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include "daemon/api/control_server.h"
#include "daemon/api/scrape_server.h"
#include "daemon/firewall/firewall.h"
#include "daemon/kernel/source_addresses.h"
#include "daemon/net/udp_socket.h"
#include "daemon/service_user.h"
#include "daemon/store/journal.h"
#include "daemon/store/mark.h"
#include "daemon/store/state_files.h"

namespace tallymesh {
namespace {

void require_folder(const std::string& key, std::filesystem::path folder) {
  if (is_yet_to_be_given(folder)) return;
  const std::string what = "use " + folder.string() + " for '" + key + "'";
  std::error_code error;
  bool is_there = true;
  for (; folder.has_relative_path() && !std::filesystem::exists(folder, error); is_there = false)
    folder = folder.parent_path();
  const int access = ::faccessat(AT_FDCWD, (folder / ".").c_str(), W_OK | X_OK, AT_EACCESS);
  if (is_there || ::getuid() == 0 || errno == ENOTDIR) checked(access, what);
}

void require_writable(const std::string& key, const std::filesystem::path& file) {
  if (is_yet_to_be_given(file)) return;
  std::error_code error;
  if (!std::filesystem::exists(file, error)) return require_folder(key, file.parent_path());
  const std::string what = "use " + file.string() + " for '" + key + "'";
  if (std::filesystem::is_directory(file)) throw std::runtime_error("cannot " + what + ": it is a folder");
  require_access(file);
  checked(::faccessat(AT_FDCWD, file.c_str(), R_OK | W_OK, AT_EACCESS), what);
}

void require_ports(const DaemonConfig& config) {
  if (ControlServer::is_in_use(config.control_socket)) return;  // this router has them
  const UdpSocket links(config.listen, config.router.largest_datagram(), /*offloads=*/false);
  if (config.metrics) const ScrapeServer metrics(*config.metrics, [] { return ""; });
  asio::thread_pool idle(0);
  if (config.noc) const TcpListener noc(idle, *config.noc, "the NOC");
}

// Damage stops no start. A lock does, and so does a header that the disk does not give.
void require_ledger(const DaemonConfig& config) {
  const auto file = config.state_dir / "store.db";
  const Descriptor in(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!in || ControlServer::is_in_use(config.control_socket)) return;
  const std::string what = "open the ledger in " + config.state_dir.string();
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(in.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK)
    throw std::runtime_error("cannot " + what + ": another program has it open");
  char first = 0;
  checked(::pread(in.get(), &first, 1, 0), what);
}

// A router that runs holds its device, and systemd holds that of one which has crashed and left its socket.
bool is_own_device(const DaemonConfig& config) {
  if (ControlServer::is_in_use(config.control_socket)) return true;
  const auto is_marked = [&](const Interface& one) { return one.device == config.tun && is_lent(one.subnet); };
  std::error_code error;
  return std::filesystem::is_socket(config.control_socket, error) && std::ranges::any_of(read_interfaces(), is_marked);
}

void require_device(const DaemonConfig& config) {
  ifreq request{};
  config.tun.copy(request.ifr_name, IFNAMSIZ - 1);
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::ioctl(socket.get(), SIOCGIFHWADDR, &request) == 0 && request.ifr_hwaddr.sa_family != ARPHRD_NONE)
    throw std::runtime_error("cannot make the device " + config.tun + ": one of another kind has its name");
  if (::geteuid() != 0) return;
  const Descriptor driver(checked(::open("/dev/net/tun", O_RDWR | O_CLOEXEC), "open /dev/net/tun"));
  if (::if_nametoindex(config.tun.c_str()) != 0 && !is_own_device(config)) {
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
    checked(::ioctl(driver.get(), TUNSETIFF, &request),
            "make the device " + config.tun + ", which is another program's");
  }
  const FirewallPolicy policy(config);
  Firewall::try_out(policy, Wires().look(policy, read_interfaces()));
}

}  // namespace

void require_files(const DaemonConfig& config) {
  require_folder("state_dir", config.state_dir);
  refuse_pipes_and_devices(config.state_dir, config.events);
  for (const std::string suffix : {"", "-wal", Journal::kSuffixes[0], Journal::kSuffixes[1]})
    require_writable("state_dir", config.state_dir / ("store.db" + suffix));
  require_writable("events", config.events);
  require_folder("evidence_dir", config.evidence_dir);
  if (Mark::is_in_memory(config.mark)) require_folder("mark", config.mark.parent_path());
  require_folder("control_socket", config.control_socket.parent_path());
  std::error_code error;
  if (std::filesystem::exists(config.control_socket, error) && !std::filesystem::is_socket(config.control_socket))
    throw std::runtime_error("cannot make the control socket " + config.control_socket.string() +
                             ": a file has its name");
}

void require_startable(const DaemonConfig& config) {
  if (is_foreign_address(config.listen.address)) return;
  require_files(config);
  require_ports(config);
  require_ledger(config);
  if (!config.tun.empty()) require_device(config);
}

}  // namespace tallymesh
