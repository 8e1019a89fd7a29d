#include "daemon/customers/customer_store.h"

#include <asio/post.hpp>

#include "base/limits.h"
#include "daemon/store/mesh_folder.h"
#include "operator/bad_input.h"

namespace tallymesh {
namespace {

// Many customers are saved less often, so that neither the CPU nor the disk that it takes grows with their number.
constexpr Duration kShortestSpan = 2s;
constexpr Duration kSpanPerRow = 100ms;
constexpr Duration kLongestSpan = 1min;
constexpr Duration kLongestIdleSpan = 10min;  // after a crash, so much may pass for a gap
constexpr size_t kMostUnsaved = 64;           // each scrape adds one
constexpr size_t kMostWritesWaiting = 16;     // behind a disk that does not answer
constexpr int kMostLossesTold = 1024;         // the smaller ones lose their places
constexpr size_t kMostGapsTold = 16;
constexpr size_t kMostComplaintsWaiting = 256;
constexpr Duration kLongestWaitForTheDisk = 5s;  // of a question, and so of the write behind it

double seconds_between(auto from, auto until) { return std::chrono::duration<double>(until - from).count(); }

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

struct CountsQuestion {
  std::string customer;
  bool is_configured = false;
  double since = 0;
  double until = 0;
  double started = 0;  // this process
  std::set<std::string> nested;
  pb::CustomerCounts unsaved;
};

Json answer_from(CustomerFiles& files, const CountsQuestion& question) {
  auto [sum, kept_from, gaps, named_from] =
      files.read(question.customer, question.since, question.until, {question.unsaved});
  if (question.started + limits::kDelta < kept_from && question.since < kept_from && question.started < question.until)
    gaps.emplace(gaps.begin(), std::max(question.started, question.since), std::min(kept_from, question.until));
  if (gaps.size() > kMostGapsTold) {
    gaps[kMostGapsTold - 1].second = std::ranges::max(gaps, {}, &CustomerFiles::Gap::second).second;
    gaps.resize(kMostGapsTold);
  }
  const bool is_ours = question.is_configured || !sum.sent().empty() || !sum.losses().empty();
  const bool will_be_lost = question.until > question.unsaved.from() && !files.has_room();
  merge_small_losses(sum);
  Json json = to_json(sum);
  json["has_customer"] = is_ours;
  json["nested"] = question.nested;
  json["since"] = question.since;  // by the clock that dates the rest
  json["kept_from"] = std::max(kept_from, named_from);
  json["is_named_later"] = named_from > kept_from;
  json["has_gaps"] = !gaps.empty() || will_be_lost;
  json["gaps"] = gaps;
  return json;
}

}  // namespace

CustomerStore::CustomerStore(asio::io_context& io, const DaemonConfig& config, Source source)
    : io_(io),
      source_(std::move(source)),
      files_(mesh_folder(config), CustomerFiles::kMostBytes, config.router.customers, owner_digest(config)),
      customers_(config.router.customers),
      nested_(nested_among(customers_)) {
  totals_.expect(kOtherCustomer);
  for (const Customer& customer : customers_) totals_.expect(customer.name);
}

void CustomerStore::start() {
  started_ = saved_at_ = idle_until_ = Steady::now();
  save_after(kShortestSpan);
}

// No record has counts from both sides of the change.
void CustomerStore::configure(const std::vector<Customer>& customers) {
  for (const Customer& customer : customers) totals_.expect(customer.name);
  if (std::exchange(customers_, customers) == customers) return;
  nested_ = nested_among(customers);
  save(/*even_if_idle=*/true);
  asio::post(disk(), [this, customers] { files_.configure(customers); });
}

void CustomerStore::collect() {
  pb::CustomerCounts counts = source_.take();
  totals_.add(counts);
  counts.clear_round_trips();
  if (!counts.sent().empty() || !counts.losses().empty() || counts.unread() > 0 || counts.undelivered() > 0 ||
      !counts.at_egresses().empty())
    unsaved_.push_back(std::move(counts));
  if (unsaved_.size() >= kMostUnsaved) unsaved_ = {sum_to_keep(std::exchange(unsaved_, {}))};
}

const CustomerTotals& CustomerStore::totals() {
  collect();
  return totals_;
}

// Backwards from now, so that a step of the clock since the last save, as just after a boot, moves all of them.
void CustomerStore::date(pb::CustomerCounts& counts) const {
  const double now = seconds(source_.time().time_since_epoch());
  const double elapsed = seconds_between(saved_at_, Steady::now());
  const bool was_only_slewed = saved_until_ && std::abs(now - elapsed - *saved_until_) < limits::kDelta;
  const double began = was_only_slewed ? *saved_until_ : now - elapsed;
  counts.set_until(std::max(now, began));
  counts.set_from(std::min(began + seconds_between(saved_at_, idle_until_), counts.until()));
  counts.set_idle_s(counts.from() - began);
}

// What is not written, for whatever reason, is a gap to every reader.
Duration CustomerStore::save(bool even_if_idle) {
  collect();
  if (unsaved_.empty() && !even_if_idle && (!is_in_use_ || Steady::now() - saved_at_ < kLongestIdleSpan)) {
    idle_until_ = Steady::now();
    return kShortestSpan;
  }
  pb::CustomerCounts counts = sum_to_keep(std::exchange(unsaved_, {}));
  date(counts);
  saved_until_ = counts.until();
  saved_at_ = idle_until_ = Steady::now();
  const Duration next =
      std::clamp((counts.sent_size() + counts.losses_size()) * kSpanPerRow, kShortestSpan, kLongestSpan);
  if (writes_ >= kMostWritesWaiting) return next;
  ++writes_;
  ++saves_;
  asio::post(disk(), [this, counts = std::move(counts)] { write(counts); });
  return next;
}

void CustomerStore::write(const pb::CustomerCounts& counts) {
  files_.append(counts);
  --writes_;
  sync_soon();
}

asio::thread_pool& CustomerStore::disk() {
  is_in_use_ = true;
  return disk_ ? *disk_ : disk_.emplace(1);
}

void CustomerStore::on_files_thread(std::function<void()> work) {
  asio::post(disk_ ? *disk_ : disk_.emplace(1), std::move(work));
}

void CustomerStore::sync_soon() {
  if (is_sync_due_.exchange(true)) return;
  asio::post(syncer_ ? *syncer_ : syncer_.emplace(1), [this] {
    is_sync_due_ = false;
    files_.sync();
  });
}

void CustomerStore::save_after(Duration time) {
  timer_.expires_after(time);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) save_after(save());
  });
}

