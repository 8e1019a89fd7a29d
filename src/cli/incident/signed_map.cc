#include "cli/incident/signed_map.h"

#include "operator/key_files.h"
#include "wire/abridged.h"

namespace tallymesh::incident {
namespace {

constexpr std::chrono::seconds kMostMapTime{10};

}  // namespace

pb::Signed signed_in(const Json& hex) {
  pb::Signed envelope;
  return envelope.ParseFromString(from_hex(hex.get<std::string>()).value_or("")) ? envelope : pb::Signed();
}

void ask_for_advertisements(const ControlClient& client, const std::vector<uint32_t>& routers,
                            const std::function<bool(const Json&)>& take) {
  const auto deadline = std::chrono::steady_clock::now() + kMostMapTime;
  for (const uint32_t router : routers) {
    try {
      if (std::chrono::steady_clock::now() > deadline || !take(client.advertisement(router))) return;
    } catch (const Unreachable&) {
      return;
    } catch (const ControlError&) {  // it may know the others
    }
  }
}

bool SignedMap::add(const Json& reply) {
  const auto certificate = wire::Certificate::read(signed_in(reply.at("certificate")));
  if (!certificate || !certificate->is_signed_by(key_)) return false;
  const auto says = wire::open<pb::Advertisement>(signed_in(reply.at("advertisement")), certificate->key);
  if (!says || says->router() != number(certificate->id) || says->serial() != certificate->serial) return false;
  Node node{certificate->id, {says->serial(), says->sequence()}, certificate->generation, says->drained()};
  const pb::Certificate terms = wire::abridged(*certificate, 0);
  for (size_t index = 0; const pb::Certificate::Link& link : terms.links()) {
    node.is_up[link.name()] = index / 8 < says->up().size() && (says->up()[index / 8] >> index % 8 & 1);
    ++index;
  }
  const std::scoped_lock lock(mutex_);
  Node& latest = nodes_[certificate->name];
  if (std::tie(latest.id, latest.version) <= std::tie(node.id, node.version)) latest = std::move(node);
  return true;
}

const SignedMap::Node* SignedMap::find(const std::string& router) const {
  const auto found = nodes_.find(router);
  return found == nodes_.end() ? nullptr : &found->second;
}

bool SignedMap::has_link(const std::string& a, const std::string& b) const {
  const Node* one = find(a);
  const Node* other = find(b);
  return (one || other) && (!one || one->is_up.contains(b)) && (!other || other->is_up.contains(a));
}

std::optional<bool> SignedMap::is_up(const std::string& a, const std::string& b) const {
  if (!has_link(a, b)) return std::nullopt;
  const Node* one = find(a);
  const Node* other = find(b);
  if ((one && !one->is_up.at(b)) || (other && !other->is_up.at(a))) return false;
  return one && other ? std::optional(true) : std::nullopt;
}

}  // namespace tallymesh::incident
