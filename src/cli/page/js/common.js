// What every part of the page shares. The page draws one value, the view, which src/cli/web/view.h describes.
const {html, render, useState, useMemo, useEffect, useLayoutEffect, useRef} = htmPreact;

// Mildest first.
const STATES = ['drained', 'avoided', 'full', 'congested', 'cut off', 'down', 'unstable', 'lossy', 'accused', 'convicted'];
const severity = state => STATES.indexOf(state);

const ANY_ROUTER = '*';  // inside a segment that stands for several

const count = d3.format(',');
const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`;
const span = s => `${s.toFixed(Math.abs(s) < 10 ? 2 : 1)} s`;
const lengthText = s => s < 120 ? `${Math.max(0, s).toFixed(s < 10 ? 1 : 0)} s` : s < 7200 ? `${Math.round(s / 60)} min`
                      : s < 172800 ? `${Math.round(s / 3600)} h` : `${Math.round(s / 86400)} days`;
const rateText = bps => `${d3.format('.3~s')(bps).replace(/[a-z]?$/i, ' $&')}bit/s`;
const nameOf = routers => routers.join(' – ');
const fewOf = routers => routers.length > 3 ? plural(routers.length, 'router') : routers.join(', ');
const holdsAt = (spell, t) => spell.from <= t && (spell.until == null || t < spell.until);
const inForce = verdict => verdict.until == null;
// An ended verdict must not read as one in force.
const stateOf = verdict => inForce(verdict) ? verdict.verdict
    : verdict.verdict === 'convicted' && verdict.pardoned.length > 0 ? 'pardoned' : `was ${verdict.verdict}`;
// Whether an empty list may be read as "none".
const knowsAll = view => !view.stale && view.witnesses > 0 && view.complete !== false;
const excludes = verdict => verdict.claim !== 'congested';
const blames = verdict => ['accused', 'convicted'].includes(verdict.claim);
const isUnfounded = verdict => verdict.congestion?.reading === 'unfounded';

// A run counts from its second 0; a live mesh goes by the clock on the wall.
const timeLabel = (view, t) => view.mode === 'live' ? d3.timeFormat('%H:%M:%S')(t * 1000) : span(t - view.start);

// Beside the page, whatever path a proxy gives it. A browser fetches no address that holds a password, as the page's own may.
const addressOf = name => new URL(name, location.origin + location.pathname).href;

function useSize() {
  const ref = useRef();
  const [size, setSize] = useState([0, 0]);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([{contentRect}]) => setSize([contentRect.width, contentRect.height]));
    observer.observe(ref.current);
    return () => observer.disconnect();
  }, []);
  return [ref, ...size];
}
