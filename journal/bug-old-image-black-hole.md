# old-image-black-hole: a router from an image of before it had prefixes draws their traffic, and discards it

**State:** fixed.

**How it showed.** A tester read it in the code. In a test, a restored router took all traffic for a prefix away from a second egress that also serves it.

**Cause.** A router [follows its later certificate](bug-old-image-cut-off.md), and so advertises that one's prefixes. But files without prefixes name no TUN device, and what such a router should deliver is discarded.

**Fix.** Its advertisement then says `cannot_deliver`, and ingresses give its prefixes to other owners, as for a router that is down. It still carries transit.

**Test.** `ARouterFromAnImageOfBeforeItHadPrefixes.*`, in `tests/hostile/old_image_test.cc`. It was not tried with real TUN devices.

**Cost.** One more field, which older routers ignore. A liar gains nothing: it can already give up its prefixes by going down.
An image that had other prefixes has a device, and delivers to its host, whose routes may be as old.
