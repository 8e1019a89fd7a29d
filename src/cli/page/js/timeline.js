// From attack to bypass on one axis of time, with what each stream delivered beneath it.
const GUTTER = 190;
const LANE = 19;
const PLOT = 50;
const TICK = 100;  // the least room for a time's label
const MOST_LANES = 8;  // of each kind

const faultsOf = view => view.faults.filter(fault => fault.kind !== 'attack' || !view.strikes.some(s => fault.routers.includes(s.router)));

// One lane for each subject and state, however often that came back.
const conditionLanes = view => d3.groups(view.spells.filter(spell => endOf(spell) > view.start), conditionLabel)
    .map(([label, bars]) => ({kind: bars[0].state, label, bars}));

function omissionsOf(view) {
  const totals = {faults: faultsOf(view).length, attacks: view.strikes.length, verdicts: view.verdicts.length + view.more_verdicts,
                  'failures and works': conditionLanes(view).length, streams: view.streams.length};
  const cuts = Object.entries(totals).filter(([, total]) => total > MOST_LANES).map(([kind, total]) => `${MOST_LANES} of ${count(total)} ${kind}`);
  return [cuts.length > 0 && `It shows only ${new Intl.ListFormat('en-GB').format(cuts)}.`,
          view.with_history < view.witnesses && `Past failures and moves are only those that ${view.with_history} of the routers saw.`,
          view.conditions.length > 0 && 'Drains, lost ways, silence and the ends of orders are dated by when an open page saw them.',
          view.forgotten && `Failures and moves before ${timeLabel(view, view.forgotten.until)} may be missing: the events of ` +
                            `${fewOf(view.forgotten.routers)} go back no further. A router forgets them when it restarts.`].filter(Boolean);
}

function lanesOf(view) {
  const verdictLane = verdict => ({
    kind: verdict.verdict, label: `${inForce(verdict) ? '' : 'was '}${verdict.verdict} ${nameOf(verdict.routers)}`, verdict: verdict.incident,
    held: [verdict], bars: [{from: verdict.from, until: verdict.spread ?? verdict.from}],
  });
  const ticks = (kind, label, spells) => spells.length ? [{kind, label, bars: spells.map(({from}) => ({from, until: from}))}] : [];
  const conditions = conditionLanes(view);
  return [
    ...faultsOf(view).slice(0, MOST_LANES).map(fault => ({kind: 'fault', label: `${fault.kind} ${fewOf(fault.routers)}`, bars: [fault]})),
    ...view.strikes.slice(0, MOST_LANES).map(strike => ({kind: 'harm', label: `harm by ${strike.router}`, bars: [strike]})),
    ...d3.sort(conditions.slice(0, MOST_LANES), lane => d3.min(lane.bars, bar => bar.from)),
    ...ticks('down', 'more went down', conditions.slice(MOST_LANES).filter(lane => lane.kind === 'down').flatMap(lane => lane.bars)),
    ...ticks('moved', 'traffic moved', view.moves),
    ...d3.sort(view.verdicts.slice(0, MOST_LANES), verdict => verdict.from).map(verdictLane),
  ];
}

function Lane({lane, y, x, end, onSelect}) {
  const [left, right] = x.range();
  const bars = (spells, kind) => {
    const edges = spells.map(spell => [x(spell.from), x(spell.until ?? end)]).filter(([l, r]) => r >= left && l <= right);
    const distinct = d3.rollup(edges, ([first]) => first, edge => edge.map(Math.round).join());
    return Array.from(distinct.values(), ([l, r]) => html`<rect class=${kind} x=${Math.max(l, left)} y="4" rx="1.5" height="11"
        width=${Math.max(3, Math.min(r, right) - Math.max(l, left))} />`);
  };
  const label = lane.label.length > 29 ? `${lane.label.slice(0, 28)}…` : lane.label;
  return html`<g class="lane ${lane.kind} ${lane.verdict ? 'clickable' : ''}" transform="translate(0,${y})"
                 onClick=${() => lane.verdict && onSelect(lane.verdict)}>
    <title>${lane.label}${lane.verdict && ': solid until the last router has it'}</title><text y="14">${label}</text>${bars(lane.held ?? [], 'held')}${bars(lane.bars, '')}
  </g>`;
}

