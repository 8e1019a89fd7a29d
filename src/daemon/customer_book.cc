#include "daemon/customer_book.h"

#include <asio/post.hpp>
#include <future>

#include "operator/bad_input.h"
#include "operator/wall_clock.h"

namespace tallymesh {
namespace {

// Many customers are saved less often, so that neither the CPU nor the disk that it takes grows with their number.
constexpr Duration kShortestSpan = 2s;
constexpr Duration kSpanPerRow = 100ms;
constexpr Duration kLongestSpan = 1min;
constexpr Duration kLongestRead = 5s;
constexpr size_t kMostUnsaved = 64;    // each scrape adds one
constexpr size_t kMostDiskJobs = 16;   // behind a disk that does not answer
constexpr int kMostLossesTold = 1024;  // the smaller ones lose their places

pb::CustomerCounts sum_to_keep(std::vector<pb::CustomerCounts> parts) {
  if (parts.size() == 1) return std::move(parts[0]);
  CustomerSums sums;
  for (const pb::CustomerCounts& part : parts) sums.add(part);
  pb::CustomerCounts sum = sums.result();
  for (pb::Loss& loss : *sum.mutable_losses()) {
    loss.clear_first_at();
    loss.clear_last_at();
  }
  return sum;
}

void merge_small_losses(pb::CustomerCounts& counts) {
  pb::CustomerCounts small;
  small.set_from(counts.from());
  small.set_until(counts.until());
  for (auto& losses = *counts.mutable_losses(); losses.size() > kMostLossesTold; losses.RemoveLast()) {
    pb::Loss& loss = *small.add_losses() = *losses.rbegin();
    loss.clear_place();
    loss.clear_traced_to();
  }
  CustomerSums sums;
  sums.add(small);
  counts.mutable_losses()->MergeFrom(sums.result().losses());
}

}  // namespace

CustomerBook::CustomerBook(asio::io_context& io, const std::filesystem::path& state_dir, Take take)
    : io_(io), take_(std::move(take)), taken_at_(unix_time()), files_(state_dir) {
  save_after(kShortestSpan);
}

void CustomerBook::collect() {
  pb::CustomerCounts counts = take_();
  counts.set_from(std::exchange(taken_at_, unix_time()));
  counts.set_until(taken_at_);
  totals_.add(counts);
  counts.clear_round_trips();
  if (!counts.sent().empty() || !counts.losses().empty() || counts.unread() > 0 || counts.undelivered() > 0)
    unsaved_.push_back(std::move(counts));
}

const CustomerTotals& CustomerBook::totals() {
  unsaved_.size() < kMostUnsaved ? collect() : void(save());
  return totals_;
}

Duration CustomerBook::save() {
  collect();
  if (unsaved_.empty()) return kShortestSpan;
  pb::CustomerCounts counts = sum_to_keep(std::exchange(unsaved_, {}));
  const Duration next =
      std::clamp((counts.sent_size() + counts.losses_size()) * kSpanPerRow, kShortestSpan, kLongestSpan);
  if (backlog_ >= kMostDiskJobs) return gap_until_ = counts.until(), next;
  ++backlog_;
  asio::post(disk(), [this, counts = std::move(counts)] {
    if (!files_.append(counts)) gap_until_ = counts.until();
    --backlog_;
  });
  return next;
}

void CustomerBook::save_after(Duration time) {
  timer_.expires_after(time);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) save_after(save());
  });
}

// The reply goes back to the loop's thread, which alone may use or destroy it.
void CustomerBook::answer(const Json& request, const ControlServer::Reply& reply) {
  read(request, [this, reply = reply](Json json) mutable {
    asio::post(io_, [reply = std::move(reply), json = std::move(json)] { reply(json); });
  });
}

std::function<Json()> CustomerBook::answer(const Json& request) {
  const auto promise = std::make_shared<std::promise<Json>>();
  const std::shared_future<Json> answer = promise->get_future();
  read(request, [promise](Json json) { promise->set_value(std::move(json)); });
  return [answer] {
    return answer.wait_for(kLongestRead) == std::future_status::ready ? answer.get()
                                                                      : Json{{"error", "its disk does not answer"}};
  };
}

void CustomerBook::read(const Json& request, std::function<void(Json)> on_read) {
  const std::string customer = request.at("name");
  const double since = request.value("since", 0.0);
  const double until = request.value("until", HUGE_VAL);
  if (customer.empty()) throw BadInput("name the customer");
  if (backlog_ >= kMostDiskJobs / 2) throw BadInput("its disk is busy with earlier questions, or does not answer");
  save();
  ++backlog_;
  asio::post(disk(), [this, customer, since, until, on_read = std::move(on_read)] {
    CustomerFiles::Answer found = files_.read(customer, since, until);
    merge_small_losses(found.sum);
    Json json = to_json(found.sum);
    json["kept_from"] = found.kept_from;
    json["has_gaps"] = found.damaged_files > 0 || gap_until_ > since;
    --backlog_;
    on_read(std::move(json));
  });
}

void CustomerBook::finish() {
  save();
  if (disk_) disk_->join();
}

}  // namespace tallymesh
