-- Wireshark dissector for the datagrams between Tallymesh routers: see the headers in src/core/wire.
-- Datagrams are authenticated but not encrypted, so no key is needed, and no tag is checked.
--
--   wireshark -X lua_script:tools/wireshark/tallymesh.lua       or copy it to ~/.local/lib/wireshark/plugins
--   tallymesh.route == 7 && tallymesh.missing             reports of loss on routes through router 7
local tallymesh = Proto("tallymesh", "Tallymesh")

local PORT, GREETING, SEALED, PIECE, LINK_PROBE = 7475, 0x91, 0x92, 0x93, 0x94
local HEADER_SIZE, TAG_SIZE, GREETING_TAG_SIZE, LEAST_FOOTER = 9, 12, 16, 6
local TICKET_SIZE = 6
local NOTHING, FRAMES, CHUNK, TAIL = 0, 1, 2, 3
local HAS_TIME, HAS_LAG, HAS_STRAY, HAS_DELAY, DROPPED_SOME, DROPPED_ALL, HAS_LOAD = 3, 6, 3, 4, 1, 2, 4 -- bit numbers
local HAS_COVERED, SHORT_HAS_LOAD = 4, 3
local MOST_SKIPPED = 64 -- counters, between two datagrams of a train
local PACKET, REPORT = 1, 0
local COUNT_FOLLOWS = 63 -- in place of the number of routers, which is then the next byte
local PACKED_REPORT, SHORT_REPORT = 0, 1 -- a frame's whole first byte
local HAS_CARRIED, HAS_MARKED, HAS_BOOT = 0, 5, 7

local function has(flags, number) return bit.band(flags, bit.lshift(1, number)) ~= 0 end

local fields = {}
local function field(name, kind, label, ...)
  fields[name] = ProtoField[kind]("tallymesh." .. name, label, ...)
end
field("type", "uint8", "Type", base.HEX, {[GREETING] = "greeting", [SEALED] = "sealed", [PIECE] = "piece",
                                          [LINK_PROBE] = "link probe"})
field("sender", "uint16", "Sender")
field("greeting", "bytes", "Greeting")
field("counter", "uint64", "Counter")
field("tag", "bytes", "Tag")
field("content", "uint8", "Content", base.DEC,
      {[NOTHING] = "nothing", [FRAMES] = "frames", [CHUNK] = "control", [TAIL] = "tail of a train"}, 3)
