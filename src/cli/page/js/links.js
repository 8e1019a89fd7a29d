// The search, and the list of links: those of the routers that were found, or else the busiest.
const MOST_LINKS_LISTED = {found: 200, busiest: 10};

// An IPv4 or IPv6 address as a string of bits, or null.
function bitsOf(address) {
  const binary = (numbers, base, width) => numbers.map(number => parseInt(number, base).toString(2).padStart(width, '0')).join('');
  if (/^\d{1,3}(\.\d{1,3}){3}$/.test(address)) return address.split('.').every(byte => byte < 256) ? binary(address.split('.'), 10, 8) : null;
  const halves = address.split('::').map(half => half ? half.split(':') : []);
  const missing = 8 - halves.flat().length;
  if (halves.length > 2 || (halves.length === 2 ? missing < 1 : missing !== 0) || !halves.flat().every(group => /^[0-9a-f]{1,4}$/.test(group))) return null;
  return binary([...halves[0], ...Array(missing).fill('0'), ...halves[1] ?? []], 16, 16);
}

// Those with the longest prefix that holds it.
function routersAt(view, address) {
  const bits = bitsOf(address);
  const holding = bits ? view.routers.flatMap(router => (router.prefixes ?? []).map(prefix => prefix.split('/')).filter(([network, length]) => {
    const own = bitsOf(network);
    return own?.length === bits.length && bits.startsWith(own.slice(0, length));
  }).map(([, length]) => ({router, length: +length}))) : [];
  const longest = d3.max(holding, one => one.length);
  return holding.filter(one => one.length === longest).map(one => one.router);
}

// Null if nothing is sought. A whole name finds only that router, or r1 could never be had without r10.
function routersFor(view, query) {
  const sought = query.trim().toLowerCase();
  if (!sought) return null;
  const matching = test => view.routers.filter(
      router => [router.name, router.site ?? '', ...router.prefixes ?? []].some(word => test(word.toLowerCase())));
  const exact = [...matching(word => word === sought), ...routersAt(view, sought)];
  return new Set((exact.length ? exact : matching(word => word.includes(sought))).map(router => router.name));
}

// Each direction is a row of [from, to, percent, bits a second], the busiest first.
function linkRows(view, found) {
  const [loads, rates] = [view.loads, view.rates].map(rows => new Map(rows.map(([from, to, figure]) => [`${from} ${to}`, figure])));
  const row = (from, to) => [from, to, loads.get(`${from} ${to}`), rates.get(`${from} ${to}`)];
  const links = found ? view.links.filter(([a, b]) => found.has(a) || found.has(b)) : view.links;
  const rows = links.flatMap(([a, b]) => [row(a, b), row(b, a)]);
  return d3.sort(rows.filter(row => found || row[2] || row[3]), row => -(row[2] ?? 0), row => -(row[3] ?? 0));
}

function Links({view, found}) {
  const rows = useMemo(() => linkRows(view, found), [view, found]);
  const shown = rows.slice(0, MOST_LINKS_LISTED[found ? 'found' : 'busiest']);
  const troubles = troublesAt(view).filter(spell => spell.routers.length === 2);
  const states = d3.rollup(troubles, spells => [...new Set(spells.map(spell => spell.state))], spell => linkKey(spell.routers));
  const row = ([from, to, percent, bps]) => {
    const state = states.get(linkKey([from, to])) ?? [];
    return html`<tr><td>${from} → ${to}</td><td class=${state.at(-1)}>${state.join(', ')}</td>
      <td>${percent ? html`${percent.toFixed(1)}%<meter max="100" value=${percent} />` : bps ? rateText(bps) : '–'}</td></tr>`;
  };
  const abridged = view.routers.filter(router => router.more_prefixes_in != null).map(router => router.name);
  return html`<div id="loads">
    <h2>${found ? `Links of ${found.size === 1 ? [...found][0] : plural(found.size, 'router')}` : 'Busiest links'}</h2>
    ${found && abridged.length > 0 && html`<p class="soft">The search lacks some prefixes of ${fewOf(abridged)}.</p>`}
    <table>${shown.map(row)}</table>
    <p class="soft">${rows.length > shown.length && `${count(rows.length - shown.length)} more. `}
      Load is what a link is offered${view.mode === 'live' ? '' : ' at the end'}, over its capacity.${' '}
      Where that is unknown, the figure is the rate of customers' packets${view.mode === 'live' ? '' : ', over the whole run'}. There is none if it is idle, or its sender was not heard.</p>
    ${view.cost && !view.stale && html`<p id="cost" class="soft">${view.cost}</p>`}
  </div>`;
}
