// The search, and the list of links: those of the routers that were found, or else the busiest.
const MOST_LINKS_LISTED = {found: 200, busiest: 10};

// Null if nothing is sought. A whole name finds only that router, or r1 could never be had without r10.
function routersFor(view, query) {
  const sought = query.trim().toLowerCase();
  if (!sought) return null;
  const matching = test => view.routers.filter(
      router => [router.name, router.site ?? '', ...router.prefixes ?? []].some(word => test(word.toLowerCase())));
  const exact = matching(word => word === sought);
  return new Set((exact.length ? exact : matching(word => word.includes(sought))).map(router => router.name));
}

// Each direction is a row of [from, to, percent], the busiest first.
function linkRows(view, found) {
  const loads = new Map(view.loads.map(([from, to, percent]) => [`${from} ${to}`, percent]));
  const links = found ? view.links.filter(([a, b]) => found.has(a) || found.has(b)) : view.links;
  const rows = links.flatMap(([a, b]) => [[a, b, loads.get(`${a} ${b}`)], [b, a, loads.get(`${b} ${a}`)]]);
  return d3.sort(rows.filter(row => found || row[2]), row => -(row[2] ?? 0));
}

function Links({view, found}) {
  const rows = useMemo(() => linkRows(view, found), [view, found]);
  const shown = rows.slice(0, MOST_LINKS_LISTED[found ? 'found' : 'busiest']);
  const troubles = troublesAt(view).filter(spell => spell.routers.length === 2);
  const states = d3.rollup(troubles, spells => [...new Set(spells.map(spell => spell.state))], spell => d3.sort(spell.routers).join(' '));
  const row = ([from, to, percent]) => {
    const state = states.get(d3.sort([from, to]).join(' ')) ?? [];
    return html`<tr><td>${from} → ${to}</td><td class=${state.at(-1)}>${state.join(', ')}</td>
      <td>${percent ? `${percent.toFixed(1)}%` : '–'}<meter max="100" value=${percent ?? 0} /></td></tr>`;
  };
  const abridged = view.routers.filter(router => router.more_prefixes_in != null).map(router => router.name);
  return html`<div id="loads">
    <h2>${found ? `Links of ${found.size === 1 ? [...found][0] : plural(found.size, 'router')}` : 'Busiest links'}</h2>
    ${found && abridged.length > 0 && html`<p class="soft">The search lacks some prefixes of ${fewOf(abridged)}.</p>`}
    <table>${shown.map(row)}</table>
    <p class="soft">${rows.length > shown.length && `${count(rows.length - shown.length)} more. `}
      Load is what a link is offered${view.mode === 'live' ? '' : ' at the end'}, over its capacity. There is no figure if it is idle, its capacity is unknown, or its sender was not heard.</p>
  </div>`;
}
