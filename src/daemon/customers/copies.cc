#include "daemon/customers/copies.h"

#include <asio/post.hpp>

#include "daemon/store/mesh_folder.h"
#include "manage/copy_channel.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

constexpr Duration kLookForNews = 4s;
constexpr Duration kLongestBetweenRounds = 1min;
constexpr size_t kMostWaitingForANeighbor = 4;

static_assert(kLargestCopyPage < CopyChannel::kLargestMessage);

// The mesh is part of it, so that a key that is used in two takes back nothing from the other.
crypto::Secret secret_of_copies(const DaemonConfig& config) {
  return crypto::derive(config.router.key_seed, "copies", config.router.operator_key.first());
}

}  // namespace

Copies::Copies(asio::io_context& io, const DaemonConfig& config, Router& router, CustomerStore& book,
               std::function<Instant()> clock)
    : io_(io),
      router_(router),
      book_(book),
      clock_(std::move(clock)),
      owner_(mesh_folder(config), secret_of_copies(config), book.files(),
             {.send = std::bind_front(&Copies::send, this),
              .on_recovered =
                  [this](std::vector<pb::Harm> harm) {
                    book_.sync_soon();
                    if (!harm.empty()) asio::post(io_, [this, harm = std::move(harm)] { router_.adopt_harm(harm); });
                  }}),
      shelf_(mesh_folder(config)) {
  book_.on_files_thread([this] {
    owner_.load_progress();
    asio::post(io_, [this] { is_round_waiting_ = false; });  // once the router has the harm
  });
  await_round();
}

// A quiet router's news leaves within seconds, and a busy one's every 15 s.
void Copies::await_round() {
  timer_.expires_after(kLookForNews);
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    const Instant now = clock_();
    const bool is_due =
        book_.saves() != saves_at_last_round_ || !last_round_ || now - *last_round_ >= kLongestBetweenRounds;
    if (is_due && !is_round_waiting_ && rounds_.take(now)) begin_round();
    await_round();
  });
}

void Copies::begin_round() {
  last_round_ = clock_();
  saves_at_last_round_ = book_.saves();
  const auto certificate = wire::Certificate::read(router_.certificate()).value_or(wire::Certificate());
  CopyOwner::Round round{.harm = router_.harm_to_copy(), .liars = certificate.max_compromised};
  for (const auto& link : certificate.links) round.neighbors.push_back(link.neighbor);
  if (std::exchange(neighbors_, round.neighbors) != round.neighbors)
    asio::post(shelfs_thread_, [this, neighbors = neighbors_] { shelf_.keep_only(neighbors); });
  is_round_waiting_ = true;
  book_.on_files_thread([this, round = std::move(round)]() mutable {
    owner_.begin_round(clock_(), std::move(round));
    book_.sync_soon();
    is_round_waiting_ = false;
  });
}

void Copies::work_for(RouterId neighbor, bool is_as_holder, std::function<void()> work) {
  std::atomic<size_t>& waiting = waiting_[{neighbor, is_as_holder}];
  if (waiting >= kMostWaitingForANeighbor) return;
  ++waiting;
  auto counted = [&waiting, work = std::move(work)] {
    --waiting;
    work();
  };
  is_as_holder ? asio::post(shelfs_thread_, std::move(counted)) : book_.on_files_thread(std::move(counted));
}

void Copies::on_channel_opened(RouterId neighbor) {
  book_.on_files_thread([this, neighbor] { owner_.on_channel_opened(clock_(), neighbor); });
}

void Copies::on_message(RouterId neighbor, Bytes bytes) {
  pb::CopyMessage message;
  if (!wire::parse(message, bytes)) return;
  const bool is_request = message.has_request();
  work_for(neighbor, is_request, [this, neighbor, message = std::move(message)]() mutable {
    if (!message.has_request()) return owner_.on_answer(clock_(), neighbor, message);
    auto answer = shelf_.serve(clock_(), neighbor, message.request());
    if (!answer) return;
    pb::CopyMessage reply;
    reply.set_number(message.number());
    *reply.mutable_answer() = std::move(*answer);
    send(neighbor, reply);
  });
}

// If it is lost, the owner asks again.
void Copies::send(RouterId neighbor, const pb::CopyMessage& message) {
  asio::post(io_, [this, neighbor, bytes = message.SerializeAsString()]() mutable {
    router_.send_copy_message(neighbor, std::move(bytes));
  });
}

}  // namespace tallymesh
