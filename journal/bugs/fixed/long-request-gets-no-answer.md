# long-request-gets-no-answer: a request of over 1 MiB on the control socket hung for 10 s

**State:** fixed.

**How it showed.** In the new test of limits, a client that sent 10 MiB was neither refused nor cut off. The router went on forwarding.

**Cause.** The first MiB was parsed as the request, and the parser's error quoted it. So the router waited to write a megabyte to a client that was still writing. A first MiB that happened to be whole JSON was obeyed.

**Fix.** It is refused unparsed, in one short line.

**Test.** `test_a_request_on_the_control_socket` in `test_oversize_input.py`.

**Cost.** None.
