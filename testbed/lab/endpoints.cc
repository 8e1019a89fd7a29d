#include "lab/endpoints.h"

namespace tallymesh::lab {
namespace {

constexpr Duration kSendPeriod = 1ms;

// A silence is a gap if it is this long, and so many packets long that chance does not explain it.
constexpr double kShortestGapSeconds = 0.05;
constexpr double kShortestGapPackets = 20;

}  // namespace

Endpoints::Endpoints(const Setup& setup, const Folders& folders, HostIndex host, LabClock clock, double started_at)
    : setup_(setup),
      clock_(clock),
      started_at_(started_at),
      port_(setup.stream_port(host)),
      counts_(folders.counts()),
      gaps_(folders.gaps()) {
  const std::vector<scenario::Stream>& streams = setup.scenario().traffic.streams;
  const Duration joined = from_seconds(clock.now() - started_at);
  for (size_t i = 0; i < streams.size(); ++i) {
    if (setup.host_of(streams[i].from) == host) {
      scenario::StreamSender& sender = senders_.try_emplace(i, setup.plan(), i).first->second;
      while (joined > Duration::zero() && !sender.next(joined).empty()) continue;  // fell due while the host was dead
      columns_.push_back({i, "sent", &sender.sent(), sender.sent()});
    }
    if (setup.host_of(streams[i].to) == host) {
      const auto& checker = receivers_.emplace(i, Receiver{{setup.plan(), i}}).first->second.checker;
      columns_.push_back({i, "delivered", &checker.delivered()});
      columns_.push_back({i, "damaged", &checker.damaged()});
      columns_.push_back({i, "reordered", &checker.reordered()});
      columns_.push_back({i, "doubled", &checker.doubled()});
    }
  }
  if (!columns_.empty()) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Endpoints::surge(scenario::CustomerId customer, double factor) {
  const std::scoped_lock lock(mutex_);
  for (auto& [stream, sender] : senders_) sender.surge(customer, factor);
}

void Endpoints::stop_sending() {
  const std::scoped_lock lock(mutex_);
  is_sending_ = false;
}

void Endpoints::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    wait_for_input({port_.descriptor()}, kSendPeriod);
    const std::scoped_lock lock(mutex_);
    receive();
    if (is_sending_) send();
  }
}

void Endpoints::send() {
  const Duration now = from_seconds(clock_.now() - started_at_);
  if (now < Duration::zero()) return;
  for (auto& [stream, sender] : senders_) {
    const Endpoint ingress = setup_.customer_port(setup_.scenario().traffic.streams[stream].from);
    for (Bytes packet; !(packet = sender.next(now)).empty();) port_.send(ingress, packet);
  }
}

void Endpoints::receive() {
  for (Bytes packet; !(packet = port_.receive()).empty();) {
    const auto receiver = receivers_.find(scenario::stream_of(packet).value_or(SIZE_MAX));
    if (receiver == receivers_.end()) continue;
    receiver->second.checker.receive(packet);
    note_arrival(receiver->first, receiver->second);
  }
}

void Endpoints::note_arrival(size_t index, Receiver& receiver) {
  const scenario::Stream& stream = setup_.scenario().traffic.streams[index];
  const double now = clock_.now();
  const double last = std::exchange(receiver.last_arrival, now).value_or(now);
  if (now - last < std::max(kShortestGapSeconds, kShortestGapPackets / stream.pps)) return;
  gaps_.write_row({{"t", last}, {"until", now}, {"stream", stream.name}});
}

Endpoints::Sum Endpoints::record() {
  Sum sum;
  std::string lines;
  std::unique_lock lock(mutex_);
  for (Column& column : columns_) {
    const uint64_t added = record(column, lines);
    if (column.name == std::string_view("sent")) sum.sent += added;
    if (column.name == std::string_view("delivered")) sum.delivered += added;
  }
  lock.unlock();
  counts_.write(lines);
  return sum;
}

uint64_t Endpoints::record(Column& column, std::string& lines) const {
  uint64_t sum = 0;
  column.recorded.resize(column.counted->size());
  for (size_t second = 0; second < column.recorded.size(); ++second) {
    const uint64_t counted = (*column.counted)[second];
    const uint64_t added = counted - std::exchange(column.recorded[second], counted);
    if (added == 0) continue;
    const std::string& stream = setup_.scenario().traffic.streams[column.stream].name;
    lines += json_line({{"stream", stream}, {"second", second}, {column.name, added}});
    sum += added;
  }
  return sum;
}

}  // namespace tallymesh::lab
