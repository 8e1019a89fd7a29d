#include "operator/wall_clock.h"

namespace tallymesh {
namespace {

// The kernel's bound on the error starts here, returns here when the clock is set, and grows to it in nine hours unless
// a time service renews it.
constexpr long kUnboundedErrorUs = 16'000'000;

// Many versions of ntpd start with both errors at 16 microseconds, meaning seconds, before they have heard any server.
// The kernel then adds to the bound in whole steps. Others say that they are unsynchronised: unlike chrony they use the
// kernel's loop, and unlike timesyncd they estimate an error.
bool is_ntpd_starting(const timex& state) {
  constexpr long kMistakenErrorUs = 16;
  constexpr long kGrowthUs = 500;  // each second
  return (state.esterror == kMistakenErrorUs && state.maxerror % kGrowthUs == kMistakenErrorUs && state.offset == 0) ||
         ((state.status & STA_PLL) != 0 && (state.status & STA_UNSYNC) != 0 && state.esterror != 0);
}

}  // namespace

// Not by STA_UNSYNC, which chrony and timesyncd also set to keep the kernel from writing the hardware clock.
bool is_synchronised(const timex& state) {
  return state.maxerror < kUnboundedErrorUs && (state.status & STA_CLOCKERR) == 0 && !is_ntpd_starting(state);
}

// With no mode set, this changes nothing and needs no privilege.
bool is_kernel_clock_synchronised() {
  timex state{};
  return ::adjtimex(&state) >= 0 && is_synchronised(state);
}

}  // namespace tallymesh
