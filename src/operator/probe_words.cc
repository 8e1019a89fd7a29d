#include "operator/probe_words.h"

#include <fmt/format.h>

#include "operator/circuits.h"
#include "operator/endpoint.h"

namespace tallymesh {
namespace {

std::vector<std::string> hop_texts(const std::vector<probe::Hop>& hops) {
  std::vector<std::string> texts;
  std::ranges::transform(hops, std::back_inserter(texts), hop_text);
  return texts;
}

std::string probes_touched(const probe::Filter& filter) {
  std::string text = "probes";
  if (filter.least_size > 0) text += fmt::format(" of {} bytes or more", filter.least_size);
  if (filter.most_size < UINT32_MAX) text += fmt::format(" of {} bytes or less", filter.most_size);
  if (filter.dscp) text += fmt::format(" with DSCP {}", *filter.dscp);
  return text;
}

std::string cause_text(const probe::Cause& cause) {
  std::vector<std::string> places = hop_texts(cause.hops);
  if (cause.may_be_an_end) places.emplace_back("either end's own wire");
  return fmt::format(" At {}: {} of {} {} were lost ({:.2f}%).", fmt::join(places, " or "), cause.count.lost,
                     cause.count.sent, probes_touched(cause.filter), 100 * cause.count.ratio());
}

}  // namespace

std::string hop_text(const probe::Hop& hop) {
  return hop.silent_at > 0 ? fmt::format("silent hop {}", hop.silent_at) : to_text(hop.address);
}

std::string direction_text(const std::string& from, const std::string& to, const pb::ProbesSent& sent) {
  return fmt::format("{} > {}{}", from, circuit_name(to, sent.circuit()),
                     sent.circuit_id().empty() ? "" : " (" + sent.circuit_id() + ")");
}

std::string finding_text(const probe::Finding& finding) {
  std::string text = fmt::format("{} probes sent, {} arrived.", finding.all.sent, finding.all.sent - finding.all.lost);
  if (finding.all.lost == 0) return text;
  text += fmt::format(" {} of {} ports lost some.", finding.losing_ports, finding.ports);
  for (const probe::Cause& cause : finding.causes) text += cause_text(cause);
  if (finding.awaiting_a_trace > 0) {
    text += fmt::format(
        " {} of the lost are laid to no hop: their ports may have moved, and too few have been traced since.",
        finding.awaiting_a_trace);
    if (finding.causes.empty()) return text;
  }
  if (!finding.causes.empty())
    return text + fmt::format(" Of {} others on known paths, {} were.", finding.rest.sent, finding.rest.lost);
  if (finding.common_hops.empty()) return text + " No hop stands out.";
  return text + fmt::format(" No hop stands out. All of them cross {}, and both ends' own wires.",
                            fmt::join(hop_texts(finding.common_hops), ", "));
}

}  // namespace tallymesh
