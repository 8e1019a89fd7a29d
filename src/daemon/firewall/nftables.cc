#include "daemon/firewall/nftables.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <nftables/libnftables.h>

#include <mutex>
#include <random>
#include <regex>

#include "base/codec.h"

namespace tallymesh {
namespace {

constexpr int kMostReadings = 3;  // of all rules, while other programs keep changing them

std::mutex nftables_mutex;  // the library has state that its contexts share

template <typename Header>
void put_header(Buffer& bytes, const Header& header) {
  bytes.resize(bytes.size() + sizeof header);
  store(&bytes[bytes.size() - sizeof header], header);
}

Buffer nft_attribute(uint16_t type, Bytes value) {
  Buffer bytes;
  bytes.reserve(sizeof(nlattr) + MNL_ALIGN(value.size()));
  put_header(bytes, nlattr{static_cast<uint16_t>(sizeof(nlattr) + value.size()), type});
  bytes.insert(bytes.end(), value.begin(), value.end());
  bytes.resize(MNL_ALIGN(bytes.size()));
  return bytes;
}

Buffer nft_name(uint16_t type, const std::string& name) { return nft_attribute(type, as_bytes(name + '\0')); }

Buffer nft_number(uint16_t type, uint32_t number) {
  return nft_attribute(type, std::bit_cast<std::array<uint8_t, 4>>(htobe32(number)));
}

void add_bytes(Buffer& bytes, Bytes more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

Buffer netfilter_request(int type, int flags, nfgenmsg about, Bytes attributes = {}) {
  Buffer bytes;
  put_header(bytes, nlmsghdr{static_cast<uint32_t>(sizeof(nlmsghdr) + sizeof about + attributes.size()),
                             static_cast<uint16_t>(type), static_cast<uint16_t>(NLM_F_REQUEST | flags)});
  put_header(bytes, about);
  add_bytes(bytes, attributes);
  return bytes;
}

Buffer edge_of_batch(int type) { return netfilter_request(type, 0, {.res_id = htobe16(NFNL_SUBSYS_NFTABLES)}); }

std::vector<Bytes> values_of(Bytes attributes, uint16_t wanted) {
  std::vector<Bytes> values;
  visit_attributes(attributes, [&](uint16_t type, Bytes value) {
    if (type == wanted) values.push_back(value);
  });
  return values;
}

Bytes value_of(Bytes attributes, uint16_t wanted) {
  const std::vector<Bytes> values = values_of(attributes, wanted);
  return values.empty() ? Bytes() : values.front();
}

std::string name_in(Bytes attributes, uint16_t type) {
  const std::string_view name = as_text(value_of(attributes, type));
  return std::string(name.substr(0, name.find('\0')));
}

// The kernel lists each thing as the message that would make it, but for its handle and the like. In each kind of
// message the table's name has the same number. A change to another table can make it lose its place in a long list.
// A question with NLM_F_ACK is for one thing, which must exist.
std::vector<NftMessage> list_in(const Descriptor& socket, const std::string& table, NftMessage question,
                                std::initializer_list<uint16_t> kept, const std::string& what) {
  if (question.flags != NLM_F_ACK) question.flags = NLM_F_DUMP;
  std::vector<NftMessage> listed;
  const auto take = [&](const nlmsghdr& message) {
    const Bytes attributes = payload_after(message, sizeof(nfgenmsg));
    if (name_in(attributes, NFTA_TABLE_NAME) != table) return;
    listed.push_back({static_cast<uint16_t>(NFNL_MSG_TYPE(message.nlmsg_type)), NLM_F_CREATE | NLM_F_APPEND});
    visit_attributes(attributes, [&](uint16_t type, Bytes value) {
      if (std::ranges::count(kept, type) > 0) add_bytes(listed.back().attributes, nft_attribute(type, value));
    });
  };
  while (!read_dump(socket.get(), question.about(table), take, what)) listed.clear();
  return listed;
}

// In the order in which they are made, which decides between hooks of one priority.
std::vector<std::string> chains_in(const std::string& contents) {
  const std::regex head(R"(\bchain\s+(\S+)\s+\{)");
  std::vector<std::string> chains;
  for (std::sregex_token_iterator name(contents.begin(), contents.end(), head, 1), end; name != end; ++name) {
    if (std::ranges::count(chains, name->str()) == 0) chains.push_back(name->str());
  }
  return chains;
}

uint64_t read_handle(const Descriptor& socket, const std::string& table, const std::string& what) {
  for (const NftMessage& one : list_in(socket, table, {NFT_MSG_GETTABLE, NLM_F_ACK}, {NFTA_TABLE_HANDLE}, what)) {
    const Bytes handle = value_of(one.attributes, NFTA_TABLE_HANDLE);
    if (handle.size() == sizeof(uint64_t)) return be64toh(load<uint64_t>(handle.data()));
  }
  throw std::runtime_error(fmt::format("cannot {}: the kernel gives no handle for {}", what, table));
}

// Chains are asked for by name: the kernel would list those of every table.
std::vector<NftMessage> read_contents(const Descriptor& socket, const std::string& table,
                                      const std::vector<std::string>& chains, const std::string& what) {
  std::vector<NftMessage> all;
  const auto add = [&](const NftMessage& question, std::initializer_list<uint16_t> kept) {
    std::ranges::move(list_in(socket, table, question, kept, what), std::back_inserter(all));
  };
  for (const std::string& chain : chains) {
    add({NFT_MSG_GETCHAIN, NLM_F_ACK, nft_name(NFTA_CHAIN_NAME, chain)},
        {NFTA_CHAIN_NAME, NFTA_CHAIN_HOOK, NFTA_CHAIN_POLICY, NFTA_CHAIN_TYPE});
  }
  for (NftMessage& set : list_in(socket, table, {NFT_MSG_GETSET},
                                 {NFTA_SET_NAME, NFTA_SET_FLAGS, NFTA_SET_KEY_TYPE, NFTA_SET_KEY_LEN, NFTA_SET_DESC,
                                  NFTA_SET_DATA_TYPE, NFTA_SET_DATA_LEN, NFTA_SET_TIMEOUT, NFTA_SET_USERDATA},
                                 what)) {
    add_bytes(set.attributes, nft_number(NFTA_SET_ID, all.size()));
    all.push_back(set);
    for (NftMessage& some :
         list_in(socket, table, about_elements(NFT_MSG_GETSETELEM, name_in(set.attributes, NFTA_SET_NAME)),
                 {NFTA_SET_ELEM_LIST_SET, NFTA_SET_ELEM_LIST_ELEMENTS}, what)) {
      if (!value_of(some.attributes, NFTA_SET_ELEM_LIST_ELEMENTS).empty()) all.push_back(std::move(some));
    }
  }
  add({NFT_MSG_GETRULE}, {NFTA_RULE_CHAIN, NFTA_RULE_EXPRESSIONS, NFTA_RULE_USERDATA});
  return all;
}

bool makes_set_with(const NftMessage& message, uint32_t flag) {
  const Bytes flags = message.type == NFT_MSG_NEWSET ? value_of(message.attributes, NFTA_SET_FLAGS) : Bytes();
  return flags.size() == sizeof flag && (be32toh(load<uint32_t>(flags.data())) & flag) != 0;
}

// All but its number in the batch, which read_contents() puts last.
Bytes definition_of(const NftMessage& set) {
  return Bytes(set.attributes).first(set.attributes.size() - nft_number(NFTA_SET_ID, 0).size());
}

bool is_dynamic_set_of(const std::vector<NftMessage>& table, const NftMessage& message) {
  return makes_set_with(message, NFT_SET_EVAL) && std::ranges::any_of(table, [&](const NftMessage& other) {
           return other.type == NFT_MSG_NEWSET && std::ranges::equal(definition_of(other), definition_of(message));
         });
}

}  // namespace

Buffer NftMessage::about(const std::string& table) const {
  Buffer all = nft_name(NFTA_TABLE_NAME, table);
  add_bytes(all, attributes);
  return netfilter_request(NFNL_SUBSYS_NFTABLES << 8 | type, flags, {.nfgen_family = NFPROTO_INET}, all);
}

NftMessage about_elements(uint16_t type, const std::string& set, Bytes key) {
  NftMessage message{.type = type, .attributes = nft_name(NFTA_SET_ELEM_LIST_SET, set)};
  if (key.empty()) return message;
  Buffer nest = nft_attribute(NFTA_DATA_VALUE, key);
  for (const int outer : std::array<int, 3>{NFTA_SET_ELEM_KEY, NFTA_LIST_ELEM, NFTA_SET_ELEM_LIST_ELEMENTS})
    nest = nft_attribute(NLA_F_NESTED | outer, nest);
  add_bytes(message.attributes, nest);
  return message;
}

std::optional<int> take_answer(const Descriptor& socket) {
  struct {
    nlmsghdr header;
    int error;
  } answer{};
  while (::recv(socket.get(), &answer, sizeof answer, MSG_DONTWAIT) < 0) {
    if (errno != ENOBUFS) return std::nullopt;  // which comes before the answers that had room
  }
  return answer.header.nlmsg_type == NLMSG_ERROR ? -answer.error : 0;
}

std::optional<Buffer> take_value(const Descriptor& socket) {
  alignas(nlmsghdr) std::array<uint8_t, 1024> bytes;
  const ssize_t size = ::recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  std::optional<Buffer> value;
  visit_messages(Bytes(bytes).first(std::max<ssize_t>(size, 0)), [&](const nlmsghdr& message) {
    Bytes nest = payload_after(message, sizeof(nfgenmsg));
    for (const int inner :
         std::array<int, 4>{NFTA_SET_ELEM_LIST_ELEMENTS, NFTA_LIST_ELEM, NFTA_SET_ELEM_DATA, NFTA_DATA_VALUE})
      nest = value_of(nest, inner);
    value.emplace(nest.begin(), nest.end());
  });
  return value;
}

// nft would list a plain index as a name, and refuse that saved ruleset while no device has the name, as at boot.
std::string is_one_of(const std::set<unsigned>& devices) {
  constexpr unsigned kNoDevices = 1 << 30;
  std::vector<unsigned> numbers(devices.begin(), devices.end());
  for (unsigned& number : numbers) number |= kNoDevices;
  return fmt::format("| {} == {{ {} }}", kNoDevices, fmt::join(numbers, ", "));
}

// The packaged service does not see /proc/sys, which has this number too.
bool has_tracked_connections() {
  const Descriptor socket(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_NETFILTER));
  const Buffer question = netfilter_request(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET_STATS, 0, {});
  if (::send(socket.get(), question.data(), question.size(), 0) < 0) return false;
  alignas(nlmsghdr) std::array<uint8_t, 1024> bytes;
  const ssize_t size = ::recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  bool has_any = false;
  visit_messages(Bytes(bytes).first(std::max<ssize_t>(size, 0)), [&](const nlmsghdr& message) {
    const Bytes count = value_of(payload_after(message, sizeof(nfgenmsg)), CTA_STATS_GLOBAL_ENTRIES);
    has_any = count.size() == sizeof(uint32_t) && load<uint32_t>(count.data()) != 0;
  });
  return has_any;
}

bool translates_to_devices_addresses() try {
  const std::string what = "read the host's rules";
  const auto does_so = [](Bytes step) {
    std::string name = name_in(step, NFTA_EXPR_NAME);
    if (name == "target") name = name_in(value_of(step, NFTA_EXPR_DATA), NFTA_TARGET_NAME);
    return name == "masq" || name == "redir" || name == "MASQUERADE" || name == "REDIRECT";
  };
  bool has_any = false;
  const auto look = [&](const nlmsghdr& rule) {
    const Bytes steps = value_of(payload_after(rule, sizeof(nfgenmsg)), NFTA_RULE_EXPRESSIONS);
    has_any = has_any || std::ranges::any_of(values_of(steps, NFTA_LIST_ELEM), does_so);
  };
  const Descriptor socket = open_nftables(what);
  for (const uint8_t family : {NFPROTO_IPV4, NFPROTO_INET}) {
    const Buffer question =
        netfilter_request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETRULE, NLM_F_DUMP, {.nfgen_family = family});
    for (int tries = 0; tries < kMostReadings && !has_any && !read_dump(socket.get(), question, look, what);) ++tries;
  }
  return has_any;
} catch (const std::system_error&) {
  return false;
}

