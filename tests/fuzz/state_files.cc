// The files beside the ledger, which a disk may have spoiled: the count of commits, and the customers' counts.
#include "daemon/customers/customer_files.h"
#include "daemon/store/commit_count.h"
#include "folder.h"
#include "fuzz.h"

namespace tallymesh {

void fuzz(Bytes input) {
  static const fuzzing::Folder folder;
  const google::protobuf::LogSilencer quiet;
  folder.put("commits", input);
  CommitCount count(folder.path);
  const uint32_t commits = count.read().value_or(0);
  const Entries spares = count.read_spares();
  require(count.write(commits, spares) && count.read() == commits && count.read_spares() == spares,
          "the count and its spares survive being written over what was there");

  folder.put("customers-1.counts", input);
  const CustomerFiles::Answer answer = CustomerFiles(folder.path).read("a", 0, 1e12);
  for (const pb::Loss& loss : answer.sum.losses()) require(loss.customer() == "a", "an answer is about one customer");
}

}  // namespace tallymesh
