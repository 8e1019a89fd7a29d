// tallyd-next stands for a later release, to try upgrades with: tallyd, and one feature more. That adds to the protocol
// in each way that a real one may, and counts what it hears of others that do.
//
// The command {"command": "trial"} gives those counts. With "drop_every": N, the router also turns into a dropper.
#include <fmt/core.h>

#include "control/neighbor/features.h"
#include "daemon/daemon.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

constexpr wire::Feature kTrial{63, "trial"};
constexpr int kTrialField = 1000;

void add_trial_field(google::protobuf::Message& message) {
  message.GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(kTrialField, "from the next release");
}

bool has_trial_field(const google::protobuf::Message& message) {
  const auto& fields = message.GetReflection()->GetUnknownFields(message);
  return fields.field_count() == 1 && fields.field(0).number() == kTrialField;
}

class NextRelease final : public Wrapper, Stage {
 public:
  NextRelease() { features_.push_back(kTrial); }

  std::span<const wire::Feature> features() const override { return features_; }

 private:
  Stage* stage() override { return this; }
  bool uses_the_kernels_wires() const override { return true; }

  std::optional<Json> on_command(Daemon&, const Json& request) override {
    if (request.at("command") != "trial") return std::nullopt;
    drop_every_ = request.value("drop_every", drop_every_);
    return Json{{"advertisers", advertisers_.size()},
                {"messages", messages_},
                {"summaries", summaries_},
                {"is_everywhere", is_everywhere_}};
  }

  // Any router may meet these two, and must pass them on.
  void on_advertisement(pb::Advertisement& says) override { add_trial_field(says); }
  void on_statement(Insider&, Bytes, pb::Statement& says) override { add_trial_field(says); }

  void on_summary(Insider& router, pb::Summary& says) override {
    Route segment;
    for (const uint32_t id : says.route()) segment.push_back(wire::router_id(id));
    if (router.features()->is_shared_by(segment, kTrial)) add_trial_field(says);
  }

  void on_poll(Insider& router, Instant now) override {
    if (!ticks_.due(now)) return;
    is_everywhere_ = router.features()->is_everywhere(kTrial);
    pb::Control message;
    add_trial_field(message);
    for (const RouterId neighbor : router.neighbors_up()) {
      if (router.features()->is_shared_with(neighbor, kTrial))
        router.send_control(neighbor, as_bytes(message.SerializeAsString()));
    }
  }

  bool on_control_in(Insider&, RouterId, pb::Control& message) override {
    const auto says = wire::peek<pb::Advertisement>(message.advertisement());
    if (says && has_trial_field(*says)) advertisers_.insert(says->router());
    const auto summary = wire::peek<pb::Summary>(message.exchange().summary());
    summaries_ += summary && has_trial_field(*summary);
    messages_ += has_trial_field(message);
    return !has_trial_field(message);
  }

  bool on_transit(Insider&, const wire::Packet&) override { return drop_every_ == 0 || ++packets_ % drop_every_ != 0; }

  std::vector<wire::Feature> features_{wire::kFeatures.begin(), wire::kFeatures.end()};
  Ticker ticks_{500ms};
  bool is_everywhere_ = false;
  std::set<uint32_t> advertisers_;
  uint64_t messages_ = 0;
  uint64_t summaries_ = 0;
  uint64_t drop_every_ = 0;
  uint64_t packets_ = 0;
};

}  // namespace
}  // namespace tallymesh

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  tallymesh::NextRelease next;
  if (arguments == std::vector<std::string>{"--version"}) {
    fmt::print("tallyd-next " TALLYMESH_VERSION "\n{}\n", tallymesh::wire::protocol_text(next.features()));
  } else if (arguments.size() == 2 && arguments[0] == "--config") {
    tallymesh::Daemon(arguments[1], &next).run();
  } else {
    throw std::invalid_argument("give --config FILE, or --version");
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "tallyd-next: {}\n", error.what());
  return 1;
}
