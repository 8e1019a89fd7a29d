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
                             NextHopLog& log, WorkerLock& worker)
    : loop_(loop),
      routes_(routes),
      own_(own),
      log_(log),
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
    is_in_doubt_ |= own_.take_loss();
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
    if (const auto news = last_resorts_.take_news()) own_.add_last_resorts(*news);
    is_reading_ = is_in_doubt_;
    std::this_thread::sleep_for(kGathering);
    if (unapplied_batches_ == 0) log_.set_has_other_tables(routes_.has_other_tables());
    pollfd waiting{mnl_socket_get_fd(notifications_.get()), POLLIN};
    ::poll(&waiting, 1, kNap.count());
  }
}

// The old routes serve meanwhile. What changes during the dumps waits as notifications, and is applied after them.
void RouteFollower::resync() {
  read_notifications([](const nlmsghdr&) {});
  is_in_doubt_ = false;
  ++resyncs_;
  add(Resync{});
  last_resorts_.forget();
  dump(RTM_GETNEXTHOP, AF_UNSPEC);
  Sweep::Gaps gaps = dump(RTM_GETROUTE, AF_INET6);
  // The kernel finds its place in the IPv6 table by counting, so after a deletion it may have skipped other routes.
  read_notifications([this](const nlmsghdr& message) {
    const bool is_ipv6 = *static_cast<const uint8_t*>(mnl_nlmsg_get_payload(&message)) == AF_INET6;
    const bool is_route = message.nlmsg_type == RTM_NEWROUTE || message.nlmsg_type == RTM_DELROUTE;
    if (is_ipv6 || !is_route) on_message(message);  // IPv4's dump is still to come
    is_in_doubt_ |= message.nlmsg_type == RTM_DELROUTE && is_ipv6;
  });
  if (!is_in_doubt_) gaps.clear();
  dump(RTM_GETROUTE, AF_INET);
  for (size_t shard = 0; shard < KernelRoutes::kShards; ++shard) {
    add(Sweep{shard, gaps});
    hand_over();
  }
}

// The kernel can lose its place only between two reads. Their size differs from one resync to the next.
Sweep::Gaps RouteFollower::dump(uint16_t request, uint8_t family) {
  const std::string what = "read the kernel's routes";
  const Socket socket = open_socket(0);
  nlmsghdr* ask = mnl_nlmsg_put_header(received_.data());
  ask->nlmsg_type = request;
  ask->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  const size_t header = request == RTM_GETROUTE ? sizeof(rtmsg) : sizeof(nhmsg);
  *static_cast<uint8_t*>(mnl_nlmsg_put_extra_header(ask, header)) = family;  // both begin with it
  checked(mnl_socket_sendto(socket.get(), ask, ask->nlmsg_len), what);
  const size_t read_size = (32 - resyncs_ % 16) << 10;
  Sweep::Gaps gaps;
  wire::Address place{};
  bool is_in_gap = false;
  const auto visit = [&](const nlmsghdr& message) {
    on_message(message);
    if (const auto next = place_in_ipv6_dump(message)) {
      if (std::exchange(is_in_gap, false)) gaps.emplace_back(place, *next);
      place = *next;
    }
  };
  for (int result = MNL_CB_OK; result != MNL_CB_STOP && !stop_.stop_requested();) {
    const int size = checked(mnl_socket_recvfrom(socket.get(), received_.data(), read_size), what);
    // Changes may never pause, and the notifications that this reading replaces are gone. Another reading follows.
    is_in_doubt_ |= overlook_interruption(received_.data(), size);
    result = visit_messages(Bytes(received_).first(size), visit);
    if (result == MNL_CB_ERROR && errno == EOPNOTSUPP) return {};  // nexthop objects came with Linux 5.3
    is_in_gap |= checked(result, what) != MNL_CB_STOP;
  }
  if (is_in_gap) gaps.emplace_back(place, last_address_in({}));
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
  if (const auto* route = std::get_if<RouteChange>(&*change)) is_in_doubt_ |= !last_resorts_.see(message, *route);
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
                          for (const KernelChange& change : batch) routes_.apply(change);
                          --unapplied_batches_;
                        }));
}

}  // namespace tallymesh
