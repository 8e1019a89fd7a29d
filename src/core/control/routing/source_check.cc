#include "control/routing/source_check.h"

#include <fmt/core.h>

namespace tallymesh::forward {
namespace {

std::string longest_prefix_for(const wire::Address& address, const wire::Certificate& certificate) {
  const pb::Certificate says = certificate.message();
  wire::PrefixTable<std::string> texts;
  for (const std::string& text : says.prefixes()) {
    if (const auto prefix = wire::Prefix::parse(text)) texts.insert(*prefix, text);
  }
  return texts.find(address).value_or("");
}

}  // namespace

// An error is never answered, and path MTU discovery needs it from any address.
Source SourceCheck::judge(Bytes packet, RouterId ingress) {
  const auto header = wire::IpHeader::parse(packet);
  const auto owner = header ? egresses_.other_owner(header->source, ingress) : std::nullopt;
  if (!owner) return Source::kOwn;
  if (own_.source_check == pb::Certificate::ALLOW || wire::is_icmp_error(packet) ||
      egresses_.has_way_in(header->source, ingress))
    return Source::kAnothers;
  raise_alarm(header->source, ingress, *owner);
  return drops() ? Source::kForged : Source::kAnothers;
}

void SourceCheck::raise_alarm(const wire::Address& source, RouterId ingress, RouterId owner) {
  Named& named = named_[ingress];
  const uint32_t serial = topology_.node(ingress).version.serial;
  if (std::exchange(named.serial, serial) != serial) named.owners.clear();
  if (named.owners.size() == kMostAlarms || !named.owners.insert(owner).second) return;
  alarm_(fmt::format(
      "{0} sends packets from {1}, which is certified to {2}. {3}. If a customer there has a second way into the mesh, "
      "add its prefix to the 'source_prefixes' of {0} in the mesh file",
      topology_.name_of(ingress), longest_prefix_for(source, *topology_.certificate(owner)), topology_.name_of(owner),
      drops() ? "They are dropped" : "Customers get them until the mesh file has 'check_sources: true'"));
}

}  // namespace tallymesh::forward
