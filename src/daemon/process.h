// What the host knows about a running router, and the router itself cannot.
#pragma once

#include "daemon/net/udp_socket.h"
#include "operator/json.h"

namespace tallymesh {

struct UnderlayFault {
  std::string neighbor;
  std::string
      kind;  // "mtu", "rate", "loss", "loop", "offload", "unguarded" or "probes"; or "delay", which is only shown
  std::string detail;
};

// What this router's probes say of the way to a neighbour.
struct ProbedCircuit {
  std::string neighbor;  // by circuit_name()
  double pps = 0;
  uint64_t sent = 0;  // in the rounds that both ends have signed
  uint64_t lost = 0;
  uint64_t void_rounds = 0;
  std::optional<std::string> losing_at;  // while it has a fault: the hops, if any stand out
};

struct ProcessStatus {
  double cpu_s = 0;
  size_t threads = 1;            // that carry packets at present
  uint64_t helped_batches = 0;   // that others than the first have carried
  uint64_t input_limit_bps = 0;  // as Backpressure::limit_bps
  uint64_t rss_bytes = 0;
  uint64_t max_rss_bytes = 0;
  KernelDrops kernel_drops;
  uint64_t kernel_routes = 0;  // prefixes copied from the kernel's table
  uint64_t route_resyncs = 0;  // times that the whole table was read, the first included
  std::vector<UnderlayFault> underlay;
  std::vector<ProbedCircuit> probes;
  uint64_t alarms = 0;
  bool disk_failing = false;
  bool reload_failed = false;  // the last one
};

// Fills in CPU and memory.
ProcessStatus measure_process();

Json to_json(const ProcessStatus& process);

// For how long the process's threads have run together, or the one with that clock. It takes a system call.
Duration processor_time(clockid_t clock = CLOCK_PROCESS_CPUTIME_ID);

}  // namespace tallymesh
