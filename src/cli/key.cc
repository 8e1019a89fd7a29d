// `tally key`: a host's own key, and the care of the operator's.
#include <fmt/format.h>

#include <set>

#include "cli/commands.h"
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
};

void show_key(const KeyOptions& options) {
  print_line(public_half_text(crypto::SecretKey(read_private_key(options.file)).public_keys()));
}

void new_key(const KeyOptions& options) {
  if (fs::exists(fs::symlink_status(options.file)))
    throw BadInput(options.file, "this file is there already; `tally key show` prints its public half");
  write_private_key(options.file, fresh_secret(), true);
  show_key(options);
}

std::optional<std::string> new_passphrase_if(bool is_wanted) {
  return is_wanted ? std::optional(ask_for_new_passphrase()) : std::nullopt;
}

void set_passphrase(const KeyOptions& options) {
  const fs::path file = fs::path(options.folder) / "operator.key";
  if (KeyFolder::is_new(options.folder) && !options.has_no_passphrase) {
    KeyFolder::create(options.folder, ask_for_new_passphrase());
    return print_line(fmt::format("{} is the key of a new mesh, and has that passphrase.", file.string()));
  }
  const crypto::Secret seed = read_operator_secret(file);
  write_file(file, operator_secret_text(seed, new_passphrase_if(!options.has_no_passphrase)),
             {.owner_only = true, .durable = true});
  print_line(file.string() +
             (options.has_no_passphrase ? " has no passphrase now." : " has that passphrase now. Its backups do not."));
}

void print_hand_out(const KeyOptions& options) {
  print_line(
      fmt::format("Copy {}/operator.pub to /etc/tallymesh on every router, and reload tallyd, in any order. Copy it to "
                  "each NOC too.",
                  options.folder));
}

std::set<fs::path> retired_keys_in(const fs::path& folder) {
  std::set<fs::path> files;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(folder, absent)) {
    if (file.filename().string().starts_with("operator.key.retired-")) files.insert(file);
  }
  return files;
}

void print_kept(const std::string& what) { print_line("kept: " + what); }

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

// A rotation that was cut short has moved the old key aside already.
void rotate_key(const KeyOptions& options) {
  require_word_on_convictions(options);
  const fs::path file = fs::path(options.folder) / "operator.key";
  const bool was_locked =
      fs::exists(file) ? is_locked(file) : std::ranges::any_of(retired_keys_in(options.folder), is_locked);
  rotate_operator_key(options.folder, new_passphrase_if(options.has_passphrase || was_locked),
                      {options.kept.begin(), options.kept.end()}, print_kept);
  print_line("The operator has a new key.");
  print_hand_out(options);
  print_line("Hand out no new certificate or pardon until all have it.");
  for (const fs::path& old : retired_keys_in(options.folder)) print_line(fmt::format("Then delete {}.", old.string()));
}

void keep_old_signatures(const KeyOptions& options) {
  const auto added = keep_signatures(options.folder, {options.kept.begin(), options.kept.end()});
  std::ranges::for_each(added, print_kept);
  added.empty() ? print_line("All of that counts already.") : print_hand_out(options);
}

}  // namespace

void add_key_commands(CLI::App& app, int& /*status*/) {
  const auto options = std::make_shared<KeyOptions>();
  CLI::App* group = add_command(app, "key", "Make a host's own key; lock or replace the operator's",
                                "tally key new /etc/tallymesh/router.key")
                        ->require_subcommand(1);
  const auto add = [&](const std::string& name, const std::string& purpose, const std::string& example, auto* action) {
    return add_command(*group, name, purpose, "tally key " + name + example)->callback([=] { action(*options); });
  };
  const auto with_folder = [&](CLI::App* command) {
    command->add_option("--keys", options->folder, "The folder that `tally keygen` writes")
        ->type_name("DIR")
        ->envname("TALLY_KEYS")
        ->capture_default_str();
    return command;
  };
  add("new", "Make the private key of a router or a NOC, and print its public half", " /etc/tallymesh/router.key",
      new_key)
      ->add_option("FILE", options->file, "Where to write it")
      ->required();
  add("show", "Print the public half of such a key", " /etc/tallymesh/router.key", show_key)
      ->add_option("FILE", options->file, "The private key")
      ->required();
  with_folder(add("passphrase", "Set or change the passphrase of the operator's key; in a new folder, make that key",
                  " --keys mesh", set_passphrase))
      ->add_flag("--remove", options->has_no_passphrase, "Leave the key without one");
  CLI::App* rotate =
      with_folder(add("rotate", "Replace the operator's key, even if it is lost. The old one can then sign nothing new",
                      " --keys mesh", rotate_key));
  rotate->add_flag("--passphrase", options->has_passphrase, "Give the new key one, though the old had none");
  rotate
      ->add_option("--keep", options->kept,
                   "For a folder of 0.1.0 or from a backup: the evidence of all blame in force")
      ->type_name("FILE");
  rotate
      ->add_flag("--no-convictions", options->has_no_convictions,
                 "For such a folder: no router is convicted or accused")
      ->excludes("--keep");
  with_folder(add("keep", "After a rotation, let something count that the old key signed and this folder lacks",
                  " convicted_oslo.evidence", keep_old_signatures))
      ->add_option("FILE", options->kept, "Evidence, pardons or certificates that you know to be true")
      ->required();
}

}  // namespace tallymesh::cli
