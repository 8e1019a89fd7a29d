// How often the egress c reports on a thin run from a, in a mesh that its certificate calls large.
#include <gtest/gtest.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

class AThinRunInALargeMesh : public testing::Test, count::Observer, count::SentRuns::Listener {
 protected:
  static constexpr Duration kSpacing = 40ms;

  AThinRunInALargeMesh() {
    chain_[2].self.certificate.mesh_size = 640;
    pb::Advertisement says;
    says.set_up("\xff");
    chain_.topology.install(chain_.clock.now(), std::make_shared<wire::Certificate>(chain_[2].self.certificate), says,
                            {});
    chain_[2].tallies.egress.set_sender([this](Bytes report) {
      ++reports_;
      tallies_.on_report(wire::Report::skim(report).value());
    });
  }

  // The probes that thin runs share are not sent, as if other runs had them.
  void send_for(Duration time, bool arrive = true, wire::Class traffic_class = wire::Class::kOrdinary) {
    for (; time > 0s; time -= kSpacing, chain_.wait(kSpacing)) {
      Buffer frame;
      tallies_.stamp(frame, chain_.whole(), {.traffic_class = traffic_class});
      frame.resize(100);
      if (arrive) chain_[2].tallies.egress.on_packet(wire::Packet::parse(frame).value(), 0s);
    }
  }
  bool is_overdue() {
    tallies_.poll();
    return damages_ > 0;
  }

  int reports_ = 0;

 private:
  void on_outcomes(const Route&, std::span<const count::Outcome>) override {}
  void on_report(const Route&, std::span<const wire::Note>) override {}
  void on_damage(const Route&, const count::Damage&) override { ++damages_; }
  void on_disorder(const Route&, std::string_view, bool) override {}
  void on_link_failure(const Route&, size_t) override {}

  Chain chain_{3};
  count::SentRuns tallies_{chain_[0].context, *this, *this};
  int damages_ = 0;
};

TEST_F(AThinRunInALargeMesh, IsReportedOnEverySixSecondsAndNotMissedMeanwhile) {
  send_for(17s);
  EXPECT_EQ(reports_, 2);
  EXPECT_FALSE(is_overdue());
}

TEST_F(AThinRunInALargeMesh, IsReportedOnEveryThreeSecondsIfItIsProtected) {
  send_for(17s, true, wire::Class::kProtected);
  EXPECT_EQ(reports_, 5);
}

TEST_F(AThinRunInALargeMesh, IsReportedOnAtOnceAfterALoss) {
  send_for(1s);
  send_for(kSpacing, false);
  send_for(kSpacing);
  EXPECT_EQ(reports_, 1);
}

TEST_F(AThinRunInALargeMesh, IsMissedWithinSevenSecondsIfAllOfItIsSwallowed) {
  send_for(6700ms, false);
  EXPECT_TRUE(is_overdue());
}

}  // namespace
}  // namespace tallymesh::audit
