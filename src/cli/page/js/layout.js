// Where each router stands. A place is a site, or a router that has none. Places with coordinates stay on them, and
// the others settle among their neighbours.
const WORLD = JSON.parse(document.getElementById('world').textContent);
const COUNTRIES = topojson.feature(WORLD, WORLD.objects.countries);
const MOST_LABELS = 130;
const MARGIN = {x: 100, top: 64, bottom: 66};

function placesOf(view) {
  const groups = d3.group(view.routers, router => router.site ? `site ${router.site}` : router.name);
  return Array.from(groups, ([id, members]) => ({
    id,
    name: members.length > 1 ? members[0].site : members[0].name,
    routers: members.map(router => router.name),
    at: members.filter(router => router.lat != null && router.lon != null).map(router => [router.lon, router.lat])[0],
  }));
}

function springsBetween(view, placeOf) {
  const pairs = view.links.map(ends => ends.map(name => placeOf.get(name)?.id).sort());
  const distinct = d3.rollup(pairs.filter(([a, b]) => a && b && a !== b), ([pair]) => pair, pair => pair.join('\n'));
  return Array.from(distinct.values(), ([source, target]) => ({source, target}));
}

function settle(places, springs, forces) {
  const simulation = d3.forceSimulation(places).stop().force('links', d3.forceLink(springs).id(place => place.id));
  forces(simulation).tick(300);
}

function layOutOnMap(places, springs, box) {
  const located = places.filter(place => place.at);
  const points = {type: 'MultiPoint', coordinates: located.map(place => place.at)};
  const projection = d3.geoEquirectangular().rotate([-d3.geoCentroid(points)[0], 0]).fitExtent(box, points);
  for (const place of places) [place.x, place.y] = place.at ? projection(place.at) : d3.zip(...box).map(ends => d3.mean(ends));
  for (const place of located) [place.homeX, place.homeY] = [place.x, place.y];
  const hold = place => place.at ? 1 : 0;
  settle(places, springs, simulation => {
    simulation.force('links').strength(link => link.source.at && link.target.at ? 0 : 0.1).distance(36);
    return simulation.force('apart', d3.forceCollide(place => place.at ? 7 : 14))
        .force('x', d3.forceX(place => place.homeX ?? 0).strength(hold))
        .force('y', d3.forceY(place => place.homeY ?? 0).strength(hold));
  });
  return d3.geoPath(projection)(COUNTRIES);
}

function layOutFreely(places, springs, [[left, top], [right, bottom]]) {
  settle(places, springs, simulation => simulation.force('apart', d3.forceManyBody().strength(-120))
      .force('x', d3.forceX().strength(0.03)).force('y', d3.forceY().strength(0.08)));
  const x = d3.scaleLinear(d3.extent(places, place => place.x), [left, right]);
  const y = d3.scaleLinear(d3.extent(places, place => place.y), [top, bottom]);
  for (const place of places) [place.x, place.y] = [x(place.x), y(place.y)];
  return null;
}

function layOut(view, width, height) {
  const places = placesOf(view);
  const placeOf = new Map(places.flatMap(place => place.routers.map(name => [name, place])));
  const box = [[MARGIN.x, MARGIN.top], [width - MARGIN.x, height - MARGIN.bottom]];
  const distinctPoints = new Set(places.filter(place => place.at).map(place => place.at.join())).size;
  const method = distinctPoints >= Math.max(2, places.length / 2) ? layOutOnMap : layOutFreely;
  return {places, placeOf, land: method(places, springsBetween(view, placeOf), box)};
}

// The dots to draw. A site is one dot, from which its notable routers stand out; an opened site shows them all.
function nodesOf(layout, opened, notable) {
  const nodes = [];
  const nodeOf = new Map();
  const add = (node, routers) => {
    nodes.push({...node, index: nodes.length, neighbors: [], dx: node.dx ?? 0, dy: node.dy ?? 0});
    for (const name of routers) nodeOf.set(name, nodes.at(-1));
  };
  for (const place of layout.places) {
    const isSite = place.routers.length > 1;
    add({place, name: place.name, isSite}, place.routers);
    const shown = isSite ? place.routers.filter(name => opened.has(place.id) || notable.has(name)) : [];
    const radius = Math.max(19, shown.length * 4.5);
    shown.forEach((name, i) => {
      const angle = 2 * Math.PI * i / shown.length - Math.PI / 3;
      add({place, name, dx: radius * Math.cos(angle), dy: radius * Math.sin(angle)}, [name]);
    });
  }
  return {nodes, nodeOf};
}

// The boxes in which a node's name may stand, those farthest from its links first.
function labelBoxes(node, pointOf) {
  const [x, y] = pointOf(node);
  const wide = node.name.length * (node.importance ? 7.2 : 6.2);
  const gap = node.state ? 13 : 8;
  const bearings = node.neighbors.map(pointOf).map(([nx, ny]) => Math.atan2(ny - y, nx - x));
  const crowding = angle => d3.max(bearings, bearing => Math.cos(bearing - angle)) ?? 0;
  const sides = [[1, 0], [-1, 0], [0, -1], [0, 1], [1, -1], [1, 1], [-1, -1], [-1, 1]];
  return d3.sort(sides, ([dx, dy]) => crowding(Math.atan2(dy, dx)) + (dx && dy ? 0.2 : 0)).map(([dx, dy]) => {
    const reach = dx && dy ? gap * 0.6 : gap;
    const [left, top] = [x + dx * (reach + wide / 2) - wide / 2, y + dy * (reach + 6) - 7];
    return [left, top, left + wide, top + 13];
  });
}

// Gives each node, most important first, a side on which its name covers nothing that matters as much. The rest go
// unlabelled until the map is zoomed.
function placeLabels(nodes, pointOf, width, height) {
  const visible = nodes.filter(node => (([x, y]) => x > 0 && x < width && y > 0 && y < height)(pointOf(node)));
  const crowded = visible.length > MOST_LABELS;
  const candidates = d3.sort(visible.filter(node => node.importance || !crowded), node => -node.importance);
  const taken = candidates.map(pointOf).map(([x, y]) => [x - 4, y - 4, x + 4, y + 4]);
  const free = ([l, t, r, b]) => l > 0 && r < width && !taken.some(box => l < box[2] && box[0] < r && t < box[3] && box[1] < b);
  return candidates.flatMap(node => {
    const boxes = labelBoxes(node, pointOf);
    const box = boxes.find(free) ?? ((crowded ? node.state === 'convicted' : node.state) && boxes[0]);
    if (!box) return [];
    taken.push(box);
    return [{node, x: (box[0] + box[2]) / 2, y: box[1] + 11}];
  });
}
