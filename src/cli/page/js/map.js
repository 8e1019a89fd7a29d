// The network at one moment: what is wrong where, and the old and new path of the selected verdict.
const MOST_ROUTERS_FOR_DOWN_LINKS = 24;
const LEAST_LOAD_DRAWN = 10;  // percent
const MOST_FOUND = 32;  // beyond that, only their sites are ringed
const MOST_CONGESTED = 24;  // beyond that, only those that their neighbours do not bear out are drawn

// Everything that is wrong at time t, mildest first, so that the worst is drawn on top. Without t it is the end, and
// what is live then goes by no clock: the routers' may be ahead.
function troublesAt(view, t) {
  const verdicts = view.verdicts.filter(verdict => !verdict.doubtful).map(verdict => ({...verdict, state: verdict.verdict}));
  const works = view.conditions.filter(spell => STATES.includes(spell.state));
  const troubles = [...view.troubles, ...works, ...verdicts].filter(spell => t == null && view.mode === 'live' ? inForce(spell) : holdsAt(spell, t ?? view.end));
  const isCrowd = troubles.filter(spell => !excludes(spell)).length > MOST_CONGESTED;
  return d3.sort(troubles.filter(spell => !isCrowd || excludes(spell) || isUnfounded(spell)), spell => severity(spell.state));
}

function notableRouters(troubles, routes) {
  const routersOf = spells => spells.flatMap(spell => spell.routers);
  const down = routersOf(troubles.filter(spell => ['down', 'drained', 'avoided'].includes(spell.state)));
  const alone = routersOf(troubles.filter(spell => spell.routers.length === 1));
  const judged = routersOf(troubles.filter(spell => spell.verdict && !spell.routers.some(name => alone.includes(name))));
  const ends = routes.flatMap(route => route.length ? [route[0], route.at(-1)] : []);
  return new Set([...alone, ...judged.filter(name => name !== ANY_ROUTER), ...ends, ...(down.length <= MOST_ROUTERS_FOR_DOWN_LINKS ? down : [])]);
}

// One line for all the links that join the same two dots.
function bundle(links, nodeOf) {
  const pairs = links.map(ends => ends.map(name => nodeOf.get(name))).filter(([a, b]) => a && b && a !== b);
  return d3.rollup(pairs, all => ({ends: all[0], links: all.length}), bundleKey);
}
const bundleKey = ([a, b]) => Math.min(a.index, b.index) * 65536 + Math.max(a.index, b.index);

function sceneOf(view, layout, opened, troubles, routes, found) {
  const notable = d3.union(notableRouters(troubles, routes), found.length <= MOST_FOUND ? found : []);
  const {nodes, nodeOf} = nodesOf(layout, opened, notable);
  for (const node of nodes) node.importance = !node.isSite && notable.has(node.name) ? 1 : 0;
  for (const name of routes.flat()) if (nodeOf.has(name)) nodeOf.get(name).importance ||= 0.5;
  for (const name of found) if (nodeOf.has(name)) nodeOf.get(name).isFound = true;
  for (const spell of troubles) {
    const blamed = spell.routers.length === 1 || spell.state === 'accused' ? spell.routers : [];
    for (const node of blamed.map(name => nodeOf.get(name)).filter(Boolean)) {
      Object.assign(node, {state: spell.state, verdict: spell.incident, importance: 2 + severity(spell.state)});
    }
  }
  // A router that stands out from a closed site leaves its ordinary links with the site.
  const siteNodes = new Map(nodes.filter(node => node.isSite && !opened.has(node.place.id)).map(node => [node.place, node]));
  const homeOf = new Map(Array.from(nodeOf, ([name, node]) => [name, siteNodes.get(node.place) ?? node]));
  const lines = bundle(view.links, homeOf);
  for (const name of notable) {
    const ends = [nodeOf.get(name), homeOf.get(name)];
    if (ends[0] !== ends[1]) lines.set(bundleKey(ends), {ends, links: 1});
  }
  for (const {ends: [a, b]} of lines.values()) {
    a.neighbors.push(b);
    b.neighbors.push(a);
  }
  const marks = d3.groups(troubles.filter(spell => spell.routers.length > 1), spell => spell.state).flatMap(
      ([state, spells]) => Array.from(bundle(spells.flatMap(spell => d3.pairs(spell.routers)), state === 'full' ? homeOf : nodeOf),
          ([key, line]) => ({...line, state, of: lines.get(key)?.links ?? line.links})));
  const lineOf = (from, to) => homeOf.has(from) && homeOf.has(to) && lines.get(bundleKey([homeOf.get(from), homeOf.get(to)]));
  for (const [from, to, percent] of view.loads) {
    const line = lineOf(from, to);
    if (line) line.load = Math.max(line.load ?? 0, percent);
  }
  const busiest = d3.max(view.rates, ([, , bps]) => bps);
  for (const [from, to, bps] of view.rates) {
    const line = lineOf(from, to);
    if (line && bps > (line.rate ?? 0)) Object.assign(line, {rate: bps, share: 100 * bps / busiest});
  }
  return {nodes, nodeOf, lines: [...lines.values()], marks};
}

