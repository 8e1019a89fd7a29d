// Failures and planned work, each by name: in a line under the headline, in a list, and on the timeline.
const MOST_CONDITIONS_LISTED = 12;
const MOST_CONDITIONS_NAMED = 4;  // of each state, under the headline
// A router's links go down about so long before the last of them does, and come back about so long after the first.
const LINKS_FOLLOW_S = 15;

const CONDITION_WORDS = {down: 'down', stranded: 'no way to', drained: 'drained', avoided: 'avoided', cleared: 'cleared', unheard: 'no router answers'};
const linkKey = routers => d3.sort(routers).join(' ');
const endOf = spell => spell.until ?? Infinity;

// Both ends tell of a link's failure, each with its own times. `by` is those that did; the map's word has no date.
function mergeOutages(view, spells) {
  const merged = [];
  for (const spell of d3.sort(spells, spell => spell.from)) {
    const isDated = spell.from !== view.end;
    const last = merged.at(-1);
    if (last && spell.from <= endOf(last)) last.until = last.until == null || spell.until == null ? null : Math.max(last.until, spell.until);
    else merged.push({state: 'down', routers: d3.sort(spell.routers), from: spell.from, until: spell.until, isDated, by: new Set()});
    if (isDated && spell.routers.length === 2) merged.at(-1).by.add(spell.routers[0]);
  }
  return merged;
}

// One for each failure. A router's stands for those of its links. Only what is on the map, so that a liar names nothing.
function outagesOf(view) {
  const known = new Set([...view.links.map(linkKey), ...view.routers.map(router => router.name)]);
  const spells = view.troubles.filter(spell => spell.state === 'down' && known.has(linkKey(spell.routers)));
  const bySubject = d3.rollup(spells, alike => mergeOutages(view, alike), spell => linkKey(spell.routers));
  const explains = (router, link) => router.from <= endOf(link) && endOf(link) <= endOf(router) + LINKS_FOLLOW_S &&
                                     (!router.isDated || link.from >= router.from - LINKS_FOLLOW_S);
  return [...bySubject.values()].flat().filter(
      outage => outage.routers.length === 1 || !outage.routers.some(end => bySubject.get(end)?.some(router => explains(router, outage))));
}

// Those that last come first, and then the latest.
const conditionsOf = view => d3.sort([...outagesOf(view), ...view.conditions], spell => !inForce(spell), spell => -spell.from);

const subjectOf = spell => spell.state !== 'stranded' ? nameOf(spell.routers)
    : spell.routers.length > 6 ? plural(spell.routers.length, 'router') : spell.routers.join(', ');
const conditionLabel = spell => `${CONDITION_WORDS[spell.state]} ${subjectOf(spell)}`.trim();

function whenText(view, spell) {
  if (spell.isDated === false) return 'since when is not known';
  const seen = spell.state === 'down' || spell.issued_at != null ? '' : 'seen ';
  const times = inForce(spell) ? `since ${timeLabel(view, spell.from)}` : `from ${timeLabel(view, spell.from)} to ${timeLabel(view, spell.until)}`;
  return `${seen}${times} (${lengthText((spell.until ?? (spell.state === 'unheard' ? view.end : view.asOf)) - spell.from)})`;
}

function detailText(view, spell) {
  const by = [...spell.by ?? []];
  if (spell.state === 'down') return by.length === 1 ? `by the word of ${by[0]}` : '';
  if (spell.state === 'drained') return by.length ? `at ${by.join(' and ')}` : '';
  if (spell.issued_at == null) return '';
  const standing = inForce(spell) ? `, with ${lengthText(spell.remaining_s)} left, held by ${spell.holders} of ${view.witnesses}` : '';
  return `by order${standing}${spell.reason && `: “${spell.reason}”`}`;
}

function ConditionsLine({view}) {
  const lasting = d3.group(view.spells.filter(spell => inForce(spell) && ['down', 'drained', 'avoided'].includes(spell.state)), spell => spell.state);
  const names = spells => [...spells.slice(0, MOST_CONDITIONS_NAMED).map(subjectOf),
                           ...spells.length > MOST_CONDITIONS_NAMED ? [`and ${count(spells.length - MOST_CONDITIONS_NAMED)} more`] : []].join(', ');
  return lasting.size > 0 && html`<p id="lasting">
    ${d3.sort(lasting, ([state]) => -severity(state)).map(([state, spells]) => html`<span class=${state}><b>${view.stale ? `was ${state}` : state}</b> ${names(spells)}</span>`)}</p>`;
}

function Conditions({view, found}) {
  const listed = found ? view.spells.filter(spell => spell.routers.some(name => found.has(name))) : view.spells;
  return listed.length > 0 && html`<div id="conditions">
    <h2>Failures and planned work</h2>
    <ul>${listed.slice(0, MOST_CONDITIONS_LISTED).map(spell => html`<li class="${spell.state} ${inForce(spell) ? '' : 'ended'}">
      <span class="badge">${inForce(spell) ? '' : 'was '}${spell.state}</span>
      <span><b>${subjectOf(spell) || 'every router'}</b> <span class="soft">${[whenText(view, spell), detailText(view, spell)].filter(Boolean).join(', ')}</span></span></li>`)}</ul>
    ${listed.length > MOST_CONDITIONS_LISTED && html`<p class="soft">${count(listed.length - MOST_CONDITIONS_LISTED)} more. Search for a router to see its own.</p>`}
  </div>`;
}
