// Failures and planned work, each by name: in a line under the headline, in a list, and on the timeline.
const MOST_CONDITIONS_LISTED = 12;
const MOST_CONDITIONS_NAMED = 4;  // of each state, under the headline
// A router's links go down about so long before the last of them does, and come back about so long after the first.
const LINKS_FOLLOW_S = 15;

const CONDITION_WORDS = {down: 'down', 'cut off': 'cut off', stranded: 'no way to', drained: 'drained', avoided: 'avoided', cleared: 'cleared', unheard: 'no router answers'};
const linkKey = routers => d3.sort(routers).join(' ');
const endOf = spell => spell.until ?? Infinity;
const isOutage = spell => spell.state === 'down' || spell.state === 'cut off';

// Both ends tell of a link's failure, each with its own times. `word_of` is those that bear out its start; the map's word has no date.
function mergeOutages(view, spells) {
  const merged = [];
  for (const spell of d3.sort(spells, spell => spell.from)) {
    const isDated = spell.from !== view.end;
    const last = merged.at(-1);
    if (last && spell.from <= endOf(last)) last.until = last.until == null || spell.until == null ? null : Math.max(last.until, spell.until);
    else merged.push({state: spell.state, routers: d3.sort(spell.routers), from: spell.from, until: spell.until, isDated, word_of: []});
    const row = merged.at(-1);
    const tellers = spell.routers.length === 2 ? [spell.routers[0]] : spell.word_of ?? [];
    if (isDated && spell.from <= row.from + LINKS_FOLLOW_S) row.word_of = d3.sort(d3.union(row.word_of, tellers));
  }
  return merged;
}

// One for each failure. A router's stands for those of its links. Only what is on the map, so that a liar names nothing.
function outagesOf(view) {
  const known = new Set([...view.links.map(linkKey), ...view.routers.map(router => router.name)]);
  const spells = view.troubles.filter(spell => isOutage(spell) && known.has(linkKey(spell.routers)));
  const bySubject = d3.rollup(spells, all => d3.groups(all, spell => spell.state).flatMap(([, alike]) => mergeOutages(view, alike)),
                              spell => linkKey(spell.routers));
  const explains = (router, link) => router.from <= endOf(link) && endOf(link) <= endOf(router) + LINKS_FOLLOW_S &&
                                     (!router.isDated || link.from >= router.from - LINKS_FOLLOW_S);
  return [...bySubject.values()].flat().filter(
      outage => outage.routers.length === 1 || !outage.routers.some(end => bySubject.get(end)?.some(router => explains(router, outage))));
}

// Those that last come first, and then the latest. Repeats come last, or one that flaps would fill the list.
function conditionsOf(view) {
  const all = d3.sort([...outagesOf(view), ...view.conditions], spell => !inForce(spell), spell => -spell.from);
  const firsts = new Set(d3.rollup(all, ([first]) => first, conditionLabel).values());
  return d3.sort(all, spell => !inForce(spell) && !firsts.has(spell));
}

const subjectOf = spell => spell.state !== 'stranded' ? nameOf(spell.routers)
    : spell.routers.length > 6 ? plural(spell.routers.length, 'router') : spell.routers.join(', ');
const conditionLabel = spell => `${CONDITION_WORDS[spell.state]} ${subjectOf(spell)}`.trim();

function whenText(view, spell) {
  if (spell.isDated === false) return 'since when is not known';
  const seen = isOutage(spell) || spell.issued_at != null ? '' : 'seen ';
  const times = inForce(spell) ? `since ${timeLabel(view, spell.from)}` : `from ${timeLabel(view, spell.from)} to ${timeLabel(view, spell.until)}`;
  return `${seen}${times} (${lengthText((spell.until ?? (spell.state === 'unheard' ? view.end : view.asOf)) - spell.from)})`;
}

// Nothing is said of a link of which both ends tell.
function hearsayText({word_of: tellers = [], routers, issued_at}) {
  if (tellers.length === 0 || issued_at == null && routers.length === 2 && tellers.length === 2) return '';
  return `by the word of ${fewOf(tellers)}`;
}

function detailText(view, spell) {
  const hearsay = hearsayText(spell);
  if (isOutage(spell)) return hearsay;
  if (spell.state === 'drained') return [spell.by.length && `at ${spell.by.join(' and ')}`, hearsay].filter(Boolean).join(', ');
  if (spell.issued_at == null) return '';
  const standing = inForce(spell) ? `, with ${lengthText(spell.remaining_s)} left, held by ${spell.holders} of ${view.witnesses}` : '';
  const doubt = hearsay && `, ${hearsay}${inForce(spell) ? ', so it may have been undone' : ''}`;
  return `by order${standing}${doubt}${spell.reason && `: “${spell.reason}”`}`;
}

function ConditionsLine({view}) {
  const lasting = d3.group(view.spells.filter(spell => inForce(spell) && ['down', 'cut off', 'drained', 'avoided'].includes(spell.state)), spell => spell.state);
  const named = spell => `${subjectOf(spell)}${!isOutage(spell) && spell.word_of ? ` (${hearsayText(spell)})` : ''}`;
  const names = spells => [...spells.slice(0, MOST_CONDITIONS_NAMED).map(named),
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
