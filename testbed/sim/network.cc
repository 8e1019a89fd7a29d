#include "sim/network.h"

#include <algorithm>

namespace tallymesh::sim {
namespace {

constexpr size_t kKeptByLane = 512;
constexpr size_t kKeptBySocket = 8192;

// A mesh has too many trays for each to keep the memory of its largest burst.
void empty(Buffer& tray, size_t most_kept) {
  if (tray.capacity() > most_kept) tray = Buffer();
  tray.clear();
}

}  // namespace

Network::Network(const scenario::Plan& plan, Duration tick)
    : tick_(tick), lanes_(plan.topology().size()), sockets_(plan.topology().size()) {
  for (const RouterId from : plan.topology().ids()) {
    neighbors_.push_back(plan.topology().neighbors(from));
    std::ranges::sort(neighbors_.back());
    std::vector<Lane>& lanes = lanes_[number(from)];
    for (const RouterId to : neighbors_.back()) {
      const scenario::Link& link = plan.topology().links()[plan.topology().link_between(from, to).value()];
      lanes.push_back({to});
      for (size_t circuit = 0; circuit < link.wires(); ++circuit)
        lanes.back().wires.emplace_back(plan, from, to, circuit);
    }
    for (Lane& lane : lanes) sockets_[number(lane.to)].incoming.push_back(&lane);
  }
}

Network::Lane* Network::find(RouterId from, RouterId to) {
  const std::vector<RouterId>& neighbors = neighbors_[number(from)];
  const auto found = std::ranges::lower_bound(neighbors, to);
  return found != neighbors.end() && *found == to ? &lanes_[number(from)][found - neighbors.begin()] : nullptr;
}

void Network::send(RouterId from, RouterId to, Duration now, Duration leaves, Bytes datagram, size_t circuit) {
  Lane* lane = find(from, to);
  if (!lane || datagram.empty()) return;
  Tray& tray = lane->trays[tick_of(now) % 2];
  tray.reserve(std::max(kKeptByLane, sizeof(Label) + datagram.size()));
  for (const scenario::Arrival& arrival : lane->wires.at(circuit).carry(leaves, datagram.size())) {
    put(tray, Label{static_cast<uint32_t>(datagram.size()), tick_of(leaves + arrival.delay)});
    append(tray, datagram);
    arrival.damage(std::span(tray).last(datagram.size()));
  }
}

void Network::collect(RouterId router, Duration now) {
  Socket& socket = sockets_[number(router)];
  const uint32_t tick = tick_of(now);
  for (Lane* lane : socket.incoming) {
    Tray& tray = lane->trays[(tick + 1) % 2];
    if (tray.empty()) continue;
    for (Bytes rest = tray; !rest.empty();) {
      const auto label = load<Label>(rest.data());
      append(tray_for(socket, std::max(label.tick, tick)), rest.first(sizeof label + label.size));
      rest = rest.subspan(sizeof label + label.size);
    }
    empty(tray, kKeptByLane);
  }
  overflow(socket, tick);
}

Bytes Network::receive(RouterId router, Duration now) {
  Socket& socket = sockets_[number(router)];
  while (socket.first_tick <= tick_of(now)) {
    Tray& tray = tray_for(socket, socket.first_tick);
    if (socket.read < tray.size()) {
      const Bytes datagram = Bytes(tray).subspan(socket.read + sizeof(Label), load<Label>(&tray[socket.read]).size);
      socket.read += sizeof(Label) + datagram.size();
      return datagram;
    }
    socket.unread -= std::exchange(socket.read, 0);
    empty(tray, kKeptBySocket);
    socket.spare.push_back(std::move(tray));
    socket.by_tick.pop_front();
    ++socket.first_tick;
  }
  return {};
}

void Network::inject(RouterId router, Duration now, Bytes datagram) {
  if (datagram.empty()) return;
  Tray& tray = tray_for(sockets_[number(router)], tick_of(now));
  put(tray, Label{static_cast<uint32_t>(datagram.size())});
  append(tray, datagram);
}

Network::Tray& Network::tray_for(Socket& socket, uint32_t tick) {
  while (socket.by_tick.size() <= tick - socket.first_tick) {
    socket.by_tick.emplace_back();
    if (socket.spare.empty()) continue;
    socket.by_tick.back() = std::move(socket.spare.back());
    socket.spare.pop_back();
  }
  return socket.by_tick[tick - socket.first_tick];
}

// This tick's arrivals are lost if those of earlier ticks still fill the socket.
void Network::overflow(Socket& socket, uint32_t tick) {
  Tray& tray = tray_for(socket, tick);
  if (socket.unread - socket.read > kSocketBytes) socket.overflowed += std::exchange(tray, {}).size();
  socket.unread += tray.size();
}

}  // namespace tallymesh::sim
