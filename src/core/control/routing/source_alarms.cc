#include "control/routing/source_alarms.h"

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

std::string alarm_for(const boundary::ForeignSource& event, const wire::Certificate& own,
                      const routing::Topology& topology) {
  return fmt::format(
      "{0} sends packets from {1}, which is certified to {2}. {3}. If a customer there has a second way into the mesh, "
      "add its prefix to the 'source_prefixes' of {0} in the mesh file",
      topology.name_of(event.ingress), longest_prefix_for(event.source, *topology.certificate(event.owner)),
      topology.name_of(event.owner),
      own.source_check == pb::Certificate::DROP ? "They are dropped"
                                                : "Customers get them until the mesh file has 'check_sources: true'");
}

}  // namespace tallymesh::forward
