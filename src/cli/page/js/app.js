// The page: a report carries its view inside it, and the live page asks for a new one every second.
const REFRESH_MS = 1000;
const PERIODS_UNTIL_STALE = 5;
const MODES = {live: 'live', lab: 'lab run, real processes', sim: 'simulation'};

// While no router answers, the last view for which one did is drawn, but with the present's warnings and silence.
// `asOf` is the time of what is drawn.
function shownOf(view, stale) {
  const {last_known: last, end, conditions, notices, silent} = view;
  const shown = last ? {...last, end, conditions, notices, silent, support: '', isUnheard: !stale, asOf: last.end, stale: stale ?? 'hears no router'}
                     : {...view, asOf: end, stale};
  return {...shown, spells: conditionsOf({...shown, end: shown.asOf})};
}

// `stale` is why the view is not fresh, if it is not.
function useView() {
  const [view, setView] = useState(() => JSON.parse(document.getElementById('view').textContent));
  const [stale, setStale] = useState(null);
  useEffect(() => {
    const period = REFRESH_MS * Math.ceil(view.routers.length / 1000 || 1);  // a large view is megabytes
    const refresh = async () => {
      const overdue = setTimeout(() => setStale(why => why ?? 'has stopped answering, or waits for routers'), PERIODS_UNTIL_STALE * period);
      try {
        const answer = await fetch(addressOf('view.json'), {signal: AbortSignal.timeout(30 * REFRESH_MS)});
        if (answer.ok) setView(await answer.json());  // a proxy's refusal may be JSON too
        setStale(answer.ok ? null : `has stopped answering (HTTP ${answer.status})`);
      } catch {
        setStale('has stopped answering');
      }
      clearTimeout(overdue);
      setTimeout(refresh, period);
    };
    if (view.mode === 'live') setTimeout(refresh, REFRESH_MS);
  }, []);
  return useMemo(() => shownOf(view, stale), [view, stale]);
}

const BEHIND = 'This view may be behind';

function headlineOf(view) {
  const [state, words] = findingOf(view);
  if (!view.stale) return [state, words];
  if (view.isUnheard) return ['down', 'No router answers'];
  return ['down', `No news since ${timeLabel(view, view.asOf)}${state === 'well' || state === 'down' ? '' : `, when it said: ${words}`}`];
}

function findingOf(view) {
  if (view.witnesses === 0) return ['down', 'No router answers'];
  const kinds = d3.groups(view.verdicts.filter(verdict => inForce(verdict) && !verdict.doubtful), verdict => verdict.verdict);
  if (kinds.length === 0 && view.verdicts.some(verdict => inForce(verdict) && excludes(verdict)))
    return ['accused', view.verdicts.some(verdict => inForce(verdict) && blames(verdict)) ? 'Blame is claimed, but not proven'
      : view.may_be_behind ? BEHIND : 'A verdict is claimed, but too few routers hold it'];
  const excludesNothing = !kinds.some(([, verdicts]) => excludes(verdicts[0]));
  if (excludesNothing && view.may_be_behind) return ['down', BEHIND];
  if (excludesNothing && view.split) return ['down', 'The mesh is split'];
  const hasOutage = view.mode === 'live' && view.spells.some(spell => isOutage(spell) && inForce(spell));
  if (kinds.length === 0) return [hasOutage || view.silent.length || view.out_of_reach || view.caveats?.length ? 'down' : 'well', 'Nothing is excluded'];
  const phrase = ([kind, verdicts], rank) => {
    const are = verdicts.length === 1 ? 'is' : 'are';
    const routers = verdicts.filter(verdict => verdict.routers.length === 1).map(verdict => verdict.routers[0]);
    if (rank === 0 && routers.length === verdicts.length && routers.length <= 3) return `${new Intl.ListFormat('en-GB').format(routers)} ${are} ${kind}`;
    if (rank === 0 && verdicts.length === 1) return `The ${verdicts[0].routers.length > 2 ? 'segment' : 'link'} ${nameOf(verdicts[0].routers)} is ${kind}`;
    const links = verdicts.filter(verdict => verdict.routers.length === 2).length;
    const counted = [[routers.length, 'router'], [links, 'link'], [verdicts.length - routers.length - links, 'segment']].filter(([n]) => n > 0);
    return `${new Intl.ListFormat('en-GB').format(counted.map(([n, noun]) => plural(n, noun)))} ${are} ${kind}`;
  };
  const phrases = [...kinds.map(phrase), ...view.more_in_force ? [`and ${plural(view.more_in_force, 'more verdict')}`] : []].join('; ');
  return [kinds[0][0], kinds[0][0] === 'congested' ? `Nothing is excluded; ${phrases}` : phrases];
}

