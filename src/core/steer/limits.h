// The steering loop's constants. journal/steering.md has the runs behind them.
#pragma once

#include "base/limits.h"

namespace tallymesh::limits {

// Buckets.
inline constexpr size_t kMostBuckets = 64;   // for one egress
inline constexpr size_t kFanOut = 4;         // a bucket that has grown too large becomes this many
inline constexpr double kBucketShare = 0.1;  // of a link: small enough to fit where there is a little room
inline constexpr size_t kMostWays = 8;       // side by side: equal routes, or the parts of a flow that fits no route

// Prices. A link that is just full costs about 1, since each packet that crosses it displaces another.
inline constexpr double kFullLoad = 1.05;  // the price rises from kNotedLoad to here
inline constexpr double kFullLoss = 0.1;   // our own loss that costs as much, whatever the link says of its load
inline constexpr double kFairness = 2;     // beyond that, times -log(share delivered): no link starves to spare others
inline constexpr double kHopPrice = 0.1;
inline constexpr double kMargin = 0.2;       // a move must gain this much, so that noise moves nothing
inline constexpr Duration kPriceLife = 10s;  // then a link is worth another probe, and home another look

// Measurement.
inline constexpr Duration kRecentTime = 1s;      // the half-life of recent loss and of rates
inline constexpr Duration kLastingTime = 4s;     // and of usual load and loss: well beyond a customer's burst
inline constexpr double kFewPackets = 4;         // fewer show neither a rate nor a loss
inline constexpr double kToleratedLoss = 0.002;  // is not worth a reordering
inline constexpr double kStarvingLoss = 0.15;    // for kLastingTime: then a bucket tries what is excluded without blame
inline constexpr double kDesperateLoss = 0.4;    // and with this much, its own suspects too: they could hardly be worse

// The loop.
inline constexpr Duration kSteeringRound = 250ms;  // with one path search for all small buckets
inline constexpr size_t kSearchesPerRound = 4;     // for large or suspicious ones
inline constexpr double kPacketsPerProbe =
    800;  // beside one every other round. With more, buckets only chase each other

// Claims. journal/reservations.md has the runs behind these and the next.
inline constexpr double kClaimedLoss = 0.0125;  // well under the 2% of promise 2, so that chance cannot hide that
inline constexpr size_t kLossOccasions = 6;  // losses, each at least kLossSpacing after the last: more than one burst
inline constexpr Duration kLossSpacing = 250ms;
inline constexpr double kSingledOut = 3;      // times what the rest of the route loses
inline constexpr size_t kLossWatches = 16;    // for one route
inline constexpr ptrdiff_t kMostClaims = 32;  // of each reason, for one egress: every packet is compared with them

// Reservations.
inline constexpr size_t kReservationSlots = 8;  // for one ingress, which bounds what it can make others hold
inline constexpr Duration kReservationLife = 60s;
inline constexpr Duration kIdleReservation = kReservationLife / 4;  // unused for this long, it is not renewed
inline constexpr double kReservableShare = 0.8;     // of a link: the rest is for datagrams' headers, repair and control
inline constexpr double kWeakerShare = 0.125;       // of that, kept for each weaker reason: enough for thin routes
inline constexpr double kLeastRequest = 2500;       // bytes a second, so that a thin flow's largest packet fits
inline constexpr double kBytesPerRequest = 50'000;  // of claimed packets: a request and its grants are 1% of that
inline constexpr Duration kReservedBurst = 400ms;   // of its rate: even the largest is sent before it is kLate
inline constexpr Duration kGrantHop = 150ms;        // for a grant to cross a link, and the last packets to come back
inline constexpr size_t kLongestReservedRoute = 16;  // routers: it bounds how long a cut, and so a newcomer, waits
inline constexpr size_t kLargestRequest = 128;       // bytes: twice what such a route needs

}  // namespace tallymesh::limits