field("probe", "bool", "Probe", 8, nil, 4)
field("caught_up", "bool", "Sender has caught up", 8, nil, 0x80)
field("number", "uint32", "Number")
field("floor", "uint16", "Floor, below the number by")
field("pieces", "uint8", "Pieces in the train")
field("piece", "uint8", "Piece")
field("piece_bytes", "uint16", "Bytes in each piece")
field("attempt", "uint8", "Attempt")
field("ticket", "bytes", "Ticket")
field("digest", "bytes", "Digest of the pieces")
field("covered", "uint32", "Has a receipt for all before")
field("time", "absolute_time", "Mesh time", base.UTC)
field("lag", "int64", "Lag of the last time heard (µs)")
field("receipt", "uint32", "Receipt for all before")
field("held", "uint8", "Held (ms)")
field("taken_sum", "uint32", "Sum of what was taken", base.HEX)
field("gap", "string", "Except")
field("received", "uint16", "Received on the wire (256 bytes)")
field("chunk", "uint32", "Chunk of the control stream")
field("control", "bytes", "Control bytes")
field("message", "string", "Message")
field("verdict", "string", "Verdict")
field("segment", "string", "Segment")
field("interval", "uint32", "First interval")
field("intervals", "uint32", "Intervals")
field("answer", "bool", "Answer")
field("blind", "bool", "No evidence, as a repeat is")
field("saw_full", "bool", "The link by which packets arrived was full")
field("counted_from", "uint32", "Counted from interval")
field("objections", "uint32", "Objections to the overflow that is pleaded")
field("sent", "uint64", "Sent")
field("arrived", "uint64", "Arrived")
field("all_arrived", "bool", "As many arrived as the opening says were sent")
field("by_interval", "string", "In each interval")
field("protected", "string", "Protected, in each interval")
field("overflows", "string", "Overflow at each inner router")
field("frame", "uint8", "Frame", base.DEC, {[PACKET] = "packet", [REPORT] = "report or notice"}, 0x80)
field("route", "uint16", "Router")
field("run", "uint32", "Run", base.HEX)
field("sequence", "uint32", "Sequence", base.DEC)
field("ecn_capable", "bool", "ECN-capable", 8, nil, 0x40)
field("stamped", "uint32", "Stamped (ms)", base.DEC, nil, 0x0fffffff)
field("rank", "uint8", "Rank", base.DEC, nil, 0xf0)
field("packet_tag", "bytes", "Packet's tag")
field("payload", "bytes", "Encrypted packet")
field("teller", "uint8", "Position of the router that tells")
field("stranded", "uint32", "Time of the first stranded packet (ms)")
field("silent", "uint8", "Its next link is silent")
field("first", "uint32", "First sequence")
field("count", "uint32", "Count")
field("since", "uint32", "Since (ms)")
field("class", "uint32", "Class", base.DEC, {[0] = "ordinary", "protected", "expedited"}, 0xc0000000)
field("congested", "bool", "Congestion mark", 16, nil, 0x8000)
field("untraced", "bool", "No longer traced", 8, nil, 1)
field("date", "int32", "Counted out, after the timestamp (ms; the nearest router first)")
field("marked", "uint32", "Marked")
field("undelivered", "uint32", "Dropped by the egress")
field("boot", "uint64", "The egress's boot", base.HEX)
field("stray", "uint32", "Stray")
field("missing", "string", "Missing")
field("delay", "uint32", "Held up by (ms)")
field("reordered", "bool", "Reordered", 8, nil, 64)
field("forged", "string", "Forged")
field("doubled", "string", "Doubled")
field("note", "uint8", "Loss note from position")
field("carried", "uint8", "Carried while the link was full, in 10 ms of its capacity")
field("recent_load", "uint8", "Recent load of the next link, in 64ths of its capacity")
field("usual_load", "uint8", "Usual load of the next link, in 64ths of its capacity")
field("dropped", "string", "Dropped from a full queue")
tallymesh.fields = fields

local malformed = ProtoExpert.new("tallymesh.malformed", "Malformed", expert.group.MALFORMED, expert.severity.ERROR)
tallymesh.experts = {malformed}

-- Reads forward through part of a datagram, and raises an error at its end.
local Reader = {}
Reader.__index = Reader

function Reader.new(tvb, from, to) return setmetatable({tvb = tvb, at = from, to = to}, Reader) end

function Reader:left() return self.to - self.at end

function Reader:part(size)
  assert(size >= 0 and size <= self:left())
  self.at = self.at + size
  return Reader.new(self.tvb, self.at - size, self.at)
end

function Reader:take(size) return self.tvb(self:part(size).at, size) end

function Reader:since(start) return self.tvb(start, self.at - start) end

function Reader:varint()
  local value = 0
  for shift = 0, 63, 7 do
    local byte = self:take(1):uint()
    value = value + byte % 128 * 2 ^ shift
    if byte < 128 then return value end
  end
  error("overlong varint")
end

function Reader:show(tree, name, size)
  local range = self:take(size)
  local item = tree:add_le(fields[name], range)
  return size <= 4 and size > 0 and range:le_uint() or nil, item
end

function Reader:show_varint(tree, name)
  local start, value = self.at, self:varint()
  tree:add(fields[name], self:since(start), value)
  return value
end

local function span(from, length)
  return string.format(length == 1 and "%.0f" or "%.0f-%.0f", from, from + length - 1)
end

