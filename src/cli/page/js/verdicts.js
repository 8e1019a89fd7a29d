// The verdicts, and for the open one the four answers: who, how sure, whom it hurt, and where traffic went.
// A move is put down to a verdict if it left the verdict's routers at about that time.
const NEAR_S = 60;
const SKEW_S = 0.25;

const touches = (route, verdict) => verdict.routers.every(name => name === ANY_ROUTER || route.includes(name));

const isOfOneIncident = (accusation, verdict) => blames(verdict)
    ? Object.entries(verdict.generations).every(([name, key]) => accusation.generations[name] === key) : holdsAt(accusation, verdict.from);

const strikesOf = (view, verdict) => view.strikes?.filter(strike => verdict.routers.includes(strike.router) && holdsAt(strike.key, verdict.from)) ?? [];
const accusationsOf = (view, verdict) => view.verdicts?.filter(other => other !== verdict && other.verdict === 'accused' &&
                                                                        touches(other.routers, verdict) && isOfOneIncident(other, verdict)) ?? [];

function movesFor(view, verdict) {
  // Traffic also leaves a router for congestion, a cut or a drain. So blame has only the moves since its first sign.
  const signs = [verdict.noticed, verdict.from, ...[...strikesOf(view, verdict), ...accusationsOf(view, verdict)].map(sign => sign.from)];
  const earliest = verdict.noticed == null && !blames(verdict) ? -Infinity : d3.min(signs) - SKEW_S;
  const earlier = view.verdicts?.filter(other => other.id === verdict.id && other.from < verdict.from) ?? [];
  const turn = {from: d3.max(earlier, other => other.until) ?? -Infinity, until: verdict.narrowed_to ? null : verdict.until};
  return view.moves.filter(move => move.from > earliest && Math.abs(move.from - verdict.from) < NEAR_S && holdsAt(turn, move.from) &&
                                   touches(move.routers, verdict) && !touches(move.new_route, verdict));
}

// The rows of harm, each with its old and new path; where no ingress reports harm, the first move.
function detoursOf(view, verdict) {
  return verdict.harm.length ? verdict.harm : movesFor(view, verdict).slice(0, 1);
}

function endingOf({narrowed_to, pardoned, may_have_ended_earlier}) {
  if (narrowed_to) return `Replaced by the conviction of ${narrowed_to}`;
  return pardoned.length > 0 ? `${pardoned[0]} is pardoned` : may_have_ended_earlier ? 'Verdict has ended by now' : 'Verdict ends';
}

function stepsOf(view, verdict) {
  const [strikes, accusations] = [strikesOf(view, verdict), accusationsOf(view, verdict)];
  const steps = [
    strikes.length ? [d3.min(strikes, strike => strike.from), 'First harmful packet']
                   : [verdict.noticed, 'An ingress first learns of damage'],
    [d3.max(strikes, strike => strike.until), `Last harmful packet, of ${count(d3.sum(strikes, strike => strike.packets))}`],
    [d3.min(movesFor(view, verdict), move => move.from), 'Traffic starts to move'],
    [d3.min(accusations, other => other.from), 'First link or segment accused'],
    [verdict.from, `First router holds it ${verdict.verdict}`],
    [verdict.spread, `${verdict.holders} of ${plural(view.witnesses, 'router')} ${excludes(verdict) ? 'exclude' : 'have heard'} it`],
    [verdict.until, endingOf(verdict)],
  ];
  const dated = steps.filter(([t]) => t != null).map(([t, text]) => ({t, text}));
  if (!verdict.clock_was_set_back) return d3.sort(dated, step => step.t);
  // No time can be reckoned across that, and the harm's dates have moved with the clock.
  return dated.slice(-3, -1).concat({text: `${endingOf(verdict)}, after the clock was set back`});
}

const HARM_COLUMNS = {dropped: 'dropped', altered: 'altered', invented: 'invented', duplicated: 'duplicated', overflow: 'full queue',
                      unreported: 'no report'};
const packetsOf = (harm, kind) => (harm.cause === 'OVERFLOW' ? {overflow: harm.dropped, unreported: harm.unreported} : harm)[kind] ?? 0;

// Rows can be picked if there is an onPick.
function HarmTable({name, harms, more, columns = HARM_COLUMNS, picked, onPick}) {
  const kinds = Object.keys(columns).filter(kind => harms.some(harm => packetsOf(harm, kind) > 0));
  return html`<table class=${name}>
    <tr><th>customer</th><th>route</th>${kinds.map(kind => html`<th>${columns[kind]}</th>`)}</tr>
    ${harms.map((harm, i) => html`<tr class="${onPick ? 'pick' : ''} ${harm === picked ? 'picked' : ''}" tabindex=${onPick && 0}
        onClick=${() => onPick?.(i)} onKeyDown=${event => event.key === 'Enter' && onPick?.(i)}>
      <td>${harm.customer}</td><td>${harm.routers[0]} → ${harm.routers.at(-1)}</td>
      ${kinds.map(kind => html`<td>${count(packetsOf(harm, kind))}</td>`)}</tr>`)}
  </table>
  ${more > 0 && html`<p class="soft">and ${count(more)} more with less damage: see tally explain --json</p>`}`;
}

