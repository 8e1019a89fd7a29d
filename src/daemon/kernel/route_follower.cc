#include "daemon/kernel/route_follower.h"

#include <libmnl/libmnl.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <poll.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>

#include "daemon/kernel/netlink.h"
#include "daemon/log.h"
#include "daemon/loop/loop_timer.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

constexpr size_t kBatchChanges = 512;              // a fraction of a millisecond on the loop
constexpr size_t kLargestRead = 64 << 10;          // the kernel fills at most half of this
constexpr int kNotificationBytes = 32 << 20;       // some 60,000 of them, and used only while they wait
constexpr auto kGathering = 5ms;                   // else each change would wake two threads, and slow whoever makes it
constexpr auto kResyncSpacing = 1s;                // from the end of one to the next
constexpr std::chrono::milliseconds kNap = 100ms;  // between looks at whether to stop

auto open_socket(int flags) {
  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC | flags),
                                                           mnl_socket_close);
  checked(socket ? mnl_socket_bind(socket.get(), 0, MNL_SOCKET_AUTOPID) : -1, "open a netlink socket");
  return socket;
}

bool may_lead_into_mesh(const KernelChange& change) {
  const auto* route = std::get_if<RouteChange>(&change);
  const auto has_gateway = [](const RouteChange::Hop& hop) { return hop.gateway.has_value(); };
  return route && (route->object != 0 || std::ranges::any_of(route->hops, has_gateway));
}

}  // namespace

RouteFollower::RouteFollower(asio::io_context& loop, KernelRoutes& routes, unsigned device, OwnRoutes& own,
                             NextHopLog& log, Uplinks& uplinks, WorkerLock& worker)
    : loop_(loop),
      routes_(routes),
      own_(own),
      log_(log),
      uplinks_(uplinks),
      worker_(worker),
      device_(device),
      notifications_(open_socket(SOCK_NONBLOCK)),
      received_(kLargestRead) {
  ::setsockopt(mnl_socket_get_fd(notifications_.get()), SOL_SOCKET, SO_RCVBUFFORCE, &kNotificationBytes, sizeof(int));
  // A kernel that lacks one of these has nothing to say in it.
  for (int group : {RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE, RTNLGRP_NEXTHOP, RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR}) {
    mnl_socket_setsockopt(notifications_.get(), NETLINK_ADD_MEMBERSHIP, &group, sizeof group);
  }
  thread_ = std::jthread([this](std::stop_token stop) {
    stop_ = std::move(stop);
    follow();
  });
}

// In the order in which a change passes them.
bool RouteFollower::is_behind() const {
  pollfd waiting{mnl_socket_get_fd(notifications_.get()), POLLIN};
  return ::poll(&waiting, 1, 0) != 0 || is_reading_ || unapplied_batches_ > 0;
}

void RouteFollower::follow() {
  for (Instant next_resync{}; !stop_.stop_requested();) {
    is_reading_ = true;
    is_in_doubt_ |= routes_.take_doubt();
    is_in_doubt_ |= own_.take_loss() || uplinks_.wants_reading();
    // Its life may have been renewed without a word, so the kernel is asked. That also tells of the next to expire.
    if (read_clock() - kNap >= next_expiry_) std::tie(is_in_doubt_, next_expiry_) = std::pair(true, Instant::max());
    if (is_in_doubt_ && read_clock() >= next_resync) {
      try {
        resync();
      } catch (const std::system_error& error) {
        write_log(LogLevel::warn, {{"event", "resync_failed"}, {"detail", error.what()}});
        is_in_doubt_ = true;
      }
      next_resync = read_clock() + kResyncSpacing;
    }
    read_notifications([this](const nlmsghdr& message) { on_message(message); });
    hand_over();
    is_reading_ = is_in_doubt_;
    std::this_thread::sleep_for(kGathering);
    if (unapplied_batches_ == 0) log_.set_has_other_tables(routes_.has_other_tables());
    pollfd waiting{mnl_socket_get_fd(notifications_.get()), POLLIN};
    ::poll(&waiting, 1, kNap.count());
  }
}

// The old routes serve meanwhile. What changes during the dumps waits as notifications, and is applied after them.
void RouteFollower::resync() {
  read_notifications([this](const nlmsghdr& message) { on_message(message); });  // a dump may skip what they add
  is_in_doubt_ = false;
  ++resyncs_;
  add(Resync{});
  uplinks_.begin_reading();
  const Socket socket = open_socket(0);  // one for all, as the first read of a new one always has the same size
  dump(*socket, RTM_GETNEXTHOP, AF_UNSPEC);
  const bool has_all_objects = !is_in_doubt_;
  const auto gaps = std::make_shared<DumpGaps>(read_routes(*socket, AF_INET6));
  gaps->add(read_routes(*socket, AF_INET));
  if (stop_.stop_requested()) return;
  add(Listed{gaps, has_all_objects});
  uplinks_.end_reading();
  own_.on_all_read();
  for (size_t shard = 0; shard < KernelRoutes::kShards; ++shard) {
    add(Sweep{shard});
    hand_over();
  }
}

