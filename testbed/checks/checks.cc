#include "checks/checks.h"

#include <fmt/format.h>

#include <ostream>

#include "checks/run.h"

namespace tallymesh::scenario {
namespace {

constexpr size_t kMostLines = 8;

void print_some(std::ostream& out, const std::vector<std::string>& lines, std::string_view indent) {
  for (size_t i = 0; i < std::min(lines.size(), kMostLines); ++i) out << indent << lines[i] << '\n';
  if (lines.size() > kMostLines) out << indent << "and " << lines.size() - kMostLines << " more\n";
}

std::vector<std::string> story(const checks::Run& run) {
  std::map<std::string, double> first_excluded;
  for (const auto& [router, row] : run.logged("excluded")) {
    double& t = first_excluded.try_emplace(row->event.id(), row->t).first->second;
    t = std::min(t, row->t);
  }
  std::multimap<double, std::string> happenings;
  for (const checks::Strike& strike : run.strikes()) {
    happenings.emplace(strike.first, fmt::format("first harm by {}; the last came {:.2f} s later",
                                                 fmt::join(strike.routers, " and "), strike.last - strike.first));
  }
  for (const auto& [id, t] : first_excluded) happenings.emplace(t, id);
  std::vector<std::string> lines;
  for (const auto& [t, text] : happenings) lines.push_back(fmt::format("{:>9}  {}", run.when(t), text));
  return lines;
}

std::string figure_text(const std::string& name, double value) {
  if (value == checks::kNever) return name + "=never";
  return value >= 1000 ? fmt::format("{}={:.0f}", name, value) : fmt::format("{}={:.3g}", name, value);
}

}  // namespace

bool all_held(const Report& report) {
  return std::ranges::all_of(report.checks, [](const Check& check) { return check.violations.empty(); });
}

bool judge(const Plan& plan, Records& records) {
  const checks::Run run(plan, records);
  Report& report = records.report;
  for (const auto& [name, value] : checks::figures(run)) report.figures[name] = value;
  report.checks = {checks::blame(run),
                   checks::detection(plan, run),
                   checks::durability(run),
                   checks::agreement(run),
                   checks::delivery(plan, run),
                   checks::shunning(plan, run),
                   checks::limits(run, report.figures)};
  return all_held(report);
}

void print_verdict(std::ostream& out, const Plan& plan, const Records& records) {
  print_some(out, story(checks::Run(plan, records)), "");
  for (const Check& check : records.report.checks) {
    out << (check.violations.empty() ? "ok    " : "FAIL  ") << check.name << '\n';
    print_some(out, check.violations, "        ");
  }
  std::vector<std::string> figures;
  for (const auto& [name, value] : records.report.figures) figures.push_back(figure_text(name, value));
  out << fmt::format("{}\n{}: {}\n", fmt::join(figures, " "), plan.scenario().name,
                     all_held(records.report) ? "every promise held" : "FAILED");
}

}  // namespace tallymesh::scenario
