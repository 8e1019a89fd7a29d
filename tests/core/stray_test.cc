// Whom the ingress a takes for the victim of a forgery that reaches c, when two customers share the run.
#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr count::Sender kBystander{.customer = CustomerId{7}, .length = 300};
constexpr count::Sender kVictim{.customer = CustomerId{8}, .length = 1000};

class AForgery : public testing::Test {
 protected:
  AForgery() {
    egress_.set_sender(
        [this](Bytes report) { chain_[0].tallies.ingress.on_report(wire::Report::skim(report).value()); });
  }

  Buffer send(count::Sender sender) {
    Buffer frame;
    chain_[0].tallies.ingress.stamp(frame, chain_.whole(), sender);
    frame.resize(100);
    return frame;
  }
  void deliver(Bytes frame) { egress_.on_packet(wire::Packet::parse(frame).value(), 0s); }
  void forge(Bytes frame) { egress_.on_forged(wire::RouteHeader::parse(frame).value()); }
  // Each customer, with its packets that were dropped, altered, invented and duplicated.
  std::vector<std::string> harm() const {
    std::vector<std::string> all;
    for (const auto& [route, customer, harm] : ingress_.investigation.worst_harm(10)) {
      all.push_back(std::to_string(static_cast<int>(customer)) + ":");
      for (const uint64_t packets : harm.packets) all.back() += " " + std::to_string(packets);
    }
    return all;
  }
  size_t size_of_copies() {
    const auto [routes, bytes] = ingress_.copy_tester.copies(RouterId{2}, kVictim.customer, kVictim.length);
    return routes.empty() ? 0 : bytes;
  }

  Chain chain_{3};
  Auditor& ingress_ = chain_[0].auditor;
  count::ReceivedRuns& egress_ = chain_[2].tallies.egress;
};

// The route may be barred before another packet or report can cross it.
TEST_F(AForgery, IsChargedToItsOwnCustomerAtOnceAndOnlyOnce) {
  deliver(send(kBystander));
  forge(send(kVictim));
  EXPECT_THAT(harm(), ElementsAre("8: 0 1 0 0"));
  egress_.poll();
  deliver(send(kBystander));
  EXPECT_THAT(harm(), ElementsAre("8: 0 1 0 0"));
  EXPECT_EQ(size_of_copies(), kVictim.length);
}

TEST_F(AForgery, IsReportedAtOnceThoughGapsHaveUsedUpTheReportsButOnlyTheFirstTime) {
  for (int gap = 0; gap < 2 * limits::kEarlyReports; ++gap) {
    send(kBystander);
    deliver(send(kBystander));
  }
  forge(send(kVictim));
  EXPECT_THAT(harm(), testing::Contains("8: 0 1 0 0"));
  forge(send(kVictim));
  EXPECT_THAT(harm(), testing::Contains("8: 0 1 0 0"));
}

TEST_F(AForgery, OfTheFirstPacketOfARunIsChargedToo) {
  forge(send(kVictim));
  EXPECT_THAT(harm(), ElementsAre("8: 0 1 0 0"));
}

TEST_F(AForgery, IsNoneIfTheEgressHasBootedSince) {
  const Buffer stale = send(kVictim);
  chain_[2].self.boot = BootId{77};
  EXPECT_FALSE(egress_.on_forged(wire::RouteHeader::parse(stale).value()));
  EXPECT_THAT(harm(), IsEmpty());
  Buffer fresh;
  EXPECT_EQ(chain_[0].tallies.ingress.stamp(fresh, chain_.whole(), kVictim), BootId{77});
  EXPECT_NE(wire::RouteHeader::parse(fresh)->run, wire::RouteHeader::parse(stale)->run);
}

TEST_F(AForgery, CannotTakeTheIngressBackToAnEarlierBootByAnOldReport) {
  std::vector<Buffer> reports;
  egress_.set_sender([&](Bytes report) { reports.emplace_back(report.begin(), report.end()); });
  for (const BootId boot : {BootId{77}, BootId{79}}) {
    const Buffer stale = send(kVictim);
    chain_[2].self.boot = boot;
    egress_.clear();
    forge(stale);
    chain_[0].tallies.ingress.on_report(wire::Report::skim(reports.back()).value());
  }
  send(kVictim);
  chain_[0].tallies.ingress.on_report(wire::Report::skim(reports.front()).value());
  Buffer fresh;
  EXPECT_EQ(chain_[0].tallies.ingress.stamp(fresh, chain_.whole(), kVictim), BootId{79});
}

TEST_F(AForgery, IsAnInventionIfTheRealPacketComesAfterAll) {
  deliver(send(kBystander));
  const Buffer real = send(kVictim);
  forge(real);
  deliver(real);
  for (size_t packet = 0; packet < limits::kReportPackets; ++packet) deliver(send(kBystander));
  EXPECT_THAT(harm(), ElementsAre("8: 0 0 1 0"));
}

TEST_F(AForgery, OfAPacketLongSettledIsChargedToNobodyAndHasEveryoneCopied) {
  const Buffer old = send(kVictim);
  deliver(old);
  for (size_t packet = 0; packet < limits::kReportPackets; ++packet) deliver(send(kBystander));
  forge(old);
  EXPECT_THAT(harm(), IsEmpty());
  EXPECT_EQ(chain_[0].suspicions.size(), 1);
  EXPECT_EQ(size_of_copies(), kVictim.length);
}

}  // namespace
}  // namespace tallymesh::audit