// Returns where it may have missed some. Another reading then follows.
DumpGaps RouteFollower::read_routes(mnl_socket& socket, uint8_t family) {
  const bool was_in_doubt = std::exchange(is_in_doubt_, false);
  const DumpGaps gaps = dump(socket, RTM_GETROUTE, family);
  read_notifications([&](const nlmsghdr& message) {
    const auto route = prefix_and_metric_in(message);
    const bool is_of_other_family = route && wire::is_ipv4(route->prefix.address) != (family == AF_INET);
    if (is_of_other_family && family == AF_INET6) return;  // IPv4's dump is still to come
    on_message(message);
    if (route && !is_of_other_family && message.nlmsg_type == RTM_DELROUTE)
      is_in_doubt_ |= gaps.may_open_by(route->prefix);
    if (message.nlmsg_type == RTM_DELNEXTHOP) is_in_doubt_ |= family == AF_INET6;  // its routes may go in silence
  });
  return std::exchange(is_in_doubt_, is_in_doubt_ || was_in_doubt) ? gaps : DumpGaps();
}

// The kernel can lose its place only between two reads. Their size differs from one resync to the next.
DumpGaps RouteFollower::dump(mnl_socket& socket, uint16_t request, uint8_t family) {
  DumpGaps gaps;
  if (stop_.stop_requested()) return gaps;
  const std::string what = "read the kernel's routes";
  nlmsghdr* ask = mnl_nlmsg_put_header(received_.data());
  ask->nlmsg_type = request;
  ask->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  const size_t header = request == RTM_GETROUTE ? sizeof(rtmsg) : sizeof(nhmsg);
  *static_cast<uint8_t*>(mnl_nlmsg_put_extra_header(ask, header)) = family;  // both begin with it
  checked(mnl_socket_sendto(&socket, ask, ask->nlmsg_len), what);
  const size_t read_size = (32 - resyncs_ % 16) << 10;
  std::optional<uint32_t> table;
  wire::Prefix last;
  bool is_in_gap = false;
  const auto visit = [&](const nlmsghdr& message) {
    on_message(message);
    const auto next = prefix_and_metric_in(message);
    if (!next) return;
    const auto next_table = table_in(message);
    if (std::exchange(is_in_gap, false) && table)
      gaps.add_between(*table, last, next_table == table ? std::optional(next->prefix) : std::nullopt);
    std::tie(table, last) = std::pair(next_table, next->prefix);
  };
  for (int result = MNL_CB_OK; result != MNL_CB_STOP && !stop_.stop_requested();) {
    const int size = checked(mnl_socket_recvfrom(&socket, received_.data(), read_size), what);
    // Changes may never pause, and the notifications that this reading replaces are gone. Another reading follows.
    is_in_doubt_ |= overlook_interruption(received_.data(), size);
    result = visit_messages(Bytes(received_).first(size), visit);
    if (result == MNL_CB_ERROR && errno == EOPNOTSUPP) return gaps;  // nexthop objects came with Linux 5.3
    is_in_gap |= checked(result, what) != MNL_CB_STOP;
  }
  if (is_in_gap && table) gaps.add_between(*table, last, std::nullopt);
  return gaps;
}

void RouteFollower::read_notifications(const Visit& visit) {
  const auto note_and_visit = [&](const nlmsghdr& message) {
    const auto is_up = says_device_is_up(message, device_);
    if (is_up && !std::exchange(is_device_up_, *is_up) && *is_up) own_.on_device_back();
    const auto gone = message.nlmsg_type == RTM_DELROUTE ? plain_route_in(message, device_) : std::nullopt;
    if (is_about_device_or_addresses(message, device_) || (gone && OwnRoutes::is_own(gone->metric))) own_.on_news();
    visit(message);
  };
  while (!stop_.stop_requested()) {
    const ssize_t size = mnl_socket_recvfrom(notifications_.get(), received_.data(), received_.size());
    if (size < 0 && errno == EAGAIN) return;
    if (size < 0) is_in_doubt_ = true;  // the socket overflowed
    if (size > 0) visit_messages(Bytes(received_).first(size), note_and_visit);
  }
}

void RouteFollower::on_message(const nlmsghdr& message) {
  is_in_doubt_ |= hidden_deletions_.may_follow(message);
  auto change = read_change(message, device_);
  if (!change) return;
  if (is_of_frr(message)) own_.on_frr_seen();
  if (auto* route = std::get_if<RouteChange>(&*change)) {
    route->is_last_resort = LastResorts::is_one(message, *route);
    uplinks_.see(message, *route);
    if (may_lead_into_mesh(*change) && !OwnRoutes::is_own(route->metric) && takes_address_of(device_, message))
      own_.on_route_without_source();
  }
  if (const auto life = life_left(message); life && may_lead_into_mesh(*change)) {
    if (*life < 0s) return;
    next_expiry_ = std::min(next_expiry_, read_clock() + *life);
  }
  // Before the loop hears of the route, and so begins to ask.
  if (may_lead_into_mesh(*change) && std::get<RouteChange>(*change).table != RouteChange::kMainTable)
    log_.expect_other_table();
  add(std::move(*change));
}

void RouteFollower::add(KernelChange change) {
  batch_.push_back(std::move(change));
  if (batch_.size() == kBatchChanges) hand_over();
}

// Only one batch waits for the loop at a time, so packets have their turn between any two.
void RouteFollower::hand_over() {
  if (batch_.empty()) return;
  while (!stop_.stop_requested() && applied_.valid() && applied_.wait_for(kNap) != std::future_status::ready) {
  }
  ++unapplied_batches_;
  applied_ = asio::post(loop_, std::packaged_task<void()>([this, batch = std::exchange(batch_, {})] {
                          const std::scoped_lock held(worker_);
                          if (own_.last_resorts().apply(batch)) own_.on_news();
                          --unapplied_batches_;
                        }));
}

}  // namespace tallymesh