function Reader:ranges(count, from)
  local spans = {}
  for _ = 1, count do
    local distance, length = self:varint(), self:varint()
    spans[#spans + 1] = span(from + distance, length)
    from = from + distance + length
  end
  return spans
end

function Reader:bitmap(size, first)
  local spans = {}
  for byte = 0, size - 1 do
    local bits = self:take(1):uint()
    for number = 0, 7 do
      if has(bits, number) then spans[#spans + 1] = span(first + 8 * byte + number, 1) end
    end
  end
  return spans
end

function Reader:show_set(tree, name, first)
  local start, form = self.at, self:varint()
  local read = form % 2 == 1 and self.bitmap or self.ranges
  local text = table.concat(read(self, math.floor(form / 2), first), ",")
  tree:add(fields[name], self:since(start), text)
  return text
end

local function show_route(frame, tree, count)
  local routers = {}
  if count == COUNT_FOLLOWS then count = frame:take(1):uint() end
  local route = frame:part(2 * count)
  local branch = tree:add(frame:since(route.at), "Route:")
  while route:left() > 0 do routers[#routers + 1] = route:show(branch, "route", 2) end
  branch:append_text(" " .. table.concat(routers, " > "))
  return table.concat(routers, ">")
end

-- The receiver's id is nowhere in the datagram.
local function show_packed_route(frame, tree, sender)
  local start, shape, bits = frame.at, frame:take(1):uint(), frame:take(1):uint()
  local receiver, width, held, routers = math.floor(shape / 16), 10 + 2 * (bits % 4), 6, {}
  bits = math.floor(bits / 4)
  for place = 0, shape % 16 do
    local id = place == receiver and "receiver" or place == receiver + 1 and sender
    if not id then
      while held < width do bits, held = bits + frame:take(1):uint() * 2 ^ held, held + 8 end
      id, bits, held = math.floor(bits % 2 ^ width), math.floor(bits / 2 ^ width), held - width
    end
    routers[#routers + 1] = id
  end
  local branch = tree:add(frame:since(start), "Route: " .. table.concat(routers, " > "))
  for _, id in ipairs(routers) do
    if id ~= "receiver" then branch:add(fields.route, frame:since(start), id) end
  end
  return table.concat(routers, ">")
end

local function show_packet(frame, tree)
  local sequence = frame:show(tree, "sequence", 3)
  frame:show(tree, "stamped", 4)
  tree:add(fields.rank, frame:since(frame.at - 1))
  frame:show(tree, "packet_tag", 12)
  if frame:left() == 0 then return "marker" end
  frame:show(tree, "payload", frame:left())
  return string.format("#%.0f", sequence)
end

local function show_note(frame, tree, first, missing, is_short)
  local head = frame:take(1)
  local note = tree:add(fields.note, head, is_short and math.floor(head:uint() / 16) or head:uint())
  local flags = (is_short and head or frame:take(1)):uint()
  if has(flags, HAS_CARRIED) then frame:show(note, "carried", 1) end
  if has(flags, DROPPED_ALL) then note:add(fields.dropped, frame:since(frame.at - 1), missing or "") end
  if has(flags, DROPPED_SOME) then frame:show_set(note, "dropped", first) end
  if has(flags, is_short and SHORT_HAS_LOAD or HAS_LOAD) then
    frame:show(note, "recent_load", 1)
    frame:show(note, "usual_load", 1)
  end
  frame:show(note, "tag", 4)
end

local function show_report(frame, tree, is_short)
  local first = frame:show_varint(tree, "first")
  local count = frame:show_varint(tree, "count")
  local present, sets = frame:take(1):uint(), {}
  tree:add(fields.reordered, frame:since(frame.at - 1))
  for number, name in ipairs({"missing", "forged", "doubled"}) do
    if has(present, number - 1) then sets[name] = frame:show_set(tree, name, first) end
  end
  if has(present, HAS_STRAY) then frame:show_varint(tree, "stray") end
  if has(present, HAS_DELAY) then frame:show_varint(tree, "delay") end
  if has(present, HAS_MARKED) and frame:show_varint(tree, "marked") == 0 then
    frame:show_varint(tree, "undelivered")
    frame:show_varint(tree, "marked")
  end
  if has(present, HAS_BOOT) then frame:show(tree, "boot", 8) end
  if sets.missing then frame:show(tree, "since", 4) end
  frame:show(tree, "tag", 8)
  while frame:left() > 0 do show_note(frame, tree, first, sets.missing, is_short) end
  return string.format("%s report on %.0f", present == 0 and "clean" or "BLEMISHED", count)
end

local function show_notice(frame, tree)
  local position = frame:show(tree, "teller", 1)
  local state = frame:show(tree, "silent", 1) == 1 and "is SILENT" or "answers again"
  frame:show(tree, "stranded", 4)
  return string.format("notice that the link after position %d %s", position, state)
end

local function show_frames(content, tree, sender)
  local summaries = {}
  while content:left() > 0 do
    local length, flags, dates = content:take(2), nil, {}
    if length:le_uint() == 2 ^ 15 then
      flags = content:take(1)
      for index = 1, 4 do
        local start, coded = content.at, content:varint()
        dates[index] = {content:since(start), coded % 2 == 0 and coded / 2 or -(coded + 1) / 2}
      end
      length = content:take(2)
    end
    local frame = content:part(length:le_uint() % 2 ^ (flags and 16 or 15))
    local first, branch = frame:show(tree, "frame", 1)
    local kind = math.floor(first / 128)
    if kind == PACKET then branch:add(fields.ecn_capable, frame:since(frame.at - 1)) end
    branch:set_len(1 + frame:left())
    if flags then
      branch:add(fields.congested, flags, flags:uint() % 4 >= 2 and 0x8000 or 0)
      branch:add(fields.untraced, flags)
    else
      branch:add_le(fields.congested, length)
    end
    for _, date in ipairs(dates) do branch:add(fields.date, date[1], date[2]) end
    local route = first == PACKED_REPORT and show_packed_route(frame, branch, sender) or
                      show_route(frame, branch, (first == SHORT_REPORT and frame:take(1):uint() or first) % 64)
    frame:show(branch, "run", 4)
    branch:add_le(fields.class, frame:since(frame.at - 4))
    local show = kind == PACKET and show_packet or first >= 64 and show_notice or show_report
    local summary = route .. " " .. show(frame, branch, first <= SHORT_REPORT)
    branch:append_text(", " .. summary)
    summaries[#summaries + 1] = summary
  end
  return table.concat(summaries, ", ")
end

local function show_time(footer, tree)
  local range = footer:take(8)
  local microseconds = range:le_uint64()
  local time = NSTime.new((microseconds / 1000000):tonumber(), (microseconds % 1000000):tonumber() * 1000)
  tree:add(fields.time, range, time)
end

-- Fills in `train` if it is a tail's.
local function show_footer(footer, tree, train)
  local flags = footer:take(1)
  local content = flags:uint() % 4
  tree:add(fields.content, flags)
  tree:add(fields.probe, flags)
  tree:add(fields.caught_up, flags)
  if content ~= NOTHING then
    train.number = footer:show(tree, "number", 4)
    footer:show(tree, "floor", 2)
  end
  if content == TAIL then
    train.pieces = footer:show(tree, "pieces", 1)
    footer:show(tree, "piece_bytes", 2)
    footer:show(tree, "digest", TAG_SIZE)
  end
  if has(flags:uint(), HAS_COVERED) then footer:show(tree, "covered", 4) end
  if has(flags:uint(), HAS_TIME) then show_time(footer, tree) end
  if has(flags:uint(), HAS_LAG) then footer:show(tree, "lag", 8) end
  if footer:left() == 0 then return content end
  local receipt = footer:show(tree, "receipt", 4)
  footer:show(tree, "held", 1)
  footer:show(tree, "taken_sum", 4)
  while footer:left() > 0 do
    if footer:left() == 2 then
      footer:show(tree, "received", 2)
      break
    end
    local gap = footer:take(4)
    tree:add(fields.gap, gap, span(receipt - gap:range(0, 2):le_uint(), gap:range(2, 2):le_uint()))
  end
  return content
end

-- One message of Protocol Buffers: for each field number, the last number or the first reader that it holds.
local function protobuf(reader)
  local found = {}
  while reader:left() > 0 do
    local tag = reader:varint()
    local number, form = math.floor(tag / 8), tag % 8
    local value = form == 0 and reader:varint() or reader:part(form == 2 and reader:varint() or form == 1 and 8 or 4)
    found[number] = form ~= 0 and found[number] or value
  end
  return found
end

local function body(signed) return protobuf(protobuf(signed)[1]) end

local function show_segment(ids, tree, what)
  local start, routers = ids.at, {}
  while ids:left() > 0 do
    local id = ids:varint()
    routers[#routers + 1] = id == 65535 and "*" or string.format("%.0f", id)
  end
  tree:add(fields.segment, ids:since(start), table.concat(routers, ">"))
  return what .. " " .. table.concat(routers, ">")
end

local function show_record(reader, tree)
  local start, record = reader.at, protobuf(reader)
  local verdict, ids = "pardon", nil
  if record[5] then
    local declaration = body(protobuf(record[5])[1])
    verdict, ids = ({"unstable", "lossy"})[declaration[5]] or "lifted", declaration[1]
    if declaration[8] then verdict, ids = "complaint", declaration[8] end
  elseif record[6] then
    verdict, ids = "finding", protobuf(record[6])[1]
  elseif record[1] then
    local summary = protobuf(record[1])[3]
    verdict, ids = "accusation", summary and body(summary)[1]
  end
  tree:add(fields.verdict, reader:since(start), verdict)
  return ids and show_segment(ids, tree, verdict) or verdict
end

-- A packed list of numbers, which may be absent. Returns them, and where they lie.
local function packed(reader)
  if not reader then return {} end
  local start, numbers = reader.at, {}
  while reader:left() > 0 do numbers[#numbers + 1] = string.format("%.0f", reader:varint()) end
  return numbers, reader:since(start)
end

local function show_list(reader, tree, name)
  local numbers, range = packed(reader)
  if range then tree:add(fields[name], range, table.concat(numbers, " ")) end
end

local function show_count(count, tree, range, name)
  if not count then return end
  local packets = 0
  for _, share in ipairs((packed(count[1]))) do packets = packets + tonumber(share) end
  local branch = tree:add(fields[name], range, UInt64.new(packets))
  show_list(count[5], branch, "by_interval")
  show_list(count[6], branch, "protected")
end

function Reader:varints(count)
  local start = self.at
  for _ = 1, count do self:varint() end
  return count > 0 and Reader.new(self.tvb, start, self.at) or nil
end

-- As protobuf, with the two counts opened too.
local function read_summary(reader)
  local summary = protobuf(reader)
  for number = 5, 6 do summary[number] = summary[number] and protobuf(summary[number]) end
  return summary
end

-- The same of an Exchange's `packed`.
local function unpack_summary(reader)
  reader:take(64 + 8)
  local shape = reader:take(1):uint()
  local summary = {reader:varints(3 + shape % 4), nil, reader:take(4):le_uint(), 1 + math.floor(shape / 4) % 8}
  summary[9], summary[7] = has(shape, 5), has(shape, 7) and reader:part(1)
  for number = 5, 6 do
    local sizes = reader:take(1):uint()
    local bins, intervals = math.floor(sizes / 9), sizes % 9
    summary[number] = {reader:varints(bins)}
    summary[number][5] = reader:varints(intervals)
    reader:part(intervals > 0 and 4 * bins or 0)
  end
  for number, value in pairs(read_summary(reader)) do
    if number == 5 or number == 6 then
      for inner, part in pairs(value) do summary[number][inner] = part end
    else
      summary[number] = value
    end
  end
  return summary
end

local function show_summary(reader, tree)
  local start, exchange = reader.at, protobuf(reader)
  local range = reader:since(start)
  local summary = exchange[4] and unpack_summary(exchange[4]) or read_summary(protobuf(exchange[1])[1])
  local has_all_arrived = summary[7] and summary[7]:left() == 1 and has(summary[7]:take(1):uint(), 2)
  local text = show_segment(summary[1], tree, summary[7] and "answer" or summary[8] and "repeat" or "summary")
  tree:add(fields.interval, range, summary[3] or 0)
  tree:add(fields.intervals, range, summary[4] or 0)
  tree:add(fields.counted_from, range, summary[10] or 0)
  for number, name in pairs({[7] = "answer", [8] = "blind", [9] = "saw_full"}) do
    if summary[number] then tree:add(fields[name], range, 1) end
  end
  if summary[11] then tree:add(fields.objections, range, summary[11]) end
  show_count(summary[5], tree, range, "sent")
  if has_all_arrived then tree:add(fields.all_arrived, range, 1) else show_count(summary[6], tree, range, "arrived") end
  show_list(exchange[3], tree, "overflows")
  return text
end

local MESSAGES = {"inventory", "ledger_sent", "record", "advertisement", "certificate_request", "certificate", "trace",
                  "testimony", "record_request", [15] = "summary", [16] = "spent", [17] = "admissions",
                  [20] = "attestation", [21] = "proof", [50] = "only_offer", [51] = "advertisement_offers",
                  [52] = "admission_offers", [53] = "attestations_wanted", [57] = "backlog", [58] = "record_list"}

local function show_message(reader, tree)
  local start, control = reader.at, protobuf(reader)
  for number, name in pairs(MESSAGES) do
    if control[number] then
      local branch = tree:add(fields.message, reader:since(start), name)
      if name == "admissions" then branch:add(fields.verdict, reader:since(start), "congested") end
      if name == "record" then return show_record(control[number], branch) end
      return name == "summary" and show_summary(control[number], branch) or name
    end
  end
  error("no message begins here")
end

-- The stream is not reassembled. Nearly every chunk begins with a message, and those that it holds whole are read.
local function show_messages(chunk, tree)
  local summaries = {}
  pcall(function()
    while chunk:left() > 0 do summaries[#summaries + 1] = ", " .. show_message(chunk:part(chunk:varint()), tree) end
  end)
  return table.concat(summaries)
end

local function footer_size(tvb) return tvb(tvb:len() - TAG_SIZE - 2, 2):le_uint() end

-- Pieces by direction and number, until their tail comes; then their bytes, by that tail's place in the capture.
local waiting, joined = {}, {}
function tallymesh.init() waiting, joined = {}, {} end

local function train_name(pinfo, number)
  return table.concat({tostring(pinfo.src), pinfo.src_port, tostring(pinfo.dst), pinfo.dst_port, number}, " ")
end

local function show_piece(datagram, tree, pinfo)
  local name = train_name(pinfo, (datagram:show(tree, "number", 4)))
  local pieces = datagram:show(tree, "pieces", 1)
  local index = datagram:show(tree, "piece", 1)
  local bytes = datagram:take(datagram:left() - 1 - TICKET_SIZE):bytes():raw()
  datagram:show(tree, "attempt", 1)
  datagram:show(tree, "ticket", TICKET_SIZE)
  assert(index < pieces)
  if not pinfo.visited then
    waiting[name] = waiting[name] or {}
    waiting[name][index + 1] = bytes
  end
  return "piece " .. index + 1 .. " of " .. pieces
end

local function show_tail(content, tree, pinfo, train, sender)
  local name, place = train_name(pinfo, train.number), pinfo.number .. " " .. train.number
  if not pinfo.visited then
    local is_whole, bytes = pcall(table.concat, waiting[name], "", 1, train.pieces)
    if is_whole then joined[place], waiting[name] = bytes, nil end
  end
  if not joined[place] then return "tail without all its pieces" end
  local whole = ByteArray.new(joined[place] .. content.tvb:raw(content.at, content:left()), true):tvb("Train")
  return show_frames(Reader.new(whole, 0, whole:len()), tree, sender)
end

local function show_sealed(datagram, tree, pinfo, sender)
  datagram:show(tree, "counter", 6)
  local size = footer_size(datagram.tvb)
  local content = datagram:part(datagram:left() - size - 2 - TAG_SIZE)
  local train = {}
  local kind = show_footer(datagram:part(size), tree, train)
  datagram:take(2)
  datagram:show(tree, "tag", TAG_SIZE)
  if kind == NOTHING and content:left() >= 12 and content.tvb(content.at, 1):uint() == 1 then
    return string.format("check of circuit %d, heard 0x%x", content.tvb(content.at + 1, 1):uint() + 1,
                         content.tvb(content.at + 7, 2):le_uint())
  end
  if kind == NOTHING then return "receipt" end
  if kind == FRAMES then return show_frames(content, tree, sender) end
  if kind == TAIL then return show_tail(content, tree, pinfo, train, sender) end
  assert(kind == CHUNK)
  local index = content:show(tree, "chunk", 4)
  local messages = Reader.new(content.tvb, content.at, content.to)
  content:show(tree, "control", content:left())
  return "control chunk " .. index .. show_messages(messages, tree)
end

local function show_datagram(tvb, tree, pinfo)
  if tvb:len() >= 8 and tvb:raw(0, 5) == "\0size" then
    return (tvb(5, 1):uint() % 2 == 0 and "Size probe of " or "Answer to a size probe of ") .. tvb(6, 2):le_uint()
  end
  local datagram = Reader.new(tvb, 0, tvb:len())
  local kind = datagram:show(tree, "type", 1)
  local sender = datagram:show(tree, "sender", 2)
  local from = "From " .. sender .. ": "
  if kind == SEALED then return from .. show_sealed(datagram, tree, pinfo, sender) end
  if kind == PIECE then return from .. show_piece(datagram, tree, pinfo) end
  if kind == LINK_PROBE then return from .. "link probe" end
  assert(kind == GREETING)
  datagram:show(tree, "greeting", datagram:left() - GREETING_TAG_SIZE)
  datagram:show(tree, "tag", GREETING_TAG_SIZE)
  return from .. "greeting"
end

-- With offloads, a router's own capture shows a train of datagrams as one. All but the last have one size, so the
-- second's header tells it. It has the same sender, and is the next piece, or has a counter just after the first's.
local function may_follow(tvb, at)
  local function counter(from) return tvb(from + 3, 6):le_uint64():tonumber() end
  local kind, index = tvb(at, 1):uint(), tvb(at + 8, 1):uint()
  if tvb(0, 1):uint() == PIECE then
    local next_index = tvb(8, 1):uint() + 1
    if next_index < tvb(7, 1):uint() then return tvb:raw(at, 8) == tvb:raw(0, 8) and index == next_index end
    return kind == SEALED and counter(at) < 2 ^ 40 and 2 * at >= tvb:len()
  end
  if kind == PIECE then -- a packet's zeros must not pass for a first piece, so both neighbours of the cut are checked
    local pieces, footer = tvb(at + 7, 1):uint(), footer_size(tvb(0, at):tvb())
    return index == 0 and pieces > 0 and pieces < 64 and footer >= LEAST_FOOTER and footer < 256
  end
  return kind == SEALED and counter(at) > counter(0) and counter(at) - counter(0) <= MOST_SKIPPED
end

local function datagram_size(tvb)
  if tvb:len() < HEADER_SIZE or (tvb(0, 1):uint() ~= SEALED and tvb(0, 1):uint() ~= PIECE) then return tvb:len() end
  local bytes, sender, size = tvb:raw(), tvb:raw(1, 2), HEADER_SIZE + TAG_SIZE
  repeat
    size = bytes:find(sender, size + 3, true)
    if not size or size - 2 + HEADER_SIZE > #bytes then return tvb:len() end
    size = size - 2
  until may_follow(tvb, size)
  return size
end

function tallymesh.dissector(tvb, pinfo, root)
  local size, summaries = datagram_size(tvb), {}
  for at = 0, math.max(tvb:len() - 1, 0), math.max(size, 1) do
    local range = tvb(at, math.min(size, tvb:len() - at))
    local tree = root:add(tallymesh, range)
    local whole, summary = pcall(show_datagram, range:tvb(), tree, pinfo)
    if not whole then tree:add_proto_expert_info(malformed) end
    summaries[#summaries + 1] = whole and summary or "Malformed"
  end
  pinfo.cols.protocol = "Tallymesh"
  pinfo.cols.info = table.concat(summaries, "; ")
  return tvb:len()
end

DissectorTable.get("udp.port"):add(PORT, tallymesh) -- for other ports, use Decode As