// The scale runs from the worst second to 100%: a loss of 2% would not show on a scale from 0.
function DeliveryPlot({stream, y, x}) {
  const seconds = stream.seconds.filter(second => second.sent > 0);
  const share = second => Math.min(1, second.delivered / Math.max(1, second.sent));
  const floor = Math.min(0.98, Math.floor((d3.min(seconds, share) ?? 1) * 100) / 100);
  const height = d3.scaleLinear([floor, 1], [PLOT - 8, 8]);
  const steps = seconds.flatMap(second => [[x(second.t), height(share(second))], [x(second.t + 1), height(share(second))]]);
  const sent = d3.sum(seconds, second => second.sent);
  const lost = sent - d3.sum(seconds, second => second.delivered);
  const damaged = d3.sum(seconds, second => second.damaged);
  return html`<g class="lane stream" transform="translate(0,${y})">
    <text y="20">${stream.name} delivered</text>
    <text y="35" style="fill: var(--soft); font-size: 11px">${count(lost)} of ${count(sent)} lost${damaged ? `, ${count(damaged)} damaged` : ''}</text>
    ${[floor, 1].map(tick => html`<text x=${x.range()[1] + 5} y=${height(tick) + 4} style="fill: var(--soft); font-size: 10px">${d3.format('.0%')(tick)}</text>`)}
    <g clip-path="url(#plot)">
      <path class="undelivered" d=${d3.area().y0(height(1))(steps)} /><path class="delivered" d=${d3.line()(steps)} />
    </g>
  </g>`;
}

function Grid({view, x, height}) {
  const [from, until] = x.domain();
  const live = view.mode === 'live';
  const room = Math.max(1, (x.range()[1] - x.range()[0]) / TICK);
  const ticks = live ? d3.scaleTime([from * 1000, until * 1000], [0, 1]).ticks(Math.min(6, room)).map(date => date / 1000)
                     : d3.ticks(from - view.start, until - view.start, Math.min(8, room)).map(s => s + view.start);
  const label = t => live ? d3.timeFormat(until - from < 8 ? '%M:%S.%L' : '%H:%M:%S')(t * 1000) : `${+(t - view.start).toFixed(3)} s`;
  return ticks.map(t => html`<g class="grid" transform="translate(${x(t)},0)">
    <line y2=${height} /><text y=${height + 14} text-anchor="middle">${label(t)}</text></g>`);
}

function Brush({x, height, onZoom, onMoment}) {
  const ref = useRef();
  const latest = useRef();
  latest.current = x;
  useEffect(() => {
    const [left, right] = x.range();
    const brush = d3.brushX().extent([[left, 0], [right, height]]).on('end', ({selection}) => {
      if (!selection) return;
      d3.select(ref.current).call(brush.clear);
      onZoom(selection.map(latest.current.invert));
    });
    d3.select(ref.current).call(brush);
  }, [x.range()[1], height]);
  return html`<g ref=${ref} onMouseMove=${event => onMoment(x.invert(d3.pointer(event)[0]))} onMouseLeave=${() => onMoment(null)} />`;
}

function Timeline({view, moment, selected, onMoment, onSelect}) {
  const [box, width] = useSize();
  const [zoomed, setZoomed] = useState(null);
  const lanes = useMemo(() => lanesOf(view), [view]);
  const streams = view.streams.slice(0, MOST_LANES);
  const x = d3.scaleLinear(zoomed ?? [view.start, view.end], [GUTTER, Math.max(GUTTER + 1, width - 36)]);
  const height = Math.max(LANE, lanes.length * LANE + streams.length * PLOT) + 4;
  const zoomToIncident = () => {
    const [from, until] = d3.extent(stepsOf(view, selected), step => step.t);
    const margin = Math.max(0.5, (until - from) / 4);
    setZoomed([from - margin, until + margin]);
  };
  return html`<section class="card time">
    <div class="heading">
      <h2>Timeline</h2>
      <span class="soft" style="font-size: 12px">Point to see the map at that moment; drag to zoom</span>
      ${zoomed ? html`<button class="action" onClick=${() => setZoomed(null)}>Show all</button>`
               : selected && html`<button class="action" onClick=${zoomToIncident}>Zoom to ${nameOf(selected.routers)}</button>`}
    </div>
    <div ref=${box}><svg width=${width} height=${height + 18} role="img" aria-label="Timeline">
      <clipPath id="plot"><rect x=${GUTTER} width=${x.range()[1] - GUTTER} height=${PLOT} /></clipPath>
      <${Grid} ...${{view, x, height}} />
      ${lanes.length + streams.length === 0 && html`<text y="14">${knowsAll(view) ? `Nothing has happened${view.forgotten ? ` since ${timeLabel(view, view.forgotten.until)}` : ''}.` : 'What has happened is not known.'}</text>`}
      ${lanes.map((lane, i) => html`<${Lane} ...${{lane, x, onSelect}} y=${i * LANE} end=${view.end} />`)}
      ${streams.map((stream, i) => html`<${DeliveryPlot} ...${{stream, x}} y=${lanes.length * LANE + i * PLOT + 4} />`)}
      ${moment != null && html`<line class="cursor" x1=${x(moment)} x2=${x(moment)} y2=${height} />`}
      <${Brush} ...${{x, height, onMoment}} onZoom=${setZoomed} />
    </svg></div>
    ${omissionsOf(view).map(words => html`<p class="soft" style="font-size: 12px">${words}</p>`)}
  </section>`;
}
