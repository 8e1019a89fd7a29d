# Fuzzing a router, not only its decoders

**Problem.** Every datagram is authenticated and most messages are signed, so random bytes die at the first check. The
peer to fear holds a real key.

**What is fuzzed.** The decoders and file parsers take raw bytes. Two more targets read their input as a script:

- `hostile_neighbor` starts four real routers, one with a Stage that spoils genuine packets, reports, statements and
  control messages, signs what it likes, and splices what it has heard into accusations. It also damages a correct
  router's disk. The check is promise 1, besides the sanitizers.
- `session` tags any footer and chunk with the link's key. A Stage sits above that layer and cannot reach it.

Each input gets new routers, so that a finding replays from one file. The price is speed: about 25 inputs a second on a
core, against 5,000 for `session` and 140,000 for `datagram`.

**Can it fail?** With the test that two statements are comparable taken out of the router, replaying the corpus stopped
at "only h is blamed". That input is now a seed.

**Findings.** None in the first runs: 36,000 scripts for `hostile_neighbor`, 470,000 for `session`, and 240,000 to 2.9
million inputs for each of the others. The scripts last seconds, so they never reached what takes longer: declaring a link
lossy, closing an idle run, a stall, a pardon. `tally sim fuzz` is for those. What did find a bug was running the ordinary
suite under AddressSanitizer: Asio chose its allocator by the order of includes, so one file freed what another had
got from `new`.

## The decoders since 0.1.0

| decoder | target |
|---|---|
| pieces and trains; notices and circuits' checks; queries | `datagram` and `session`; `frame`; `query` |
| repeats, whole or in halves | `repeats`, which was missing |
| the packed lists of offers | `offers`. `hostile_neighbor` could reach them only by luck |
| the count of commits with its spares, and the customers' counts | `state_files`, which was missing |
| a status in parts | `status_parts`, which was missing |
| the roster, and the settings that `keygen` reads back | added to `configuration` |
| orders, drains and kept admissions | plain Protocol Buffers, which `hostile_neighbor` sends or spoils |

The kernel's answers, the NOC's questions and the mark got `netlink`, `request` and `mark` later. The last [found an overflow](../bugs/fixed/wild-mark-overflows.md). The NOC's greeting is OpenSSL's, and has none.

The targets of the table found nothing in one run of 20 s each, which is 16,000 to 147,000 inputs. No bug was planted to show that they can.

**A second reader** found that the edited targets `configuration` and `session` lose no input and no check.
