#include "lab/merge.h"

#include <fmt/format.h>

#include <algorithm>

#include "checks/checks.h"
#include "lab/beat.h"
#include "lab/clock.h"
#include "lab/log.h"
#include "lab/sample.h"
#include "operator/bad_input.h"

namespace tallymesh::lab {
namespace {

namespace fs = std::filesystem;
using scenario::FaultRow;

// One life of one host, or several if it kept its records.
struct Share {
  Folders folders;
  std::vector<Beat> beats;

  HostIndex host() const { return beats.front().host; }
  scenario::RunFolder run() const { return scenario::RunFolder(folders.records); }
};

std::vector<Share> read_shares(const std::vector<fs::path>& paths, const Setup& setup) {
  std::vector<Share> shares;
  for (const fs::path& path : paths) {
    Share share{.folders = {path, path}};
    for (const Json& row : read_json_lines(share.folders.beats())) share.beats.push_back(row.get<Beat>());
    if (share.beats.empty()) throw BadInput(path, "this holds no records of a lab that began; leave it out");
    if (!shares.empty() && share.beats[0].started_at != shares[0].beats[0].started_at) {
      throw BadInput(path, fmt::format("this is from another run than {}; leave one out", paths[0].string()));
    }
    if (share.host() >= setup.hosts()) throw BadInput(path, "this is from another lab; leave it out");
    shares.push_back(std::move(share));
  }
  std::ranges::sort(shares, {}, [](const Share& share) { return share.beats[0].t; });
  return shares;
}

std::vector<FaultRow> read_faults(const fs::path& file) {
  std::vector<FaultRow> faults;
  for (const Json& row : read_json_lines(file)) {
    if (!row.contains("t") || !row.contains("kind") || !row.contains("routers")) {
      throw BadInput(file, "each line needs t, kind and routers, and may have until");
    }
    faults.push_back({.t = row["t"], .kind = row["kind"], .routers = row["routers"]});
    if (row.value("until", Json()).is_number()) faults.back().until = row["until"];
    if (row.value("event", Json()).is_number()) faults.back().event = row["event"];
  }
  return faults;
}

// The sides of a partition can take `{stream, hop}` for different routers. What a router became, its own host knows.
void correct_attackers(std::vector<FaultRow>& faults, const Share& share, const Setup& setup) {
  const std::vector<std::string> own = setup.topology().names(setup.routers_of(share.host()));
  const auto is_own = [&](const std::string& router) { return std::ranges::count(own, router) > 0; };
  for (const FaultRow& seen : read_faults(share.run().faults())) {
    const auto fault = std::ranges::find(faults, seen.event, &FaultRow::event);
    if (seen.kind != "attack" || !seen.event || fault == faults.end() || fault->routers == seen.routers) continue;
    std::erase_if(fault->routers, is_own);
    std::ranges::copy_if(seen.routers, std::back_inserter(fault->routers), is_own);
    fault->t = std::min(fault->t, seen.t);
  }
}

// Every host writes down the whole scenario as far as it got.
std::vector<FaultRow> scripted_faults(const std::vector<Share>& shares, const Setup& setup) {
  std::vector<FaultRow> most;
  for (const Share& share : shares) {
    if (auto faults = read_faults(share.run().faults()); faults.size() > most.size()) most = std::move(faults);
  }
  for (const Share& share : shares) correct_attackers(most, share, setup);
  return most;
}

void add_absences(std::vector<FaultRow>& faults, const std::vector<Share>& shares, const Setup& setup, HostIndex host) {
  const std::vector<std::string> routers = setup.topology().names(setup.routers_of(host));
  const Beat* last = nullptr;
  double last_heard = shares[0].beats[0].started_at;
  for (const Share& share : shares) {
    last_heard = std::max(last_heard, share.beats.back().last_heard.at(host));
    if (share.host() != host) continue;
    for (const Beat& beat : share.beats) {
      const bool rejoined = last ? beat.born != last->born : beat.born > beat.started_at;
      if (rejoined) faults.push_back({last ? last->t : beat.started_at, beat.born, "crash", routers});
      last = &beat;
    }
  }
  if (!last || !last->finished) faults.push_back({last ? last->t : last_heard, std::nullopt, "crash", routers});
}

std::vector<scenario::StreamRow> stream_rows(const std::vector<Share>& shares, double started_at) {
  std::map<std::pair<size_t, std::string>, scenario::StreamRow> sums;
  for (const Share& share : shares) {
    for (const Json& row : read_json_lines(share.folders.counts())) {
      const size_t second = row["second"];
      scenario::StreamRow& sum = sums[{second, row["stream"]}];
      sum.t = started_at + static_cast<double>(second);
      sum.stream = row["stream"];
      sum.sent += row.value("sent", 0U);
      sum.delivered += row.value("delivered", 0U);
      sum.damaged += row.value("damaged", 0U);
      sum.reordered += row.value("reordered", 0U);
      sum.doubled += row.value("doubled", 0U);
    }
  }
  std::vector<scenario::StreamRow> rows;
  for (const auto& [key, sum] : sums) {
    // A sender's counts may be lost with its host, and what arrived must still be judged.
    if (sum.sent > 0 || sum.delivered > 0 || sum.damaged > 0) rows.push_back(sum);
  }
  return rows;
}

scenario::Totals totals_of_all_lives(const fs::path& samples) {
  std::map<double, scenario::Totals> lives;
  for (const Json& row : read_json_lines(samples)) lives[row["born"]] = row.get<Sample>().totals;
  scenario::Totals sum;
  for (const auto& [born, totals] : lives) {
    sum.segments = 0;
    sum += totals;
  }
  return sum;
}

void append_log(const fs::path& from, const fs::path& to) {
  std::string lines;
  for (const Json& row : read_json_lines(from)) lines += json_line(row);
  Log(to).write(lines);
}

void gather(const Share& share, const Setup& setup, const Folders& out) {
  const scenario::RunFolder run(out.records);
  const auto copy = [](const fs::path& from, const fs::path& to) {
    if (fs::exists(from)) fs::copy(from, to, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  };
  append_log(share.run().harm(), run.harm());
  append_log(share.run().transit(), run.transit());
  append_log(share.folders.gaps(), out.gaps());
  copy(share.folders.records / "evidence", out.records / "evidence");
  for (const std::string& name : setup.topology().names(setup.routers_of(share.host()))) {
    append_log(share.run().events(name), run.events(name));
    append_log(share.folders.samples(name), out.samples(name));
    copy(share.run().router(name) / "status.json", run.router(name) / "status.json");
    copy(share.folders.output(name), out.output(name));
  }
}

template <typename Row>
void write_rows(const fs::path& file, std::vector<Row> rows) {
  std::ranges::stable_sort(rows, {}, &Row::t);
  std::string lines;
  for (const Row& row : rows) lines += to_line(row);
  write_file(file, lines);
}

scenario::RunInfo run_info(const std::vector<Share>& shares, const Setup& setup, const std::vector<FaultRow>& faults) {
  scenario::RunInfo run{.started_at = shares[0].beats[0].started_at,
                        .mode = "lab",
                        .routers = setup.topology().names(setup.topology().ids())};
  for (const Share& share : shares) run.duration_s = std::max(run.duration_s, share.beats.back().t - run.started_at);
  run.duration_s = std::min(run.duration_s, seconds(setup.scenario().duration));
  std::set<std::string> compromised;
  for (const FaultRow& fault : faults) {
    if (fault.kind == "attack") compromised.insert(fault.routers.begin(), fault.routers.end());
  }
  run.compromised.assign(compromised.begin(), compromised.end());
  return run;
}

scenario::Report report_of(const std::vector<Share>& shares, const scenario::RunInfo& run, const Folders& out) {
  scenario::Report report;
  for (const std::string& name : run.routers) report.routers[name] = totals_of_all_lives(out.samples(name));
  double& converged_s = report.figures["converged_s"];
  for (const Share& share : shares) converged_s = std::max(converged_s, share.beats[0].converged_s);
  double& gap_s = report.figures["longest_gap_s"];
  for (const Json& gap : read_json_lines(out.gaps())) {
    gap_s = std::max(gap_s, gap["until"].get<double>() - gap["t"].get<double>());
  }
  return report;
}

}  // namespace

bool merge(const MergeOptions& options, std::ostream& out) {
  const Setup setup = Setup::load(Folders{.work = options.shares.at(0)}.setup());
  const std::vector<Share> shares = read_shares(options.shares, setup);
  const Folders folders{options.out, options.out};
  const scenario::RunFolder run(options.out);

  std::vector<FaultRow> faults = scripted_faults(shares, setup);
  for (HostIndex host = 0; host < setup.hosts(); ++host) add_absences(faults, shares, setup, host);
  std::ranges::copy(read_faults(options.outside_faults), std::back_inserter(faults));

  const auto is_out = [&](const fs::path& share) { return fs::exists(options.out) && equivalent(share, options.out); };
  if (std::ranges::none_of(options.shares, is_out)) {
    run.prepare(setup.plan());
    fs::remove(folders.gaps());
    for (const Share& share : shares) gather(share, setup, folders);
  } else if (setup.hosts() > 1) {
    throw BadInput(options.out, "merging into a host's own folder would destroy its records; choose another");
  }

  const scenario::RunInfo info = run_info(shares, setup, faults);
  run.write(info);
  write_rows(run.faults(), faults);
  write_rows(run.streams(), stream_rows(shares, info.started_at));

  scenario::Records records = run.read();
  records.report = report_of(shares, info, folders);
  const bool held = judge(setup.plan(), records);
  run.write(records.report);
  print_verdict(out, setup.plan(), records);
  return held;
}

}  // namespace tallymesh::lab