// The reply goes back to the loop's thread, which alone may use or destroy it.
void CustomerStore::answer(const Json& request, const ControlServer::Reply& reply) {
  read(request, [this, reply = reply](Json json) mutable {
    asio::post(io_, [reply = std::move(reply), json = std::move(json)] { reply(json); });
  });
}

void CustomerStore::read(const Json& request, std::function<void(Json)> on_read) {
  CountsQuestion question{.customer = request.at("name")};
  if (question.customer.empty()) throw BadInput("name the customer");
  static constexpr const char* kBusy = "its disk is busy with earlier questions, or does not answer";
  if (questions_ >= kMostComplaintsWaiting || writes_ >= kMostWritesWaiting / 2) throw BadInput(kBusy);
  question.is_configured = source_.has_customer(question.customer);
  if (nested_.contains(question.customer)) question.nested = nested_.at(question.customer);

  collect();
  CustomerSums sums;
  for (const pb::CustomerCounts& part : unsaved_) sums.add(part, question.customer);
  pb::CustomerCounts open = sums.result();
  date(open);
  const double now = open.until();
  question.started = now - seconds_between(started_, Steady::now());
  question.unsaved = std::move(open);

  // The asker means so long ago, whichever of the two clocks is wrong.
  const double ahead = now - request.value("now", now);
  const double shift = std::abs(ahead) < seconds(kShortestSpan) ? 0 : ahead;
  question.since = request.value("since", 0.0) + shift;
  question.until = std::min(request.value("until", HUGE_VAL) + shift, std::nextafter(now, HUGE_VAL));
  ++questions_;
  asio::post(disk(), [this, asked = Steady::now(), question = std::move(question), on_read = std::move(on_read)] {
    Json json = Steady::now() - asked < kLongestWaitForTheDisk ? answer_from(files_, question) : Json{{"error", kBusy}};
    --questions_;
    on_read(std::move(json));
  });
}

void CustomerStore::stop() {
  if (disk_) disk_->stop(), disk_->join();
}

void CustomerStore::finish() {
  save(/*even_if_idle=*/true);
  if (disk_) disk_->join();
  if (syncer_) syncer_->join();
}

}  // namespace tallymesh
