# train-overruns-the-buffer: a train that is cut into small datagrams is written past the socket's buffer

**State:** fixed.

**How it showed.** A tester saw it under AddressSanitizer, with `datagram_bytes: 65507` and one narrow wire.

**Cause.** The socket made room for the largest datagram, whatever size was asked for. A parcel that was filled for large datagrams grows beyond that when it is cut into small ones.

**Fix.** It makes room for the size asked for, and an invariant bounds that by the buffer. A train that is too long for the kernel was already sent piece by piece.

**Test.** `AUdpSocket.MakesRoomForATrainThatIsLongerThanAnyDatagram`. It fails with the fix taken out.

**Cost.** None.
