#include "daemon/customers/copy_owner.h"

#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "daemon/customers/copy_shelf.h"
#include "daemon/store/state_files.h"
#include "operator/files.h"
#include "operator/key_files.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

constexpr size_t kFewestHolders = 2;        // one may lose its disk too
constexpr Duration kHoldersPatience = 50s;  // then it is asked again, and the next neighbour is used too
constexpr Duration kTimeToSettle = 50s;     // for harm that has come back to be in a round's
constexpr Duration kRecoveryEnds = 10min;
constexpr size_t kBytesBetweenRetellings = 1 << 20;  // a holder drops its oldest pages
constexpr size_t kBytesForEachName = 64;             // more, so that names are at most an eighth of a copy
constexpr double kLeastStepS = 16;
constexpr size_t kBoxRoom = 4096;  // for its nonce and tag, and what does not compress

// Its dates move with every slew of the clock, and only a step is news.
uint64_t digest_of_harm(pb::Harm harm) {
  harm.clear_revision();
  harm.clear_first_at();
  harm.set_last_at(std::floor(harm.last_at() / kLeastStepS));
  return short_digest_of(harm.SerializeAsString());
}

// Records repeat their customers' names, which are most of their bytes.
std::string compressed(const pb::CopyPage& page) {
  namespace io = google::protobuf::io;
  io::GzipOutputStream::Options options;
  options.format = io::GzipOutputStream::ZLIB;
  std::string bytes;
  io::StringOutputStream out(&bytes);
  io::GzipOutputStream zipped(&out, options);
  page.SerializeToZeroCopyStream(&zipped);
  zipped.Close();
  return bytes;
}

// Only of what this router has made itself.
bool decompress(const std::string& bytes, pb::CopyPage& page) {
  google::protobuf::io::ArrayInputStream in(bytes.data(), static_cast<int>(bytes.size()));
  google::protobuf::io::GzipInputStream unzipped(&in);
  return page.ParseFromZeroCopyStream(&unzipped) && unzipped.ZlibErrorCode() >= 0;
}

}  // namespace

CopyOwner::CopyOwner(const std::filesystem::path& folder, const crypto::Secret& secret, CustomerFiles& files,
                     Effects effects)
    : file_(folder / "copies.progress"),
      box_(secret),
      progress_box_(crypto::derive(secret, "progress")),
      files_(files),
      effects_(std::move(effects)) {
  requests_ = short_digest_of(as_text(fresh_secret())) >> 32;  // an answer may be to the process before
}

void CopyOwner::load_progress() {
  pb::CopyProgress stored;
  const auto text = progress_box_.decrypt(as_bytes(read_file_or_nothing(file_, CustomerFiles::kMostBytes)));
  if (!text || !wire::parse(stored, as_bytes(*text))) stored.Clear();
  if (!files_.has_all({stored.files().begin(), stored.files().end()})) stored.clear_holders();
  for (const auto& [id, progress] : stored.holders()) {
    Holder& holder = holders_[wire::router_id(id)];
    holder.place = progress.place();
    holder.sent = {progress.unsent().begin(), progress.unsent().end()};
    for (const auto& [file, extent] : stored.files()) holder.sent.try_emplace(file, extent.size());
  }
  effects_.on_recovered({stored.harm().begin(), stored.harm().end()});
}

// The listing and the harm are those of the round's beginning, so nothing may have come back since.
void CopyOwner::save() try {
  if (!is_unsaved_ || (recovered_at_ && round_began_ - *recovered_at_ < kTimeToSettle) || !files_.has_room()) return;
  pb::CopyProgress stored;
  stored.mutable_files()->insert(files_.listing().begin(), files_.listing().end());
  stored.mutable_harm()->Add(round_.harm.begin(), round_.harm.end());
  for (const auto& [neighbor, holder] : holders_) {
    if (holder.place.file() == 0) continue;
    pb::CopyProgress::Holder& progress = (*stored.mutable_holders())[number(neighbor)];
    *progress.mutable_place() = holder.place;
    for (const auto& [file, extent] : files_.listing()) {
      const uintmax_t sent = holder.sent.contains(file) && !holder.has_lost_some ? holder.sent.at(file) : 0;
      if (sent < extent.size()) (*progress.mutable_unsent())[file] = sent;
    }
  }
  write_file(file_, progress_box_.encrypt(as_bytes(stored.SerializeAsString())));
  is_unsaved_ = false;
} catch (const std::system_error&) {
  // The next round tries again.
}

bool CopyOwner::is_chosen(Instant now, RouterId neighbor) {
  size_t before = 0;
  for (const RouterId other : round_.neighbors) {
    if (other == neighbor) return before < std::max(kFewestHolders, round_.liars + 1);
    const Holder& holder = holders_[other];
    before += !holder.has_lost_some && now - holder.failing_since.value_or(now) < kHoldersPatience;
  }
  return false;
}

void CopyOwner::begin_round(Instant now, Round round) {
  round_ = std::move(round);
  std::erase_if(holders_, [&](const auto& one) { return std::ranges::count(round_.neighbors, one.first) == 0; });
  round_began_ = now;
  if (!files_.survey()) {
    for (auto& [neighbor, holder] : holders_) holder = {.is_open = holder.is_open};
  }
  for (const RouterId neighbor : round_.neighbors) tend(now, neighbor);
  if (recovered_at_ && now - *recovered_at_ > kRecoveryEnds) files_.end_recovery();
  save();
}

