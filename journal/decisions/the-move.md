# Folders for two planes, and the field's words

**The problem.** The core's eleven folders forbade little: nearly every pair had an include, and the packet's path stood on top of the control plane. The daemon had 150 files in one folder.
And the code spoke a language of its own, which a table of 36 rows translated.

**What was done.** [A script](the-move.py) moved and renamed everything at once, on 72e35819. It rewrites identifiers, comments, includes, links and the planted bugs, and never a string literal or a name from a .proto file.
So signed names, store keys, JSON and metrics cannot have changed. It reports each file in which two old names would become one, as that could hide one variable behind another. The build files and the architecture's test were edited by hand.

| weighed | why not |
|---|---|
| A namespace for each new folder | Every unqualified use would have to be found, which takes a compiler's view. A namespace is a subject, such as `link`, and may have files in both planes |
| A library for each folder | The planes still include each other. The core above `wire` is one library, and a test keeps the order |
| Rename claim, doubt, shun, line, share, judge, pace and repair | The first six have other senses in the same files, so a script would spoil sentences. The last two are the field's words too. The glossary has those that cross files |
| Rename `Greeting`, `MusterAnswer`, `Canvass` and `roll_call` in messages.proto | A signature covers its message's name, and the status counts control bytes by the field's |

**What is left.** `boundary` does not exist yet. [A list](../../tests/architecture/upward-includes.txt) holds each include that points the wrong way, and may only shrink.

## The words of older pages

Pages and patches from before the move use the old paths, and the words on the left.

| old | in the manual | old | in the manual |
|---|---|---|---|
| greeting | handshake message | stamp | route header |
| receipt, repair | ACK, retransmission | marker | route probe |
| parcel | a datagram's content | marks | a frame's dates and flags |
| floor, in `link` | window base | floor, in `tally`; kept | guaranteed rate; within it |
| line | an ingress's sub-queue | claim; rescued | victim; victim of an attack |
| pace | measured capacity | repeats | resends on a backup route |
| tally | which packets of a run arrived | blemish | what a report says is wrong |
| census, slate | a segment's counters | share, of a summary | bin |
| plea | overflow reported on a summary | ration | outage budget |
| backstop | the account's 1.7% | hearsay | withheld verdicts |
| inquest | investigating | examiner, cross-examination | test copies |
| home; dear | primary route; costly | shun, doubt | avoid where there is room |
| judge, of a segment | its upstream end | island | partition |
| roll call; muster | sync barrier; conviction poll | canvass | signed answers |
| mark; whole store | mark file; current store | seal, in `wire` | encrypt or authenticate |
| judge, of an epoch | arbiter | `Budget`; "in hand" | token bucket; burst |
