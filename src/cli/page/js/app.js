// The page: a report carries its view inside it, and the live page asks for a new one every second.
const REFRESH_MS = 1000;
const MODES = {live: 'live', lab: 'lab run, real processes', sim: 'simulation'};

function useView() {
  const [view, setView] = useState(() => JSON.parse(document.getElementById('view').textContent));
  const [stale, setStale] = useState(false);
  useEffect(() => {
    const refresh = async () => {
      try {
        setView(await (await fetch('view.json', {signal: AbortSignal.timeout(30 * REFRESH_MS)})).json());
        setStale(false);
      } catch {
        setStale(true);
      }
      setTimeout(refresh, REFRESH_MS * Math.ceil(view.routers.length / 1000 || 1));  // a large view is megabytes
    };
    if (view.mode === 'live') setTimeout(refresh, REFRESH_MS);
  }, []);
  return [view, stale];
}

const BEHIND = 'This view may be behind';

function headlineOf(view) {
  if (view.witnesses === 0) return ['down', 'No router answers'];
  const kinds = d3.groups(view.verdicts.filter(verdict => inForce(verdict) && !verdict.doubtful), verdict => verdict.verdict);
  if (kinds.length === 0 && view.verdicts.some(verdict => inForce(verdict) && excludes(verdict)))
    return ['accused', view.verdicts.some(verdict => inForce(verdict) && blames(verdict)) ? 'Blame is claimed, but not proven'
      : view.may_be_behind ? BEHIND : 'A verdict is claimed, but too few routers hold it'];
  if (view.may_be_behind && !kinds.some(([, verdicts]) => excludes(verdicts[0]))) return ['down', BEHIND];
  if (kinds.length === 0) return [view.silent.length ? 'down' : 'well', 'Nothing is excluded'];
  const phrase = ([kind, verdicts], rank) => {
    const are = verdicts.length === 1 ? 'is' : 'are';
    const routers = verdicts.filter(verdict => verdict.routers.length === 1).map(verdict => verdict.routers[0]);
    if (rank === 0 && routers.length === verdicts.length && routers.length <= 3) return `${new Intl.ListFormat('en-GB').format(routers)} ${are} ${kind}`;
    if (rank === 0 && verdicts.length === 1) return `The ${verdicts[0].routers.length > 2 ? 'segment' : 'link'} ${nameOf(verdicts[0].routers)} is ${kind}`;
    const links = verdicts.filter(verdict => verdict.routers.length === 2).length;
    const counted = [[routers.length, 'router'], [links, 'link'], [verdicts.length - routers.length - links, 'segment']].filter(([n]) => n > 0);
    return `${new Intl.ListFormat('en-GB').format(counted.map(([n, noun]) => plural(n, noun)))} ${are} ${kind}`;
  };
  const phrases = kinds.map(phrase).join('; ');
  return [kinds[0][0], kinds[0][0] === 'congested' ? `Nothing is excluded; ${phrases}` : phrases];
}

function figuresOf({totals, strikes, mode, answering, silent}) {
  const percent = d3.format('.2%');
  return [
    mode === 'live' && [`${answering} of ${answering + silent.length}`, 'routers answer'],
    strikes.length > 0 && [span(d3.max(strikes, strike => strike.until - strike.from)), 'longest harm'],
    strikes.length > 0 && [count(d3.sum(strikes, strike => strike.packets)), 'packets harmed'],
    totals.packets_offered > 0 && [percent(totals.packets_delivered / totals.packets_offered), 'delivered'],
    totals.data_bytes > 0 && [percent(totals.control_bytes / totals.data_bytes), 'control, of data bytes'],
  ].filter(Boolean);
}

function Header({view, stale, query, onQuery}) {
  const [state, headline] = headlineOf(view);
  useEffect(() => void (document.title = `${headline} · Tallymesh`), [headline]);
  const about = ['Tallymesh', view.title, MODES[view.mode], plural(view.routers.length, 'router'), plural(view.links.length, 'link')];
  return html`<header>
      <div><h1 class=${state}>${headline}</h1><p class="soft">${about.join(' · ')}</p></div>
      ${figuresOf(view).map(([value, name]) => html`<div class="figure"><b>${value}</b>${name}</div>`)}
      <input id="search" type="search" placeholder="Router, site or prefix" aria-label="Search" autocomplete="off"
             value=${query} onInput=${event => onQuery(event.target.value)} />
    </header>
    ${stale && html`<p class="warning">tally web has stopped answering. This is the mesh as it was at ${timeLabel(view, view.end)}.</p>`}
    ${view.support && html`<p id="support" class=${view.may_be_behind ? 'warning' : 'soft'}>${view.support}</p>`}
    ${view.notices.map(notice => html`<p class="warning">${notice}</p>`)}`;
}

function App() {
  const [view, stale] = useView();
  // Until the operator chooses, the gravest verdict is open.
  const [choice, setChoice] = useState({detour: 0});
  const [moment, onMoment] = useState(null);
  const [query, onQuery] = useState('');
  const found = useMemo(() => routersFor(view, query), [view, query]);
  const listed = found ? view.verdicts.filter(verdict => verdict.routers.some(name => found.has(name))) : view.verdicts;
  const selected = choice.id === undefined ? listed.find(inForce) : listed.find(verdict => verdict.id === choice.id);
  const detours = selected ? detoursOf(view, selected) : [];
  const detour = detours[choice.detour] ?? detours[0];
  const onSelect = id => {
    if (id && !listed.some(verdict => verdict.id === id)) onQuery('');
    setChoice({id, detour: 0});
  };
  const onDetour = index => setChoice({id: selected.id, detour: index});
  return html`<${Header} ...${{view, stale, query, onQuery}} />
    <main>
      <${NetworkMap} ...${{view, moment, selected, detour, found, onSelect}} />
      <${Verdicts} ...${{view, listed, found, selected, detour, onSelect, onDetour}} />
      <${Timeline} ...${{view, moment, selected, onMoment, onSelect}} />
    </main>`;
}

render(html`<${App} />`, document.getElementById('app'));
