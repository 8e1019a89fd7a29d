# checked-trains: TCP segments that a network card had joined and checked were dropped

**State:** fixed.

**How it showed.** Found by a tester, by reading. It was not seen on a real card.

**Cause.** The kernel may hand over a joined packet marked only as checked (`DATA_VALID`), without saying where TCP begins. The segmenter took that for nonsense.

**Fix.** It finds TCP from the IP header, and begins the checksum itself. Cards do not join packets that have extension headers.

**Test.** `TcpOffload.CutsATrainThatANetworkCardHasJoinedAndChecked`.

**Cost.** None.

**Second reader.** A tester read the change for short and malformed packets, and found no fault. No card that joins segments was at hand, so it is still untried on a real one.
