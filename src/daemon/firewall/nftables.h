// nftables' own netlink messages (nf_tables.h), and the library as a compiler of text into those.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "daemon/kernel/netlink.h"
#include "operator/files.h"

struct nft_ctx;

namespace tallymesh {

// About a table of the family `inet`, which is named only as the message is sent.
struct NftMessage {
  uint16_t type = 0;  // as NFT_MSG_NEWRULE
  uint16_t flags = 0;
  Buffer attributes;

  Buffer about(const std::string& table) const;
};

// Adds, deletes or asks for one element of a set, or all of them if there is no key.
NftMessage about_elements(uint16_t type, const std::string& set, Bytes key = {});

// Takes the next answer from the socket, and returns its errno, or 0. Empty if none waits.
std::optional<int> take_answer(const Descriptor& socket);
// The same for an element of a map. Empty if the answer is an error.
std::optional<Buffer> take_value(const Descriptor& socket);

// What follows `iif` or `oif` in a rule for the devices with these indexes, whatever they are named later.
std::string is_one_of(const std::set<unsigned>& devices);

// Whether the kernel tracks any connection now. False if it cannot be asked.
bool has_tracked_connections();

// Whether any rule is a `masquerade` or `redirect`, also of iptables-nft. False if the kernel cannot be asked.
bool translates_to_devices_addresses();

// The rest throws std::runtime_error, saying that `what` could not be done.
Descriptor open_nftables(const std::string& what);

// All of the messages or none. It waits for any other program's transaction.
void commit(const Descriptor& socket, const std::string& table, const std::vector<NftMessage>& messages,
            const std::string& what);

// If it is there.
void remove_table(const std::string& table, const std::string& what);

std::vector<Buffer> read_keys(const Descriptor& socket, const std::string& table, const std::string& set,
                              const std::string& what);

// The sum of the counters in a chain's rules. 0 if there is no such chain.
uint64_t read_packet_count(const Descriptor& socket, const std::string& table, const std::string& chain,
                           const std::string& what);

// The library ends the process if it cannot open its socket. So make this at the start, and keep it.
// Give protocols by number (6 is TCP, 17 UDP, 58 ICMPv6, 132 SCTP): their names need /etc/protocols.
class TableCompiler {
 public:
  explicit TableCompiler(std::string what);
  TableCompiler(const TableCompiler&) = delete;
  ~TableCompiler();

  // The messages that make a locked table with these sets and chains, which are written as between its braces. The
  // kernel has accepted them. Nothing of the host's own tables is read.
  std::vector<NftMessage> compile(const std::string& contents);

 private:
  std::string what_;
  Descriptor reader_;
  nft_ctx* library_ = nullptr;
};

// The messages that turn one compiled table into another. A set that rules fill, and that both have alike, keeps its
// elements.
std::vector<NftMessage> conversion(const std::vector<NftMessage>& from, const std::vector<NftMessage>& to);

}  // namespace tallymesh