function Harm({verdict, detour, onDetour}) {
  if (!verdict.harm.length) return html`<p class="soft">${verdict.hurt.tied}</p>`;
  return html`<${HarmTable} name="hurt" harms=${verdict.harm} more=${verdict.more_harm} picked=${detour} onPick=${onDetour} />
    ${verdict.hurt.caveats.map(caveat => html`<p class="soft">${caveat}</p>`)}`;
}

function UntiedHarm({verdict}) {
  return html`${verdict.hurt.untied && html`<p>${verdict.hurt.untied}</p>`}
    ${verdict.untied_harm.length > 0 && html`<${HarmTable} name="untied" harms=${verdict.untied_harm} more=${verdict.more_untied_harm}
                                                           columns=${{...HARM_COLUMNS, dropped: 'missing'}} />`}
    <p class="soft">${verdict.hurt.unknown}</p>`;
}

function Paths({verdict, detour}) {
  const hops = route => route.map((name, i) => [i > 0 && ' → ', verdict.routers.includes(name) ? html`<b class="culprit">${name}</b>` : name]);
  return html`<ul class="paths">
    <li><span>Old path</span><span>${hops(detour.routers)}</span></li>
    <li><span>New path</span><span>${detour.new_route.length ? hops(detour.new_route) : inForce(verdict) ? 'none' : 'not known'}</span></li>
  </ul>`;
}

function Evidence({verdict}) {
  return html`<ul class="testimony">${verdict.testimony.map(statements => html`<li>${statements.map(words => html`<p>${words}</p>`)}</li>`)}</ul>
    ${verdict.evidence && html`<p><a class="action" href=${addressOf(`evidence?id=${encodeURIComponent(verdict.id)}`)} download=${verdict.evidence}>Download ${verdict.evidence}</a></p>`}
    ${verdict.check && html`<p class="soft">Check it yourself, with only the operator's public key:</p><code>${verdict.check}</code>`}`;
}

function Neighbours({congestion}) {
  return html`<p class="reading">${congestion.text}</p>${congestion.links.map(link => html`<p class="load">${link.text}</p>`)}`;
}

function Story({view, verdict, detour, onDetour}) {
  const tellsHarm = verdict.hurt && (excludes(verdict) || verdict.harm.length > 0);
  const steps = stepsOf(view, verdict);
  const part = (title, body) => html`<div><h3>${title}</h3>${body}</div>`;
  return html`<div class="story">
    ${!excludes(verdict) && html`<p class="soft">${verdict.congestion?.cannot_tell ? 'This is a precaution, as it cannot tell' : 'This is its own word'}. It is not blamed, and is still used.</p>`}
    ${part('Proven', html`<p>${verdict.proven}</p>`)}
    ${part('Not proven', html`<p>${verdict.suspected}</p>`)}
    ${verdict.congestion && part('What its neighbours saw', html`<${Neighbours} congestion=${verdict.congestion} />`)}
    ${tellsHarm && part('Whom it hurt', html`<${Harm} ...${{verdict, detour, onDetour}} />`)}
    ${detour && part('Where traffic went', html`<${Paths} ...${{verdict, detour}} />`)}
    ${tellsHarm && part('Not tied to it, or unknown', html`<${UntiedHarm} verdict=${verdict} />`)}
    ${part(`What happened, from ${timeLabel(view, steps[0].t)}`,
           html`<ol class="steps">${steps.map(step => html`<li><span>${step.t == null ? 'later' : `+${span(step.t - steps[0].t)}`}</span>${step.text}</li>`)}</ol>`)}
    ${(verdict.testimony.length > 0 || verdict.check) && part('Evidence', html`<${Evidence} verdict=${verdict} />`)}
  </div>`;
}

function Verdicts({view, listed, found, selected, onSelect, ...story}) {
  return html`<aside class="card">
    <h2>Verdicts</h2>
    ${view.verdicts.length === 0 && html`<p class="soft">${knowsAll(view) ? 'None. No router, link or segment is excluded.' : 'None is known, but there may be some.'}</p>`}
    ${view.verdicts.length > 0 && listed.length === 0 && html`<p class="soft">None ${knowsAll(view) && !view.more_verdicts ? '' : 'is listed '}for this search.</p>`}
    ${view.more_verdicts > 0 && html`<p class="soft">The list lacks ${plural(view.more_verdicts, 'more verdict')}, no graver than these: see tally explain.</p>`}
    ${listed.map(verdict => html`
      <div key=${verdict.incident} class="verdict ${verdict.verdict} ${inForce(verdict) ? '' : 'ended'}" data-id=${verdict.id}>
        <button aria-expanded=${verdict === selected} onClick=${() => onSelect(verdict === selected ? null : verdict.incident)}>
          <span class="badge">${stateOf(verdict)}${verdict.doubtful && '?'}</span><b>${nameOf(verdict.routers)}</b>
          ${verdict.congestion?.cannot_tell ? html`<span class="soft">cannot tell</span>` : isUnfounded(verdict) && html`<span class="soft">not borne out</span>`}
          <span class="soft">${timeLabel(view, verdict.from)}${inForce(verdict) ? '' : ` to ${timeLabel(view, verdict.until)}`}</span>
        </button>
        ${verdict === selected && html`<${Story} ...${{view, verdict, ...story}} />`}
      </div>`)}
    <${Conditions} ...${{view, found}} />
    <${Links} ...${{view, found}} />
  </aside>`;
}