Descriptor open_nftables(const std::string& what) {
  return Descriptor(checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_NETFILTER), what));
}

// The kernel answers only what it refuses, and has done so by the time that send() returns.
void commit(const Descriptor& socket, const std::string& table, const std::vector<NftMessage>& messages,
            const std::string& what) {
  Buffer batch = edge_of_batch(NFNL_MSG_BATCH_BEGIN);
  for (const NftMessage& message : messages) add_bytes(batch, message.about(table));
  add_bytes(batch, edge_of_batch(NFNL_MSG_BATCH_END));
  const int size = static_cast<int>(batch.size());
  for (const int option : {SO_SNDBUF, SO_SNDBUFFORCE})
    ::setsockopt(socket.get(), SOL_SOCKET, option, &size, sizeof size);
  checked(::send(socket.get(), batch.data(), batch.size(), 0), what);
  const int refusal = take_answer(socket).value_or(0);
  while (take_answer(socket)) {
  }
  errno = refusal;
  checked(-refusal, what);
}

void remove_table(const std::string& table, const std::string& what) {
  const Descriptor socket = open_nftables(what);
  if (!list_in(socket, table, {NFT_MSG_GETTABLE}, {}, what).empty()) commit(socket, table, {{NFT_MSG_DELTABLE}}, what);
}

