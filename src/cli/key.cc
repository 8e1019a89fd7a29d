// `tally key`: a host's own key, and the care of the operator's.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/held_signatures.h"
#include "cli/incident/story.h"
#include "cli/new_operator_key.h"
#include "cli/output.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "operator/key_folder.h"
#include "operator/operator_secret.h"
#include "operator/rotation.h"

namespace tallymesh::cli {
namespace {

namespace fs = std::filesystem;

struct KeyOptions {
  std::string file;
  std::string folder = "mesh";
  std::vector<std::string> kept;
  bool has_no_passphrase = false;
  bool has_passphrase = false;
  bool has_no_convictions = false;
  std::vector<std::string> adopted;
  bool disowns_rest = false;
  bool is_offline = false;
  bool despite_partition = false;
};

void show_key(const KeyOptions& options) {
  print_line(public_half_text(crypto::SecretKey(read_private_key(options.file)).public_keys()));
}

void new_key(const KeyOptions& options) {
  if (fs::exists(fs::symlink_status(options.file)) ||
      !create_private_file(options.file, private_key_text(fresh_secret())))
    throw BadInput(options.file, "this file is there already; `tally key show` prints its public half");
  show_key(options);
}

void set_passphrase(const KeyOptions& options) {
  const fs::path file = fs::path(options.folder) / "operator.key";
  std::optional<std::string> passphrase;
  if (!fs::exists(fs::path(options.folder) / ".") &&
      !options.has_no_passphrase) {  // a wrong passphrase makes no folder
    passphrase = ask_for_new_passphrase();
    make_folder(options.folder);
  }
  const auto chosen = [&] { return passphrase || options.has_no_passphrase ? passphrase : ask_for_new_passphrase(); };
  LockedFolder files(options.folder);
  if (KeyFolder::is_new(options.folder) && !options.has_no_passphrase) {
    KeyFolder::create(std::move(files), chosen()).commit();
    return print_line(fmt::format("{} is the key of a new mesh, and has that passphrase.", file.string()));
  }
  const crypto::Secret seed = read_operator_secret(file);
  files.put(file, operator_secret_text(seed, chosen()), /*owner_only=*/true);
  files.commit();
  print_line(file.string() +
             (options.has_no_passphrase ? " has no passphrase now." : " has that passphrase now. Its backups do not."));
}

void print_hand_out(const KeyOptions& options, const ListChange& change) {
  print_line(
      fmt::format("Copy {}/operator.pub to /etc/tallymesh on every router, and reload tallyd, in any order. Copy it to "
                  "each NOC too.",
                  options.folder));
  if (change.needs_restarts)
    print_line("When all have it, drain and restart each in turn: only that rids it of what is disowned.");
}

// Or a router that loses its disk would refuse a conviction whose certificates this folder has forgotten.
void require_word_on_convictions(const KeyOptions& options) {
  if (KeyFolder::is_new(options.folder) || KeyFolder::has_whole_notes(options.folder) || options.has_no_convictions ||
      !options.kept.empty())
    return;
  throw BadInput(options.folder,
                 "this folder has not noted all that its key has signed, so a rotation could end a conviction; "
                 "give --keep with the file of `tally evidence export` for each conviction and accusation in force, or "
                 "--no-convictions if there is none");
}

// What a rotation needs to know of the mesh. The folder may have lost some certificates, or all.
struct KnownMesh {
  size_t size = 0;
  size_t needed = 0;  // of more than f routers, one is correct, and hides nothing
};

KnownMesh known_mesh(const KeyFolder& folder) {
  KnownMesh mesh{.size = folder.members().size()};
  size_t f = folder.newest() ? folder.newest()->max_compromised() : 0;
  for (const pb::Certificate* certificate : folder.with_unknown_neighbors()) {
    mesh.size = std::max<size_t>({mesh.size, certificate->mesh_size(), certificate->links().size() + size_t{1}});
    f = std::max<size_t>(f, certificate->max_compromised());
  }
  mesh.needed = std::min(mesh.size, f + 1);
  return mesh;
}

// Only a certificate says how many routers must be asked. Offline, only whole notes can say that there is none.
void require_certificates(const KeyOptions& options) {
  const KeyFolder folder = KeyFolder::without_secret(options.folder);
  if (!folder.issued().empty() || (options.is_offline && KeyFolder::has_whole_notes(options.folder))) return;
  throw BadInput(
      options.folder,
      "this folder has no certificate, so a rotation cannot tell what it must keep, or how many routers to "
      "ask; copy a router's router.cert to routers/NAME here, and give a --socket for each of f + 1 routers. "
      "If this key has never signed anything, add --offline");
}

HeldSignatures held_by_enough_routers(const KeyOptions& options, const Target& target) {
  const auto [key, mesh, retirements] = [&] {  // the folder is not locked while routers are asked
    const KeyFolder folder = KeyFolder::without_secret(options.folder);
    return std::tuple(folder.key(), known_mesh(folder), folder.retirements());
  }();
  const auto [members, needed] = mesh;
  HeldSignatures held;
  if (has_routers(target))
    held = ask_for_signatures(target, options.folder, key, options.despite_partition ? 0 : needed, retirements);
  // A small mesh may not have that many left. It takes half of it, or one liar could say that it is alone.
  const bool is_nobody_left = options.despite_partition && held.is_all_heard && 2 * held.witnesses >= members;
  if (held.witnesses < needed && !is_nobody_left) {
    throw BadInput(fmt::format(
        "a rotation must keep all that routers hold, which a folder from a backup does not know. So it asks {} running "
        "routers, and has heard {}; give a --socket for each, or --mesh. If no more are running, and those are half of "
        "the mesh, add --despite-partition. If you are sure that this folder has signed "
        "everything itself, add --offline",
        needed, held.witnesses));
  }
  if (!held.out_of_touch.empty()) {
    throw BadInput(fmt::format(
        "the routers asked are out of touch with {}, and a rotation would drop a pardon or an order that is known only "
        "there; add a --socket for each, or for {} routers on that side, or take the risk with --despite-partition",
        incident::in_words(held.out_of_touch), needed));
  }
  return held;
}

// Prints what it has kept and disowned, or what the operator has yet to decide on.
ListChange change_lists(const KeyOptions& options, HeldSignatures held,
                        const std::function<ListChange(const Keeping&)>& action) try {
  ListChange change = action({{options.kept.begin(), options.kept.end()},
                              std::move(held.all),
                              options.adopted,
                              options.disowns_rest,
                              options.despite_partition,
                              options.is_offline,
                              std::move(held.convicts),
                              held.unheard});
  std::ranges::for_each(change.in_words, print_line);
  if (change.has_new_certificates && !held.unheard.empty()) {
    print_warning(
        fmt::format("the probes that {} may have stored can rest on other certificates that this folder lacked; "
                    "run `tally key keep` with their sockets, or with --mesh",
                    incident::in_words(held.unheard)));
  }
  return change;
} catch (const UnknownSignatures& unknown) {
  std::ranges::for_each(unknown.lines(), print_line);
  throw;
}

void rotate_key(const KeyOptions& options, const Target& target) {
  if (options.is_offline) require_word_on_convictions(options);
  require_certificates(options);
  std::optional<bool> wants_passphrase;
  if (options.has_passphrase || options.has_no_passphrase) wants_passphrase = options.has_passphrase;
  const ListChange change = change_lists(
      options, options.is_offline ? HeldSignatures() : held_by_enough_routers(options, target),
      [&](const Keeping& keeping) { return rotate_operator_key(options.folder, keeping, wants_passphrase); });
  print_line("The operator has a new key.");
  if (!change.why_no_retirement.empty()) {
    print_line(
        fmt::format("The old key has not signed its retirement ({}), so routers that keep it cannot learn of that.",
                    change.why_no_retirement));
  }
  print_hand_out(options, change);
  if (KeyFolder::is_rotating(options.folder))
    print_line("The folder signs nothing until `tally key confirm` finds that all routers have it.");
  for (const fs::path& old : retired_keys_in(options.folder)) print_line(fmt::format("Then delete {}.", old.string()));
}

void confirm_key(const KeyOptions& options, const Target& target) {
  KeyFolder::public_key_of(
      LockedFolder(options.folder));  // it is a folder, and a rotation that was cut short is finished
  if (!KeyFolder::is_rotating(options.folder)) return print_line("No rotation is waiting to be confirmed.");
  const bool has_asked_all = confirm_rotation(options.folder, target, options.despite_partition);
  print_line(options.despite_partition
                 ? "The folder signs again. A router that lacks operator.pub refuses that, and may miss verdicts."
                 : fmt::format("Every router {}has the new key, and the folder signs again.",
                               has_asked_all ? "" : "that is not convicted "));
}

void keep_old_signatures(const KeyOptions& options, const Target& target) {
  HeldSignatures held;
  if (options.kept.empty()) {
    const wire::OperatorKey key = KeyFolder::public_key_of(LockedFolder(options.folder));
    held = ask_for_signatures(target, options.folder, key);
  }
  const ListChange change = change_lists(options, std::move(held), std::bind_front(keep_signatures, options.folder));
  change.in_words.empty() ? print_line("All of that counts already.") : print_hand_out(options, change);
}

void add_keeping_options(CLI::App& command, const std::shared_ptr<KeyOptions>& options,
                         void (*action)(const KeyOptions&, const Target&)) {
  command.add_option("--adopt", options->adopted, "Keep this, of what routers hold and the folder has not signed")
      ->type_name("CODE");
  command.add_flag("--disown", options->disowns_rest, "The rest of that is a thief's: routers drop it");
  command.callback([options, action, target = add_target(command)] { action(*options, *target); });
}

// Each has options of its own, as the environment sets them for the commands that are not run too.
std::shared_ptr<KeyOptions> add_folder_option(CLI::App& command) {
  auto options = std::make_shared<KeyOptions>();
  command.add_option("--keys", options->folder, "The folder that `tally keygen` writes")
      ->type_name("DIR")
      ->envname("TALLY_KEYS")
      ->capture_default_str();
  return options;
}

void add_host_key_commands(CLI::App& group) {
  const auto options = std::make_shared<KeyOptions>();
  add_command(group, "new", "Make the private key of a router or a NOC, and print its public half",
              "tally key new /etc/tallymesh/router.key")
      ->callback([options] { new_key(*options); })
      ->add_option("FILE", options->file, "Where to write it")
      ->required();
  add_command(group, "show", "Print the public half of such a key", "tally key show /etc/tallymesh/router.key")
      ->callback([options] { show_key(*options); })
      ->add_option("FILE", options->file, "The private key")
      ->required();
}

void add_passphrase_command(CLI::App& group) {
  CLI::App* command = add_command(group, "passphrase",
                                  "Set or change the passphrase of the operator's key; in a new folder, make that key",
                                  "tally key passphrase --keys mesh");
  const auto options = add_folder_option(*command);
  command->add_flag("--remove", options->has_no_passphrase, "Leave the key without one");
  command->callback([options] { set_passphrase(*options); });
}

void add_rotate_command(CLI::App& group) {
  CLI::App* command = add_command(
      group, "rotate", "Replace the operator's key, even if it is lost. The old one can then sign nothing new",
      "tally key rotate --keys mesh --mesh mesh.yaml");
  const auto options = add_folder_option(*command);
  add_keeping_options(*command, options, rotate_key);
  command->add_flag("--despite-partition", options->despite_partition, "Go on though some routers are off or cut off");
  command
      ->add_flag("--offline", options->is_offline,
                 "Ask no router: this folder is no backup, and nobody else has signed")
      ->excludes("--socket", "--mesh", "--lab", "--adopt", "--disown", "--despite-partition");
  command->add_flag("--passphrase", options->has_passphrase, "Give the new key one, though the old had none");
  command->add_flag("--no-passphrase", options->has_no_passphrase, "Give it none, though the old had one or is lost")
      ->excludes("--passphrase");
  command
      ->add_option("--keep", options->kept,
                   "Evidence or pardons to keep too; offline, a folder of 0.1.0 needs all blame in force")
      ->type_name("FILE");
  command
      ->add_flag("--no-convictions", options->has_no_convictions,
                 "For such a folder: no router is convicted or accused")
      ->excludes("--keep");
}

void add_confirm_command(CLI::App& group) {
  CLI::App* command =
      add_command(group, "confirm", "After a rotation, check that every router has the new key, so that it may sign",
                  "tally key confirm --keys mesh --socket oslo.sock");
  const auto options = add_folder_option(*command);
  command->add_flag("--despite-partition", options->despite_partition, "Ask no router, and let it sign all the same");
  command->callback([options, target = add_target(*command)] { confirm_key(*options, *target); });
}

void add_keep_command(CLI::App& group) {
  CLI::App* command =
      add_command(group, "keep", "After a rotation, let something count that the old key signed and this folder lacks",
                  "tally key keep convicted_oslo.evidence");
  const auto options = add_folder_option(*command);
  add_keeping_options(*command, options, keep_old_signatures);
  command
      ->add_option("FILE", options->kept,
                   "Evidence, pardons or certificates that you know to be true; with none, routers are asked")
      ->excludes("--socket", "--mesh", "--lab", "--adopt", "--disown");
}

}  // namespace

void add_key_commands(CLI::App& app, int& /*status*/) {
  CLI::App* group = add_command(app, "key", "Make a host's own key; lock or replace the operator's",
                                "tally key new /etc/tallymesh/router.key")
                        ->require_subcommand(1);
  add_host_key_commands(*group);
  add_passphrase_command(*group);
  add_rotate_command(*group);
  add_confirm_command(*group);
  add_keep_command(*group);
}

}  // namespace tallymesh::cli