void CopyOwner::tend(Instant now, RouterId neighbor) {
  Holder& holder = holders_[neighbor];
  std::erase_if(holder.sent, [&](const auto& one) { return !files_.listing().contains(one.first); });
  if (holder.has_lost_some && !holder.telling && holder.fresh_starts.take(now)) {
    holder.sent.clear();
    holder.has_lost_some = false;
  }
  if (!holder.is_open) {
    holder.failing_since = holder.failing_since.value_or(now);
  } else if (holder.awaited == 0) {
    holder.is_level ? send_page(now, neighbor) : ask(now, neighbor);
  } else if (now - holder.asked_at >= kHoldersPatience) {
    ask(now, neighbor, {}, /*is_repeat=*/true);
  }
}

void CopyOwner::on_channel_opened(Instant now, RouterId neighbor) {
  Holder& holder = holders_[neighbor];
  holder.is_open = true;
  holder.is_level = false;
  holder.telling.reset();
  ask(now, neighbor);
}

// A busy disk drops requests and answers. A repeat has the first's number, as that may only be slow on a thin link.
void CopyOwner::ask(Instant now, RouterId neighbor, std::string page, bool is_repeat) {
  Holder& holder = holders_.at(neighbor);
  holder.asked_at = now;
  if (!is_repeat) holder.awaited = ++requests_;
  if (!holder.failing_since) holder.failing_since = now;
  pb::CopyMessage message;
  message.set_number(holder.awaited);
  *message.mutable_request()->mutable_after() = holder.place;
  message.mutable_request()->set_page(std::move(page));
  effects_.send(neighbor, message);
}

void CopyOwner::send_page(Instant now, RouterId neighbor) {
  if (!is_chosen(now, neighbor)) return;
  Holder& holder = holders_.at(neighbor);
  CustomerFiles::Slice slice = files_.next_slice(holder.sent).value_or(CustomerFiles::Slice());
  const bool retells = holder.told.bytes >= kBytesBetweenRetellings + kBytesForEachName * slice.names.size();
  const Told told = retells ? Told() : holder.told;
  Told telling{.naming = told.naming, .bytes = told.bytes};
  pb::CopyPage page;
  if (!slice.records.empty()) {
    page.set_records(std::move(slice.records));
    page.set_naming(slice.naming);
    if (std::exchange(telling.naming, slice.naming) != slice.naming)
      page.mutable_names()->Add(slice.names.begin(), slice.names.end());
  }
  for (const pb::Harm& harm : round_.harm) {
    const uint64_t digest = digest_of_harm(harm);
    telling.harm.insert(digest);
    if (!told.harm.contains(digest)) *page.add_harm() = harm;
  }
  if (slice.file.empty() && page.harm().empty()) return;
  if (page.ByteSizeLong() + kBoxRoom > kLargestCopyPage) page.clear_names();  // answers then claim less
  telling.bytes += page.records().size() + (page.records().empty() ? page.ByteSizeLong() : 0);
  holder.telling = {std::move(telling), slice.file, slice.end};
  ask(now, neighbor, boxed(page));
}

std::string CopyOwner::boxed(const pb::CopyPage& page) {
  const crypto::Digest digest = crypto::sha256(as_bytes(page.SerializeAsString()));
  if (digest != last_box_.first) last_box_ = {digest, box_.encrypt(as_bytes(compressed(page)))};
  return last_box_.second;
}

// What does not open is passed over: it is forged, damaged or under an earlier key.
bool CopyOwner::take_page(Instant now, const std::string& page) {
  const auto text = box_.decrypt(as_bytes(page));
  pb::CopyPage opened;
  if (!text || !decompress(*text, opened)) return true;
  recovered_at_ = now;
  const bool is_taken = files_.recover(opened);
  effects_.on_recovered({opened.harm().begin(), opened.harm().end()});
  return is_taken;
}

// Whatever does not go on at once is taken up by the next round.
void CopyOwner::on_answer(Instant now, RouterId neighbor, const pb::CopyMessage& message) {
  using Answer = pb::CopyMessage::Answer;
  const auto found = holders_.find(neighbor);
  if (found == holders_.end() || found->second.awaited == 0 || found->second.awaited != message.number()) return;
  Holder& holder = found->second;
  const Answer& answer = message.answer();
  const std::optional<Telling> telling = std::exchange(holder.telling, {});
  holder.awaited = 0;
  holder.is_level = answer.outcome() == Answer::NOTHING_MORE || answer.outcome() == Answer::STORED;
  if (answer.outcome() != Answer::NO_ROOM) holder.failing_since.reset();
  const auto move_to = [&](const pb::CopyPlace& place) {
    holder.place = place;
    holder.place.DiscardUnknownFields();
    is_unsaved_ = true;
  };

  if (answer.outcome() == Answer::NOTHING_MORE && holder.unprompted_pages.take(now)) {
    send_page(now, neighbor);
  } else if (answer.outcome() == Answer::STORED && telling) {
    move_to(answer.place());
    holder.told = telling->told;
    holder.sent[telling->file] = telling->end;
    send_page(now, neighbor);
    if (holder.awaited == 0) save();
  } else if (answer.outcome() == Answer::NEXT_PAGE && take_page(now, answer.page())) {
    move_to(answer.place());
    ask(now, neighbor);
  } else if (answer.outcome() == Answer::UNKNOWN_PLACE && holder.place.file() != 0) {
    move_to({});  // new counts go on at once, even if the old ones must wait
    holder.told = {};
    holder.has_lost_some = true;
    tend(now, neighbor);
  }
}

}  // namespace tallymesh
