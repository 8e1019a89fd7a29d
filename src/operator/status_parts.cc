#include "operator/status_parts.h"

#include "operator/key_files.h"

namespace tallymesh {
namespace {

constexpr size_t kMostPartsKnown = 256;  // each question names them all

std::string digest_of_part(const pb::Status& part) {
  return to_hex(crypto::sha256(as_bytes(part.SerializeAsString())));
}

// By the entry, and not by its place, so that one more or less changes only its own part.
bool ends_part(const pb::Exclusion& one) { return std::hash<std::string>()(one.id()) % 16 == 0; }
bool ends_part(const pb::KnownRouter& one) { return one.id() % 256 == 255; }
bool ends_part(const pb::KnownLink& one) { return std::hash<std::string>()(one.ends(0) + one.ends(1)) % 512 == 0; }

// Moves one list out of the status.
void add_parts(pb::Status& status, auto list_of, const char* name, const std::set<std::string>& known, Json& parts) {
  auto& entries = *std::invoke(list_of, status);
  for (auto next = entries.begin(); next != entries.end();) {
    pb::Status part;
    for (bool is_whole = false; !is_whole && next != entries.end(); ++next) {
      is_whole = ends_part(*next);
      std::invoke(list_of, part)->Add(std::move(*next));
    }
    const std::string digest = digest_of_part(part);
    parts.push_back(known.contains(digest) ? Json(digest) : Json{{name, std::move(to_json(part)[name])}});
  }
  entries.Clear();
}

pb::Status read_part(const Json& json) {
  pb::Status status;
  if (!from_json(json, status)) throw ControlError("its status is malformed");
  return status;
}

}  // namespace

Json status_in_parts(pb::Status status, const std::set<std::string>& known) {
  for (pb::Exclusion& one : *status.mutable_exclusions()) {
    if (std::ranges::count(one.routers(), status.name()) == 0) one.clear_remaining_s();
  }
  Json parts = Json::array();
  add_parts(
      status, [](pb::Status& one) { return one.mutable_exclusions(); }, "exclusions", known, parts);
  add_parts(
      status, [](pb::Status& one) { return one.mutable_routers(); }, "routers", known, parts);
  add_parts(
      status, [](pb::Status& one) { return one.mutable_links(); }, "links", known, parts);
  Json reply = to_json(status);
  reply["parts"] = std::move(parts);
  return reply;
}

StatusReply StatusParts::ask(const ControlClient& client, Json request) {
  std::unique_lock first(first_question_);
  if (std::exchange(has_asked_, true)) first.unlock();
  return ask_with(known(), client, std::move(request));
}

StatusReply StatusParts::ask_with(Known known, const ControlClient& client, Json request) {
  request["known"] = Json::array();
  for (const auto& [digest, part] : known) request["known"].push_back(digest);
  Json reply = client.call(request);
  pb::Status status = read_part(reply);
  for (const Json& said : reply["parts"]) {
    // Each may be named once, or a few bytes could stand for any number.
    if (const auto named = known.extract(said.is_string() ? said.get<std::string>() : "")) {
      status.MergeFrom(*named.mapped());
      continue;
    }
    const auto part = std::make_shared<const pb::Status>(read_part(said));
    status.MergeFrom(*part);
    std::string digest = digest_of_part(*part);
    const std::scoped_lock lock(mutex_);
    if (known_.size() < kMostPartsKnown) known_.emplace(std::move(digest), part);
  }
  return {std::move(status), std::move(reply["process"])};
}

StatusParts::Known StatusParts::known() {
  const std::scoped_lock lock(mutex_);
  return known_;
}

}  // namespace tallymesh