std::vector<Buffer> read_keys(const Descriptor& socket, const std::string& table, const std::string& set,
                              const std::string& what) {
  std::vector<Buffer> keys;
  for (const NftMessage& some :
       list_in(socket, table, about_elements(NFT_MSG_GETSETELEM, set), {NFTA_SET_ELEM_LIST_ELEMENTS}, what)) {
    for (const Bytes element : values_of(value_of(some.attributes, NFTA_SET_ELEM_LIST_ELEMENTS), NFTA_LIST_ELEM))
      add_bytes(keys.emplace_back(), value_of(value_of(element, NFTA_SET_ELEM_KEY), NFTA_DATA_VALUE));
  }
  return keys;
}

uint64_t read_packet_count(const Descriptor& socket, const std::string& table, const std::string& chain,
                           const std::string& what) {
  const NftMessage question{.type = NFT_MSG_GETRULE, .attributes = nft_name(NFTA_RULE_CHAIN, chain)};
  uint64_t packets = 0;
  for (const NftMessage& rule : list_in(socket, table, question, {NFTA_RULE_EXPRESSIONS}, what)) {
    for (const Bytes step : values_of(value_of(rule.attributes, NFTA_RULE_EXPRESSIONS), NFTA_LIST_ELEM)) {
      if (name_in(step, NFTA_EXPR_NAME) != "counter") continue;
      const Bytes count = value_of(value_of(step, NFTA_EXPR_DATA), NFTA_COUNTER_PACKETS);
      if (count.size() == sizeof packets) packets += be64toh(load<uint64_t>(count.data()));
    }
  }
  return packets;
}

