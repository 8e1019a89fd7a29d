#include "daemon/customers/customer_records.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <cmath>
#include <optional>
#include <sstream>

#include "crypto/keys.h"
#include "daemon/store/state_files.h"

namespace tallymesh {
namespace {

constexpr size_t kChecksumBytes = 4;
constexpr size_t kMostRowBytes = 256 << 10;  // in one record

std::string checksum_of_record(std::string_view message) {
  const crypto::Digest digest = crypto::sha256(as_bytes(message));
  return {digest.begin(), digest.begin() + kChecksumBytes};
}

std::optional<std::string_view> take_delimited(std::string_view& rest) {
  google::protobuf::io::CodedInputStream in(as_bytes(rest).data(), static_cast<int>(rest.size()));
  uint32_t length = 0;
  if (!in.ReadVarint32(&length) || length > rest.size() - in.CurrentPosition()) return std::nullopt;
  const std::string_view message = rest.substr(in.CurrentPosition(), length);
  rest.remove_prefix(in.CurrentPosition() + length);
  return message;
}

bool parse_counts(std::string_view message, pb::CustomerCounts& counts) {
  return counts.ParseFromArray(message.data(), static_cast<int>(message.size())) && counts.until() != 0 &&
         std::isfinite(counts.from() + counts.until() + counts.idle_s());
}

// Those of 0.2.0 do not say when the router was idle, so only damage shows that something is missing.
std::vector<CountedTime> read_bare_records(std::string_view rest,
                                           const std::function<void(const pb::CustomerCounts&)>& visit) {
  std::vector<CountedTime> times;
  bool is_unbroken = false;
  for (pb::CustomerCounts counts; !rest.empty();) {
    const auto message = take_delimited(rest);
    const bool was_unbroken = std::exchange(is_unbroken, message && parse_counts(*message, counts));
    if (!message) break;
    if (!is_unbroken) continue;
    visit(counts);
    if (!was_unbroken) times.push_back(time_of(counts));
    times.back() = {std::min(times.back().from, counts.from()), std::max(times.back().until, counts.until())};
  }
  if (is_unbroken) times.back().is_open_ended = true;
  return times;
}

}  // namespace

CountedTime time_of(const pb::CustomerCounts& counts) {
  return {counts.from() - counts.idle_s(), counts.until(), false, counts.part(), counts.parts()};
}

uint64_t id_of(const pb::CustomerCounts& counts) {
  return counts.has_id() ? counts.id() : short_digest_of(counts.SerializeAsString());
}

std::string record_of(const pb::CustomerCounts& counts) {
  std::ostringstream record;
  record << kRecordMagic << checksum_of_record(counts.SerializeAsString());
  google::protobuf::util::SerializeDelimitedToOstream(counts, &record);
  return std::move(record).str();
}

std::vector<pb::CustomerCounts> parts_of(pb::CustomerCounts counts) {
  const auto sent = std::exchange(*counts.mutable_sent(), {});
  const auto losses = std::exchange(*counts.mutable_losses(), {});
  std::vector parts{counts};
  size_t bytes = 0;
  const auto part_for = [&](const auto& row) -> pb::CustomerCounts& {
    if (bytes >= kMostRowBytes) bytes = 0, parts.emplace_back();
    bytes += row.ByteSizeLong();
    return parts.back();
  };
  for (const auto& row : sent) *part_for(row).add_sent() = row;
  for (const auto& row : losses) *part_for(row).add_losses() = row;
  if (parts.size() == 1) return parts;
  for (uint32_t number = 0; pb::CustomerCounts & part : parts) {
    part.set_from(counts.from());
    part.set_until(counts.until());
    part.set_idle_s(counts.idle_s());
    part.set_part(number++);
    part.set_parts(parts.size());
  }
  return parts;
}

std::vector<CountedTime> read_records(std::string_view file, uint32_t owner,
                                      const std::function<void(const pb::CustomerCounts&)>& visit) {
  size_t at = file.find(kRecordMagic);
  if (at == std::string_view::npos) return read_bare_records(file, visit);
  std::vector<CountedTime> times;
  for (pb::CustomerCounts counts; at != std::string_view::npos; at = file.find(kRecordMagic)) {
    file.remove_prefix(at + kRecordMagic.size());
    const std::string_view checksum = file.substr(0, kChecksumBytes);
    std::string_view rest = file.substr(checksum.size());
    const auto message = take_delimited(rest);
    if (!message || checksum != checksum_of_record(*message) || !parse_counts(*message, counts)) continue;
    file = rest;
    if (counts.has_owner() && counts.owner() != owner) continue;
    visit(counts);
    CountedTime time = time_of(counts);
    if (!times.empty() && times.back().until == time.from && times.back().parts == 0 && time.parts == 0) {
      time.from = times.back().from;
      times.pop_back();
    }
    times.push_back(time);
  }
  return times;
}

}  // namespace tallymesh