function Glyph({state, isSite, small}) {
  const shape = (type, area) => html`<path class="symbol ${state}" d=${d3.symbol(type, area)()} />`;
  if (state === 'convicted') return html`${shape(d3.symbolSquare, 220)}<path class="cross" d="M-3-3l6 6m0-6l-6 6" />`;
  if (state === 'accused') return shape(d3.symbolTriangle, 130);
  if (state === 'lossy') return shape(d3.symbolDiamond, 130);
  if (state === 'unstable') return shape(d3.symbolWye, 130);
  if (['down', 'cut off', 'congested'].includes(state)) return shape(d3.symbolCircle, 120);
  if (state === 'drained' || state === 'avoided')
    return html`${shape(d3.symbolSquare, 150)}<path class="sign ${state}" d=${state === 'drained' ? 'M-2-3v6M2-3v6' : 'M-3 0h6'} />`;
  return html`<circle class="symbol ${isSite ? 'site' : ''}" r=${isSite ? 5.5 : small ? 3.2 : 5} />`;
}

function Legend({hasSites, hasRoutes, works}) {
  const entry = (name, drawing) => html`<span><svg width="26" height="20" viewBox="-13 -10 26 20">${drawing}</svg>${name}</span>`;
  const line = kind => html`<path class=${kind} d="M-13 0H13" />`;
  const link = state => entry(state, line(`mark ${state}`));
  return html`<div class="legend">
    ${hasSites && entry('site (click to open)', html`<${Glyph} isSite />`)}
    ${entry('load', html`<path class="loaded" d="M-13 0H13" stroke-width="5" />`)}
    ${['down', 'full'].map(link)}
    ${works.map(state => entry(state, html`${line(`mark ${state}`)}<${Glyph} state=${state} />`))}
    ${entry('congested', html`<${Glyph} state="congested" />`)}
    ${['unstable', 'lossy', 'accused'].map(link)}
    ${entry('convicted', html`<${Glyph} state="convicted" />`)}
    ${hasRoutes && [entry('old path', line('route old')), entry('new path', line('route new'))]}
  </div>`;
}

function useZoom() {
  const ref = useRef();
  const [zoom, setZoom] = useState(d3.zoomIdentity);
  const behavior = useMemo(() => d3.zoom().scaleExtent([0.6, 40]).on('zoom', event => setZoom(event.transform)), []);
  useEffect(() => void d3.select(ref.current).call(behavior), []);
  return [ref, zoom, transform => d3.select(ref.current).transition().duration(400).call(behavior.transform, transform)];
}

function zoomAround(places, width, height) {
  const [[left, right], [top, bottom]] = [d3.extent(places, place => place.x), d3.extent(places, place => place.y)];
  const scale = Math.min(8, (width - 260) / (right - left), (height - 180) / (bottom - top));
  return d3.zoomIdentity.translate(width / 2, height / 2).scale(Math.max(1, scale)).translate(-(left + right) / 2, -(top + bottom) / 2);
}

// Paths bow to one side, so that they never hide the state of the links that they cross.
function arcs(points, bend) {
  const hops = d3.pairs(points).map(([[ax, ay], [bx, by]]) => {
    const bow = bend * Math.min(0.3, 20 / (Math.hypot(bx - ax, by - ay) || 1));
    return `Q${(ax + bx) / 2 - bow * (by - ay)},${(ay + by) / 2 + bow * (bx - ax)} ${bx},${by}`;
  });
  return hops.length ? `M${points[0]}${hops.join('')}` : '';
}

// A line between two sites stands for many links, and is marked only as strongly as the share of them that is full.
const strengthOf = mark => mark.state === 'full' ? 0.15 + 0.7 * Math.sqrt(Math.min(1, mark.links / mark.of)) : 1;

