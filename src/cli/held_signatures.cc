#include "cli/held_signatures.h"

#include <sodium.h>

#include <mutex>

#include "cli/incident/signed_map.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "wire/certificate.h"

namespace tallymesh::cli {

HeldSignatures ask_for_signatures(const Target& target, const std::filesystem::path& keys,
                                  const wire::OperatorKey& key) {
  HeldSignatures held;
  wire::SignatureIds seen;
  std::mutex mutex;
  const incident::Answers all = target.whole_mesh(keys).ask([&](const incident::Contact& router) {
    const bool is_running = incident::status_in(router.client.status()).state() == "running";
    const Json reply = router.client.call({{"command", "signed"}});
    const std::string its_key = reply.at("key");
    const std::scoped_lock lock(mutex);
    for (const char* kind : {"certificates", "pardons", "orders"}) {
      for (const Json& hex : reply.at(kind)) {
        pb::Signed envelope = incident::signed_in(hex);
        // An id covers both parts run together. A liar that cuts them elsewhere must not hide the true one.
        if (envelope.signature().size() == crypto_sign_BYTES && seen.insert(wire::signature_id(envelope)).second)
          held.all.push_back(std::move(envelope));
      }
    }
    if (is_running && router.unproven_name.empty() && router.shared_name.empty()) ++held.witnesses;
    return Json(its_key);
  });
  report_silence(all.silent, all.answers.size());
  for (const auto& [router, hex] : all.answers) {
    const auto its_key = wire::public_key(from_hex(hex.get<std::string>()).value_or(""));
    if (its_key && (its_key == key.current() || key.has_retired(*its_key))) continue;
    throw BadInput(keys, router +
                             " has an operator's key that this folder does not know. If the folder is older than a "
                             "rotation, put back the latest, or copy in the latest operator.pub and remove "
                             "operator.key. If that router lies, leave it out");
  }
  return held;
}

bool has_routers(const Target& target) try {
  target.lab_folder();
  return true;
} catch (const BadInput&) {
  return false;
}

}  // namespace tallymesh::cli