TableCompiler::TableCompiler(std::string what) : what_(std::move(what)), reader_(open_nftables(what_)) {
  const std::lock_guard lock(nftables_mutex);
  open_nftables(what_);  // and closes it: the library needs one more
  library_ = nft_ctx_new(NFT_CTX_DEFAULT);
  nft_ctx_buffer_error(library_);
  nft_ctx_buffer_output(library_);
}

TableCompiler::~TableCompiler() {
  const std::lock_guard lock(nftables_mutex);
  nft_ctx_free(library_);
}

// The library gives its messages only to the kernel. So it makes a draft there, which it owns. Each hook of that
// begins by accepting all: nft could not load a ruleset that was saved beside a dormant, locked table.
//
// Before most commands the library reads all the host's chains, and begins again if anything changes meanwhile. But if
// the last command lists one chain, it reads only of that chain's table. So the draft has an empty chain to list. The
// library would not list it after a deletion by name, but does after one by handle.
std::vector<NftMessage> TableCompiler::compile(const std::string& contents) {
  const std::string draft = fmt::format("tallymesh_draft_{:x}", std::random_device()());
  const std::string idle =
      std::regex_replace(contents, std::regex("type filter hook [^;\n]*"), "$&; accept comment " + draft);
  const std::string listing = fmt::format("list chain inet {0} {0}", draft);
  const std::string commands =
      fmt::format("table inet {0} {{\nflags owner\nchain {0} {{ }}\n{1}\n}}\n{2}", draft, idle, listing);
  std::string removal = "delete table inet " + draft;
  const std::lock_guard lock(nftables_mutex);
  const absl::Cleanup discard_listings = [&] { nft_ctx_get_output_buffer(library_); };
  if (nft_run_cmd_from_buffer(library_, commands.c_str()) != 0) {
    const std::string_view why = nft_ctx_get_error_buffer(library_);
    throw std::runtime_error(fmt::format("cannot {}: {}", what_, why.substr(0, why.find('\n'))));
  }
  const absl::Cleanup remove_draft = [&] { nft_run_cmd_from_buffer(library_, removal.c_str()); };
  removal = fmt::format("delete table inet handle {}\n{}", read_handle(reader_, draft, what_), listing);
  std::vector<NftMessage> messages = read_contents(reader_, draft, chains_in(contents), what_);
  std::erase_if(messages,
                [&](const NftMessage& one) { return as_text(one.attributes).find(draft) != std::string::npos; });
  messages.insert(messages.begin(), {NFT_MSG_NEWTABLE, NLM_F_CREATE, nft_number(NFTA_TABLE_FLAGS, NFT_TABLE_F_OWNER)});
  return messages;
}

// Sets without a name go with their rules.
std::vector<NftMessage> conversion(const std::vector<NftMessage>& from, const std::vector<NftMessage>& to) {
  std::vector<NftMessage> messages{{NFT_MSG_DELRULE}};
  for (const NftMessage& old : from) {
    const auto remove = [&](uint16_t type, uint16_t name) {
      messages.push_back({.type = type, .attributes = nft_name(name, name_in(old.attributes, name))});
    };
    if (old.type == NFT_MSG_NEWCHAIN) remove(NFT_MSG_DELCHAIN, NFTA_CHAIN_NAME);
    if (old.type == NFT_MSG_NEWSET && !makes_set_with(old, NFT_SET_ANONYMOUS) && !is_dynamic_set_of(to, old))
      remove(NFT_MSG_DELSET, NFTA_SET_NAME);
  }
  std::ranges::copy_if(to, std::back_inserter(messages), [&](const NftMessage& one) {
    return one.type != NFT_MSG_NEWTABLE && !is_dynamic_set_of(from, one);
  });
  return messages;
}

}  // namespace tallymesh
