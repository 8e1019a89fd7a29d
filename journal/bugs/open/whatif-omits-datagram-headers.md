# whatif-omits-datagram-headers: a forecast is too low, and finds room that is not there

**State:** not reached.
**Known issue:** `tally whatif` leaves the datagrams' headers out of a link's load. With packets of 400 bytes the true load is a quarter higher than the forecast. So it can say "There is room" of a link that then overflows.

**How it showed.** A tester sent packets of 728 bytes. The forecast for a drain was 98%, the load became 110%, and the customer lost 10.6%.
It is also why [the forecast's test failed one run in ten](../../runs/strict-again.md#the-forecast).

**Cause.** A bucket's rate has each packet's route header and tag, but neither the header of the datagram that carries it nor the underlay's. A link's load and capacity count both.

**To try.** Count packets for each bucket too, and add the headers of as many datagrams as they fill. Steering's `has_room` uses the same rates.

**Test.** `test_it_does_so_for_small_packets_too` in `test_whatif.py` is expected to fail. The test before it holds with packets of 1,280 bytes.
