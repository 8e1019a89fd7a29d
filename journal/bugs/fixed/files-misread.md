# files-misread: YAML and maps were misread in silence

**State:** fixed.

**How it showed.** All after a `---` in mid-file was ignored, even `observe_only`. `cost: 0100` was 64. An empty `observe_only:` enforced. A neighbour could be at 0.0.0.0, a multicast address or port 0.
GraphML's `<default>` was ignored, routers in nested graphs vanished, yEd's were named `n0` and `n1`, and a byte order mark added a router to a Rocketfuel map.

**Cause.** yaml-cpp's `Load` reads the first document and takes a leading zero for octal, and a null counted as a key left out. The importers read only direct children, and skipped the mark only to guess the format.

**Fix.** Those YAML forms are refused with their line. A section or a list with nothing in it is still empty, since removing the last setting leaves one; but not `routes` or `underlay_devices`, where none and left out differ.
Tabs, no-break spaces and Markdown fences are named, and any line end is read. The importers read defaults, groups and captions. They note outside networks, junctions, hyperedges, further graphs and VRFs, guessed costs and stripped letters.

**Tried.** `YAML::LoadAll` would parse the file once, but is known to loop at a stray comma. The file is parsed twice, which did not show in the time to read 640 routers (0.25 s before, 0.24 after).

**Test.** `KeygenTest.WhatWouldBeMisreadIsRefusedWithItsLine` and the two after it, and four tests in tests/topology/import_test.cc. No shipped YAML file has a refused form, and the shipped maps give the same topologies as before.
Of 121 resaved copies of five files, none was misread. A value of the wrong type in FRR's JSON is still refused without its line.

**Cost.** An explicit `null` for a single value is refused too, as the library does not tell it from nothing.

**A second reader.** The change only added tests. Of some 55 odd mesh files given to this release and the one before, none crashed either, and each that both took gave the same settings. Each new refusal named its line.
