# route-survives-restart: a prefix that was taken out of `routes` survived a restart

**State:** fixed.

**How it showed.** The service manager holds the TUN device through a restart. The new tallyd added its routes, and those of the old
configuration stayed until the next stop.

**Cause.** tallyd removed only the routes that the same process had added.

**Fix.** When it reads the kernel's table, it removes each route that looks like its own and is not in `routes`: straight into the device,
with metric 2048 and the protocol `boot`.

**Test.** `tests/e2e/test_stale_routes.py -k taken_out`. It fails without the fix. Routes with another metric, another protocol or a gateway
stay.

**Cost.** A route that an operator adds by hand in exactly that form is removed too.

**Second reader.** By reading: a route added by hand in that form goes whenever the table is next read, which may be long after, and not
only at a start. The guide reserves the metric, and the changelog now says so. Removing and reloading share a lock, so a route that a reload
adds cannot be taken for an old one.
