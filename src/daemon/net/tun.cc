#include "daemon/net/tun.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <fstream>

#include "daemon/firewall/firewall.h"
#include "daemon/kernel/interfaces.h"
#include "daemon/log.h"
#include "daemon/loop/loop_timer.h"
#include "daemon/systemd.h"

namespace tallymesh {
namespace {

ifreq request_for(const std::string& device) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

// An ioctl for the network stack.
void configure(unsigned long command, ifreq& request, const std::string& what) {
  const Descriptor socket(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), what));
  checked(::ioctl(socket.get(), command, &request), what);
}

Descriptor open_device(const std::string& name) {
  ifreq request{};
  auto kept = take_stored_descriptor();
  if (kept && ::ioctl(kept->get(), TUNGETIFF, &request) == 0 && request.ifr_name == name) return std::move(*kept);
  Descriptor device(checked(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun"));
  request = request_for(name);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  checked(::ioctl(device.get(), TUNSETIFF, &request), "make the device " + name + " (this needs CAP_NET_ADMIN)");
  return device;
}

void bring_up(const std::string& device, size_t mtu) {
  const std::string what = "set up " + device;
  ifreq request = request_for(device);
  request.ifr_mtu = static_cast<int>(mtu);
  configure(SIOCSIFMTU, request, what);
  request.ifr_qlen = Tun::kQueuePackets;
  try {
    configure(SIOCSIFTXQLEN, request, "lengthen the queue of " + device);
  } catch (const std::system_error& error) {  // as in an unprivileged container
    write_log(LogLevel::warn, {{"event", "short_queue"}, {"detail", error.what()}});
  }
  configure(SIOCGIFFLAGS, request, what);
  request.ifr_flags |= IFF_UP;
  configure(SIOCSIFFLAGS, request, what);
}

// Not getifaddrs(), which waits for a lock that a routing daemon, or a change in any namespace, can hold for a second.
uint64_t queue_overflows(unsigned index) {
  const std::string device = device_name(index);
  constexpr int kTransmitDropsColumn = 12;
  std::ifstream devices("/proc/self/net/dev");
  for (std::string word; devices >> word && word != device + ":";) {
  }
  uint64_t count = 0;
  for (int column = 0; column < kTransmitDropsColumn; ++column) devices >> count;
  return count;
}

}  // namespace

Tun::Tun(std::string name, size_t mtu, bool offloads)
    : name_(std::move(name)),
      device_(open_device(name_)),
      index_(::if_nametoindex(name_.c_str())),
      earlier_overflows_(queue_overflows(index_)),
      offloads_(offloads),
      coalescer_(std::bind_front(&Tun::write_now, this)) {
  offloads_ &= ::ioctl(device_.get(), TUNSETOFFLOAD, offloads ? TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 : 0) == 0;
  bring_up(name_, mtu);
}

std::span<uint8_t> Tun::read(std::span<uint8_t> room) {
  const ssize_t size = ::read(device_.get(), room.data(), room.size());
  if (size < 0 && errno == EBADFD) throw std::runtime_error("the device " + name_ + " was deleted; start tallyd again");
  if (size <= 0) return {};
  ++reads_;
  return room.first(std::min<size_t>(size, room.size()));
}

void Tun::write(Bytes packet, bool has_anothers_source) {
  if (has_anothers_source != has_anothers_source_) flush();
  has_anothers_source_ = has_anothers_source;
  coalescer_.add(packet);
  if (!offloads_) flush();
}

void Tun::write_now(Bytes bytes) {
  const Instant began = read_clock();
  const auto put = [this](Bytes one) { return ::write(device_.get(), one.data(), one.size()) >= 0; };
  if (has_anothers_source_) {
    warning_.assign(bytes.begin(), bytes.end());
    Firewall::make_warning(std::span(warning_).subspan(sizeof(OffloadHeader)));
  }
  write_errors_ += (has_anothers_source_ && !put(warning_)) || !put(bytes);
  if (on_written_) on_written_(began, read_clock());
}

uint64_t Tun::overflows() const { return std::max(queue_overflows(index_), earlier_overflows_) - earlier_overflows_; }

void Tun::count_drops(KernelDrops& drops) const {
  drops["tun_overflow"] = queue_overflows(index_);
  drops["tun_write_error"] = write_errors_;
}

}  // namespace tallymesh
