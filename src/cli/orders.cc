// `tally avoid`, `tally clear` and `tally order`: the operator's signed orders, which any router passes on to all.
#include "manage/orders.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <mutex>

#include "cli/commands.h"
#include "cli/durations.h"
#include "cli/incident/confirmation.h"
#include "cli/incident/quorum.h"
#include "cli/incident/signed_map.h"
#include "cli/incident/story.h"
#include "cli/new_operator_key.h"
#include "cli/output.h"
#include "cli/target.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "operator/key_folder.h"
#include "wire/query.h"

namespace tallymesh::cli {
namespace {

struct OrderRequest {
  pb::Order::Kind kind{};
  uint32_t lasts_s = 0;
  incident::Names routers;
  std::string reason;
  std::string keys;
  std::string out;
  bool undo = false;
  uint64_t rank_ms = 0;
};

std::string effect_of(const pb::Order& order) {
  const std::string subject = incident::Story{.routers = incident::names_of(order.names())}.subject();
  if (order.kind() == pb::Order::CLEAR) {
    return fmt::format("Routers lift the `lossy` and `unstable` verdicts that hold {}. An order to avoid it ends too.",
                       subject);
  }
  if (order.lasts_s() == 0) {
    return fmt::format("Any order to avoid {} has ended. Orders about {} stay: see `tally show orders`.", subject,
                       order.names_size() == 1 ? "its links" : "its two routers");
  }
  // A file has been running since it was signed.
  const int64_t age_s = (MeshTime::clock::now() - MeshTime(order.issued_ms() * 1ms)) / 1s;
  const auto left_s = static_cast<uint32_t>(order.lasts_s() - std::clamp<int64_t>(age_s, 0, order.lasts_s()));
  return fmt::format("For {}, traffic crosses {} only where there is no other way. To undo: tally avoid {} --undo",
                     duration_text(left_s), subject, fmt::join(order.names(), " "));
}

// By the routers' own word: it is only a reminder.
void warn_of_blame(const pb::Order& order, const incident::Accounts& accounts) {
  const auto is_meant = [&](const pb::Exclusion& one) {
    return incident::is_blame(one.verdict()) &&
           std::ranges::find_first_of(one.routers(), order.names()) != one.routers().end();
  };
  if (!accounts.heard.empty() && std::ranges::any_of(accounts.heard[0].status->exclusions(), is_meant))
    print_warning(
        "an accusation or a conviction is said to stand there, and only a pardon lifts that; see `tally explain`");
}

// One correct router would do. Handing it to all of them also reaches across a split.
incident::Answers offer(const pb::Signed& envelope, const incident::Mesh& mesh,
                        const std::function<void(const incident::Contact&)>& on_refusal = {}) {
  const Json request{{"command", "order"}, {"order", to_hex(as_bytes(envelope.SerializeAsString()))}};
  return mesh.ask([&](const incident::Contact& router) {
    router.client.status();  // a router that is paused would obey when it resumes, so it is told nothing
    try {
      return router.client.call(request);
    } catch (const Unreachable&) {
      throw;
    } catch (const ControlError&) {
      if (on_refusal) on_refusal(router);
      throw;
    }
  });
}

// The highest of the operator's orders about the same subject that the router holds.
uint64_t rank_held_by(const incident::Contact& router, const pb::Order& order, const wire::OperatorKey& key) {
  uint64_t highest = 0;
  const Json reply = router.client.call({{"command", "signed"}});
  for (const Json& hex : reply.at("orders")) {
    const auto held = wire::open<pb::Order>(incident::signed_in(hex), key);
    if (held && std::ranges::equal(held->routers(), order.routers()))
      highest = std::max(highest, Orders::rank_ms(*held));
  }
  return highest;
}

Json order_json(const pb::Order& order, const incident::Answers& all, const Json& not_confirmed,
                const Json& file = Json()) {
  return {{"kind", order.kind() == pb::Order::CLEAR ? "clear" : "avoid"},
          {"routers", incident::names_of(order.names())},
          {"issued", static_cast<double>(order.issued_ms()) / 1000},
          {"lasts_s", order.lasts_s()},
          {"reason", order.reason()},
          {"file", file},
          {"taken_by", all.routers()},
          {"silent", all.silent},
          {"not_confirmed", not_confirmed}};
}

// As many as stand behind any complete answer, so each of those shows it. A router that is to be avoided may be dead.
bool is_at_most_routers(const incident::Confirmation& found, const pb::Order& order, size_t f) {
  const size_t excused =
      order.names_size() == 1 && found.holders.size() > 1 ? std::ranges::count(found.missing, order.names(0)) : 0;
  const size_t routers = found.holders.size() + found.missing.size() + found.unnamed - excused;
  return found.failure.empty() &&
         found.holders.size() >= incident::quorum_of(routers, found.not_asked.convicted.size(), f);
}

void report_answers(const incident::Answers& all, const pb::Signed& envelope, const incident::Mesh& mesh,
                    bool as_json) {
  if (all.answers.empty()) throw ControlError("no router confirmed the order: " + all.silent.at(0).why);
  const pb::Order order = wire::peek<pb::Order>(envelope).value();
  incident::Inquiry inquiry(mesh.only(all.routers()).sample(), {.needs_ledger = false});
  const incident::Accounts& accounts = inquiry.gather();
  const auto will_do = [&](const auto& found) { return is_at_most_routers(found, order, accounts.most_liars()); };
  const incident::Confirmation found =
      confirm({.item = wire::order_item(envelope), .takers = all.routers(), .will_do = will_do}, mesh, accounts);
  if (as_json) {
    print_json(order_json(order, all, found.missing_json()));
  } else {
    print_line(
        fmt::format("{} of {} routers took the order, and pass it on.", all.answers.size(), mesh.contacts().size()));
    if (will_do(found)) print_line(effect_of(order));
  }
  report_silence(all.silent, all.answers.size());
  if (order.kind() == pb::Order::CLEAR) warn_of_blame(order, accounts);
  if (found.is_whole()) return;
  const std::string lack = fmt::format(
      "the order is not confirmed {}{}, and may not count there until a link works", found.where(),
      found.unnamed > 0 ? fmt::format(", nor at {} more whose names are not known here", found.unnamed) : "");
  if (!will_do(found)) throw ControlError(lack + "; too few are known to have it, so give it again at another router");
  print_warning(lack);
}

// Adds the ids of the routers that it names, and the time.
pb::Signed sign_order(KeyFolder& keys, pb::Order& order) {
  auto& names = *order.mutable_names();
  std::ranges::sort(names, {}, [&](const std::string& name) { return keys.issued_to(name).id(); });
  for (const std::string& name : names) order.add_routers(keys.issued_to(name).id());
  if (names.size() == 2 &&
      std::ranges::count(keys.issued_to(names[0]).links(), names[1], &pb::Certificate::Link::name) == 0)
    throw BadInput(fmt::format("{} has no link to {}; give each router an order of its own", names[0], names[1]));
  keys.signer();  // a passphrase takes time to type
  order.set_issued_ms(MeshTime::clock::now().time_since_epoch() / 1ms);
  return keys.sign(order);
}

// The command is run beside keys that cannot be made again.
void require_no_other_file(const std::filesystem::path& file) {
  if (!std::filesystem::is_regular_file(file) || std::filesystem::is_empty(file)) return;
  pb::Signed envelope;
  const auto order = envelope.ParseFromString(read_file(file)) ? wire::peek<pb::Order>(envelope) : std::nullopt;
  if (!order || order->names().empty() || order->names_size() != order->routers_size())
    throw BadInput(file, "this file is there already, and is no order; give --out another name");
}

// An order whose date has yet to come was signed before this one, by a clock that was ahead. So this one is to outrank
// it.
incident::Answers offer_as_the_latest(pb::Signed& envelope, pb::Order order, const incident::Mesh& mesh,
                                      const std::string& keys, const wire::OperatorKey& key) {
  std::mutex mutex;
  uint64_t highest = 0;
  incident::Answers all = offer(envelope, mesh, [&](const incident::Contact& router) {
    const uint64_t rank = rank_held_by(router, order, key);
    const std::scoped_lock lock(mutex);
    highest = std::max(highest, rank);
  });
  if (highest < Orders::rank_ms(order) || MeshTime(highest * 1ms) <= MeshTime::clock::now()) return all;
  order.set_rank_ms(highest + 1);
  envelope = KeyFolder(keys).sign(order);
  return offer(envelope, mesh);
}

void give_order(const OrderRequest& request, const Target& target) {
  const std::string keys =
      request.out.empty() && !target.lab_folder().empty() ? target.lab_folder().string() : request.keys;
  if (keys.empty())
    throw BadInput("an order is signed with the operator's key; add --keys DIR, the folder that `tally keygen` wrote");
  if (request.lasts_s == 0 || request.lasts_s * 1s > Orders::kLongestLife)
    throw BadInput("an order lasts from 1s to 30d; for longer, change the mesh file");
  if (request.reason.size() > limits::kLongestReason || !std::ranges::all_of(request.reason, absl::ascii_isprint))
    throw BadInput(fmt::format("--reason takes up to {} ASCII characters", limits::kLongestReason));
  require_no_other_file(request.out);
  if (request.out.empty()) confirm_rotation(keys, target);
  pb::Order order;
  order.set_kind(request.kind);
  order.mutable_names()->Assign(request.routers.begin(), request.routers.end());
  order.set_lasts_s(request.undo ? 0 : request.lasts_s);
  order.set_reason(request.reason);
  order.set_rank_ms(request.rank_ms);
  auto [envelope, key] = [&] {
    KeyFolder folder(keys);  // locked no longer than this
    return std::pair(sign_order(folder, order), folder.key());
  }();
  if (request.out.empty()) {
    const incident::Mesh mesh = target.whole_mesh(keys);
    const incident::Answers all = offer_as_the_latest(envelope, order, mesh, keys, key);
    return report_answers(all, envelope, mesh, target.json);
  }
  write_signed(std::filesystem::absolute(request.out), envelope, /*durable=*/true);
  if (target.json) return print_json(order_json(order, {}, Json::array(), request.out));
  print_line(fmt::format("Wrote {0}. Hand it to any router with: tally order {0}", request.out));
}

void hand_file_over(const std::string& file, const Target& target) {
  const pb::Signed envelope = read_signed(file);
  const auto order = wire::peek<pb::Order>(envelope);
  if (!order || order->names().empty()) throw BadInput(file, "this is not an order; `tally avoid --out` writes one");
  const incident::Mesh mesh = target.whole_mesh();
  report_answers(offer(envelope, mesh), envelope, mesh, target.json);
}

std::shared_ptr<Target> add_target_and_json(CLI::App& command) {
  auto target = add_target_to_change(command);
  command.add_flag("--json", target->json, "Print JSON");
  return target;
}

std::shared_ptr<OrderRequest> add_order_options(CLI::App& command, OrderRequest defaults) {
  auto request = std::make_shared<OrderRequest>(std::move(defaults));
  command.add_option("ROUTER", request->routers, "A router, or the two ends of a link")->required()->expected(1, 2);
  command.add_option("--reason", request->reason, "For the logs and `tally show orders`")->type_name("TEXT");
  command.add_option("--keys", request->keys, "The folder that `tally keygen` wrote; a lab needs none")
      ->type_name("DIR")
      ->envname("TALLY_KEYS");
  command.add_option("-o,--out", request->out, "Only sign it, for `tally order`")->type_name("FILE");
  command.add_option("--rank", request->rank_ms, "With --out, if `tally order` has asked for it")->type_name("N");
  command.callback([request, target = add_target_and_json(command)] { give_order(*request, *target); });
  return request;
}

}  // namespace

void add_order_commands(CLI::App& app, int& /*status*/) {
  CLI::App* avoid = add_command(app, "avoid", "Order all routers to keep traffic off a router or a link, for a time",
                                "tally avoid kansas-city --for 2h --keys mesh --socket denver.sock");
  const auto to_avoid = add_order_options(*avoid, {pb::Order::AVOID, 24h / 1s});
  auto* lasts = add_duration(*avoid, "--for", to_avoid->lasts_s, "How long [24h]");
  avoid->add_flag("--undo", to_avoid->undo, "End the order now")->excludes(lasts);

  CLI::App* clear = add_command(app, "clear", "After a repair, end the verdicts without blame on a router or a link",
                                "tally clear denver kansas-city --keys mesh --socket denver.sock");
  const auto to_clear = add_order_options(*clear, {pb::Order::CLEAR, 10min / 1s});
  add_duration(*clear, "--for", to_clear->lasts_s, "How long it may take to reach a router [10m]");

  CLI::App* order =
      add_command(app, "order", "Hand over an order that was signed elsewhere", "tally order denver.order");
  auto file = std::make_shared<std::string>();
  order->add_option("FILE", *file, "From `tally avoid --out` or `tally clear --out`")->required();
  order->callback([file, target = add_target_and_json(*order)] { hand_file_over(*file, *target); });
}

}  // namespace tallymesh::cli