function figuresOf({totals, checks, strikes, mode, answering, silent, stale}) {
  const percent = d3.format('.2%');
  return [
    mode === 'live' && !stale && [`${answering} of ${answering + silent.length}`, 'routers answer'],
    checks && [`${checks.filter(Boolean).length} of ${checks.length}`, 'checks held'],
    strikes.length > 0 && [span(d3.max(strikes, strike => strike.until - strike.from)), 'longest harm'],
    strikes.length > 0 && [count(d3.sum(strikes, strike => strike.packets)), 'packets harmed'],
    totals.packets_offered > 0 && [percent(totals.packets_delivered / totals.packets_offered), 'delivered'],
    totals.data_bytes > 0 && [percent(totals.control_bytes / totals.data_bytes), 'control, of data bytes'],
  ].filter(Boolean);
}

function Header({view, query, onQuery}) {
  const [state, headline] = headlineOf(view);
  useEffect(() => void (document.title = `${headline} · Tallymesh`), [headline]);
  const about = ['Tallymesh', view.title, view.stale ? 'out of date' : MODES[view.mode]];
  if (view.routers.length) about.push(plural(view.routers.length, 'router'), plural(view.links.length, 'link'));
  const sought = view.routers.some(router => router.prefixes?.length) ? 'Router, site or address' : 'Router or site';
  // In one element, or Preact moves them below the map as warnings come and go.
  return html`<div style="display: contents"><header>
      <div><h1 class=${state}>${headline}</h1><p class="soft">${about.join(' · ')}</p><${ConditionsLine} view=${view} /></div>
      ${figuresOf(view).map(([value, name]) => html`<div class="figure"><b>${value}</b>${name}</div>`)}
      <input id="search" type="search" placeholder=${sought} aria-label="Search" autocomplete="off"
             value=${query} onInput=${event => onQuery(event.target.value)} />
    </header>
    ${view.stale && html`<p class="warning">tally web ${view.stale}. This is the mesh as it was at ${timeLabel(view, view.asOf)}.</p>`}
    ${view.support && html`<p id="support" class=${view.may_be_behind ? 'warning' : 'soft'}>${view.support}</p>`}
    ${view.notices.map(notice => html`<p class="warning">${notice}</p>`)}</div>`;
}

function App() {
  const view = useView();
  // Until the operator chooses, the gravest verdict is open.
  const [choice, setChoice] = useState({detour: 0});
  const [moment, onMoment] = useState(null);
  const [query, onQuery] = useState('');
  const found = useMemo(() => routersFor(view, query), [view, query]);
  const listed = found ? view.verdicts.filter(verdict => verdict.routers.some(name => found.has(name))) : view.verdicts;
  const selected = choice.id === undefined ? listed.find(inForce) : listed.find(verdict => verdict.incident === choice.id);
  const detours = selected ? detoursOf(view, selected) : [];
  const detour = detours[choice.detour] ?? detours[0];
  const onSelect = id => {
    if (id && !listed.some(verdict => verdict.incident === id)) onQuery('');
    setChoice({id, detour: 0});
  };
  const onDetour = index => setChoice({id: selected.incident, detour: index});
  return html`<${Header} ...${{view, query, onQuery}} />
    <main>
      <${NetworkMap} ...${{view, moment, selected, detour, found, onSelect, onQuery}} />
      <${Verdicts} ...${{view, listed, found, selected, detour, onSelect, onDetour}} />
      <${Timeline} ...${{view, moment, selected, onMoment, onSelect}} />
    </main>`;
}

render(html`<${App} />`, document.getElementById('app'));
