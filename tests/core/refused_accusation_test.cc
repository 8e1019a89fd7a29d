// A contradiction that cannot be made into evidence.
#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

// k has been raised to 2, but c still has its old certificate, by which no segment of four can be accused. d signs that
// more has arrived than a has sent.
TEST(AContradictionThatTheLedgerRefuses, IsStillADebit) {
  Chain chain(4, 2);
  pb::Certificate old = wire::peek<pb::Certificate>(chain[2].self.certificate.envelope).value();
  old.set_max_adjacent(1);
  pb::Advertisement says;
  says.set_up("\3");
  const auto certificate = wire::Certificate::read(wire::certify(old, crypto::SecretKey({99}))).value();
  chain.topology.install(chain.clock.now(), std::make_shared<wire::Certificate>(certificate), says, {});
  chain[3].auditor.exchange.set_edit([](pb::Summary& summary) {
    if (summary.route_size() == 4) summary.mutable_arrived()->add_packets(1'000'000);
  });
  for (int second = 0; second < 60; ++second) {
    chain.send(100, 3);
    chain.wait(1s);
  }
  EXPECT_THAT(chain[0].verdicts(), testing::ElementsAre("lossy:a:b:c:d"));
}

}  // namespace
}  // namespace tallymesh::audit
