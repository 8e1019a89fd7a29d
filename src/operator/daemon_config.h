// tallyd's configuration file, and the keys and certificate beside it. packaging/tallyd.yaml explains every key.
#pragma once

#include <filesystem>
#include <map>

#include "control/probe/plan.h"
#include "operator/endpoint.h"
#include "operator/yaml.h"
#include "router/config.h"

namespace tallymesh {

inline constexpr uint16_t kDefaultPort = 7475;

// Paths are relative to the configuration file when written, and usable as they are when read.
struct DaemonConfig {
  RouterConfig router;
  Endpoint listen;
  std::map<std::string, Endpoint> neighbors;  // one for each circuit of the certificate, by circuit_name()
  // By the same names: the address to send from while the host has it, if `listen` is every address.
  std::map<std::string, wire::Address> sources;
  // The neighbours whose links are probed, each with its circuit's id if it has one. That finds a box on the way that
  // drops 0.5%. Off, because each link then takes about 1.5% of a core. `tally keygen` turns it on for a mesh that has
  // no customers, and for links that ask for it: those that cross others' boxes. See journal/decisions/link-probes.md.
  std::map<std::string, std::string> probed_links;
  probe::Plan probe;

  std::string tun;                   // the device's name; empty for a router without customers of its own
  std::vector<wire::Prefix> routes;  // what the kernel is told to send into that device
  // Also routes the prefixes of every router in reach, so that a new edge changes 3 hosts and not every other edge. Off
  // where `routes` are the operator's own choice; else `tally keygen` turns it on. See
  // journal/decisions/operator-keys.md.
  bool learn_routes = false;
  // Routes an aggregate in parts where it would take this router's own customers or neighbours from the host's routes.
  // Off where `routes` are the operator's own choice; else `tally keygen` sees to it. See
  // journal/decisions/own-routes.md.
  bool split_routes = false;
  bool splits_routes() const { return split_routes || learn_routes; }
  // While tallyd's routes to these are gone, their packets take the host's other routes, and so still arrive. For all
  // others they are discarded. Empty, because they then travel unencrypted and unaudited. Name those that may, and that
  // must be reached while tallyd is stopped. See journal/decisions/discard-routes.md.
  std::vector<wire::Prefix> fallback_routes;
  // Where nothing that leaves the mesh may go. Left out: the devices whose subnet holds a neighbour.
  std::optional<std::vector<std::string>> underlay_devices;

  std::filesystem::path file;    // that it was read from
  std::filesystem::path roster;  // beside the certificate, if it is there at all: see roster_file.h
  std::filesystem::path state_dir = "state";
  std::filesystem::path control_socket = "control.sock";
  std::filesystem::path events = "events.jsonl";
  std::filesystem::path evidence_dir = "evidence";  // several routers may share one
  std::filesystem::path mark;                       // see daemon/store/mark.h; if empty, beside the control socket

  // Serves Prometheus, which the packaged alerts need; neither gain nor cost was measured. Off, because it has no
  // authentication. Turn it on wherever there is a management address. See journal/bugs/fixed/metrics-blocked.md.
  std::optional<Endpoint> metrics;
  // Lets `tally` and the page ask from other hosts, without ssh. Off, because it is one more port that strangers can
  // reach. Turn it on where there is a NOC. See journal/decisions/noc.md.
  std::optional<Endpoint> noc;
  std::map<std::string, crypto::PublicKeys> noc_keys;  // who may ask there, by a name that is only a label
  // Zero: answer every batch of input at once. Else wake only this often, which costs delay and saves CPU: at 1 ms a
  // transit packet took 5 to 6 µs in place of 12 to 15, and a ping over three routers 3 to 7 ms in place of under 1.
  // Off, because a real router has a core of its own. Turn it on where routers share one. See
  // journal/decisions/daemon.md.
  Duration batch{};
  // The most threads that carry packets. Beyond `min_threads`, as many do as the load needs and the host has cores for.
  size_t threads = 4;
  // More than 1 spares a surge the 50 ms that each further thread takes to be called in. Off, because every turn then
  // wakes them all. Raise it on a host that does nothing else, or to test. See journal/decisions/threads.md.
  size_t min_threads = 1;
  bool offloads = true;  // UDP's and the TUN device's, where the kernel has them
  // Of every datagram: a link keeps order, so one that overtook others would only wait for them. It gains the links a
  // class of service in the underlay; that was not measured. Off, because only the operator knows the underlay's
  // classes. Set it if the links share wires that have some. See journal/decisions/order.md.
  int dscp = 0;
  std::string log_level = "info";

  std::filesystem::path mark_file() const { return mark.empty() ? control_socket.string() + ".mark" : mark.string(); }
};

std::vector<wire::Prefix> certified_prefixes(const DaemonConfig& config);

// Whether `metrics` is every address of an edge, or one within its prefixes. Its device then says nothing of who asks.
bool has_metrics_among_customers(const DaemonConfig& config);
inline constexpr std::string_view kMetricsAmongCustomers =
    "'metrics' is an address that customers could reach, so it answers only this host and the underlay devices. If "
    "Prometheus asks by another device, give 'metrics' a management address outside the router's prefixes, or add "
    "that device to 'underlay_devices'";

// Makes them absolute, as they are meant in a file in that folder.
void resolve_paths(const std::filesystem::path& folder, DaemonConfig& config);

// Reads the file and those that it names, and checks them against each other. Throws BadInput.
DaemonConfig read_daemon_config(const std::filesystem::path& file);

// Writes tallyd.yaml, operator.pub, router.key and router.cert into `folder`, and returns the path of the first.
std::filesystem::path write_daemon_config(const std::filesystem::path& folder, const DaemonConfig& config);

// The text of tallyd.yaml alone.
std::string daemon_config_text(const DaemonConfig& config);
inline constexpr std::string_view kRoutesLead = "\nroutes: [";  // in that text

// Pieces that the mesh file shares with this one.
Endpoint read_endpoint(const Yaml& value);
void refuse_link_local(const Yaml& value);
void require_reachable(const Endpoint& neighbor, const Yaml& source);
std::vector<wire::Prefix> read_prefixes(const Yaml& list);
crypto::PublicKeys read_public_half(const Yaml& value);
void read_settings(const Yaml& mapping, DaemonConfig& config);
// Apart from that, by which keygen also reads the files that an earlier release has written.
void require_distinct_customers(const Yaml& mapping);
extern const std::vector<std::string_view> kSettingKeys;

// Empty if a running daemon can take the new configuration.
std::string needs_restart(const DaemonConfig& old, const DaemonConfig& next);

}  // namespace tallymesh