function Drawing({scene, land, showsLoad, zoom, routes, width, height, onNode}) {
  const pointOf = node => [zoom.applyX(node.place.x) + node.dx, zoom.applyY(node.place.y) + node.dy];
  const through = nodes => d3.line()(nodes.map(pointOf));
  const route = (names = [], age, bend) => html`<path class="route ${age}" marker-end="url(#arrow)"
      d=${arcs(names.map(name => scene.nodeOf.get(name)).filter(Boolean).map(pointOf), bend)} />`;
  const crowded = scene.lines.length > 100;
  return html`
    <marker id="arrow" viewBox="0 -5 10 10" refX="16" markerWidth="10" markerHeight="10" markerUnits="userSpaceOnUse" orient="auto">
      <path d="M0-5L10 0L0 5z" fill="var(--path)" />
    </marker>
    ${land && html`<path class="land" d=${land} transform=${zoom.toString()} />`}
    <path class="links" d=${scene.lines.map(line => through(line.ends)).join('')}
          stroke-width=${crowded ? 0.8 : 1.5} opacity=${crowded ? 0.6 : 1} />
    ${showsLoad && scene.lines.filter(line => (line.load ?? line.share) >= LEAST_LOAD_DRAWN).map(line => html`
      <path class="loaded" d=${through(line.ends)} stroke-width=${1 + Math.min(line.load ?? line.share, 100) / 20}>
        <title>${nameOf(line.ends.map(node => node.name))}: ${line.links > 1 ? 'up to ' : ''}${line.load ? `${line.load}% loaded` : rateText(line.rate)}</title>
      </path>`)}
    ${scene.marks.filter(mark => mark.state === 'down' && mark.links >= mark.of).map(mark => html`<path class="gap" d=${through(mark.ends)} />`)}
    ${scene.marks.map(mark => html`<path class="mark ${mark.state}" d=${through(mark.ends)} opacity=${strengthOf(mark)}>
      <title>${nameOf(mark.ends.map(node => node.name))}: ${mark.of > 1 ? `${mark.links} of ${mark.of} links ` : ''}${mark.state}</title>
    </path>`)}
    ${route(routes[0], 'old', -1)}${route(routes[1], 'new', 1)}
    ${d3.sort(scene.nodes, node => node.importance).map(node => html`
      <g key=${node.index} class="node ${node.state ?? ''}"
         data-name=${node.name} transform="translate(${pointOf(node)})" onClick=${() => onNode(node)}>
        <title>${node.name}${node.isSite ? `: ${node.place.routers.length} routers` : node.state ? `: ${node.state}` : ''}</title>
        ${node.state === 'convicted' && html`<circle class="halo" r="19" />`}
        ${node.isFound && html`<circle class="found" r="11" />`}
        <${Glyph} state=${node.state} isSite=${node.isSite} small=${scene.nodes.length > MOST_LABELS && !node.importance} />
      </g>`)}
    ${placeLabels(scene.nodes, pointOf, width, height).map(({node, x, y}) => html`
      <text class="label ${node.importance ? 'notable' : ''} ${node.state ?? ''}" x=${x} y=${y} text-anchor="middle">${node.name}</text>`)}`;
}

function NetworkMap({view, moment, selected, detour, found, onSelect, onQuery}) {
  const [box, width, height] = useSize();
  const [svg, zoom, zoomTo] = useZoom();
  const [opened, setOpened] = useState(new Set());
  // An incident that has ended says nothing of the paths since.
  const showsPaths = detour && (inForce(selected) || (moment != null && moment < selected.until));
  const routes = showsPaths ? [detour.routers, detour.new_route] : [];
  // A live view is new every second, and the map must not move unless the network has changed.
  const layout = useMemo(() => layOut(view, width || 900, height || 500), [width, height, view.routers.length, view.links.length]);
  const scene = useMemo(() => sceneOf(view, layout, opened, troublesAt(view, moment), routes, [...found ?? []]),
                        [view, layout, opened, moment, detour, found]);
  const onNode = node => {
    if (node.verdict) onSelect(node.verdict);
    if (!node.verdict && !node.isSite) onQuery(found?.size === 1 && node.isFound ? '' : node.name);
    if (node.isSite) setOpened(d3.difference(d3.union(opened, [node.place.id]), d3.intersection(opened, [node.place.id])));
  };
  const involved = (found ? [...found] : [...selected?.routers ?? [], ...routes.flat()]).map(name => layout.placeOf.get(name)).filter(Boolean);
  const zoomButton = zoom !== d3.zoomIdentity ? ['Show all', d3.zoomIdentity]
                   : involved.length > 0 && [`Zoom to ${found ? 'what was found' : nameOf(selected.routers)}`, zoomAround(involved, width, height)];
  const when = moment != null || view.stale ? `At ${timeLabel(view, moment ?? view.asOf)}` : view.mode === 'live' ? 'Now' : 'At the end of the run';
  return html`<section class="card map ${view.stale ? 'old' : ''}" ref=${box}>
    <svg ref=${svg} width=${width} height=${height} role="img" aria-label="Map of the network">
      ${width > 0 && html`<${Drawing} ...${{scene, zoom, routes, width, height, onNode}} land=${layout.land} showsLoad=${moment == null} />`}
    </svg>
    <div class="moment">
      ${when}${zoomButton && html`<button class="action" onClick=${() => zoomTo(zoomButton[1])}>${zoomButton[0]}</button>`}
    </div>
    <${Legend} hasSites=${scene.nodes.some(node => node.isSite)} hasRoutes=${routes.length > 0}
               works=${['drained', 'avoided'].filter(state => view.conditions.some(spell => spell.state === state))} />
  </section>`;
}
