'use strict';
// Names are users' text, so everything is built from text nodes, and nothing from markup.

const REFRESH_MS = 1000;
const ANSWER_WITHIN_MS = 3000;
const MOST_TILES = 400; // more cameras than this are drawn as squares
const MOST_ROWS = 200;
const MOST_HITS = 4; // of an event, until it is unfolded
const LEAST_MARGIN_MS = -700;
const FROZEN_AFTER_MS = 5000;
const STATES = ['on_air', 'late', 'shed', 'unsynced', 'unanchored', 'refused', 'starting', 'offline', 'stopped'];
const TONES = ['error', 'warning', 'good', 'ended']; // of rows, in their order
/** @type {Record<string, string>} */
const SQUARE_LETTERS = {
  late: 'L', shed: 'D', unsynced: 'U', unanchored: 'A', refused: 'R', starting: 'S', offline: '×', stopped: '–', tight: '!',
};
const LISTS = {cameras: 'camera', nodes: 'node', outputs: 'output', machines: 'machine'}; // each is one stop for Tab
const LIST_IDS = /** @type {List[]} */ (Object.keys(LISTS));

/**
 * @type {{status: Status | null, received: Date | null, stale: boolean, refused: boolean, state: string | null,
 *   chosen: {list: List, name: string} | null, current: Record<string, string>, tones: Map<string, string>,
 *   unfolded: Set<string>}}
 * `current`: by list, the name that Tab leads to.
 */
const view = {
  status: null, received: null, stale: false, refused: false, state: null, chosen: null, current: {}, tones: new Map(),
  unfolded: new Set(),
};
const byId = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const search = /** @type {HTMLInputElement} */ (byId('search'));
const latest = () => /** @type {Status} */ (view.status); // for what is drawn only once there is one

/** @param {string} tag @param {object} properties @param {Cell[]} children */
function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  // A name could otherwise turn round the sentence that it stands in.
  made.append(...children.map((child) => (typeof child === 'string' && tag !== 'bdi' ?
    child.replace(/[\u202a-\u202e\u2066-\u2069]/g, '') : child)));
  return made;
}

/** @param {string} tag @param {Record<string, string>} attributes @param {Node[]} children */
function drawing(tag, attributes, ...children) {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

const meaningOf = (/** @type {Element} */ part) => `${part.nodeName} ${part.getAttribute('value')}`;

// Changes only what differs, so that a refresh does not disturb clicks, scrolling or selected text. A button never
// takes on another's meaning.
/** @param {Element} parent @param {Node[]} children */
function replace(parent, children) {
  children.forEach((child, place) => {
    const old = parent.childNodes[place];
    if (!old) parent.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old instanceof Element && child instanceof Element && meaningOf(old) === meaningOf(child)) refill(old, child);
    else old.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/** @param {Element} old @param {Element} fresh */
function refill(old, fresh) {
  for (const {name} of [...old.attributes]) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const {name, value} of fresh.attributes) old.setAttribute(name, value);
  replace(old, [...fresh.childNodes]);
}

/** @param {number} ms */
function span(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120e3) return `${(ms / 1e3).toFixed(ms < 10e3 ? 2 : 0)} s`;
  return ms < 7200e3 ? `${Math.round(ms / 60e3)} min` : `${Math.round(ms / 3600e3)} h`;
}

const count = (/** @type {number} */ number) => number.toLocaleString('en');
/** @param {number} mbps */
const rate = (mbps) => (mbps < 1000 ? `${mbps.toFixed(mbps < 10 ? 1 : 0)} Mbps` : `${(mbps / 1000).toFixed(2)} Gbps`);
const words = (/** @type {string} */ name) => name.replace(/_/g, ' ');
const bound = (/** @type {Clock} */ clock) => (clock.certified ? `±${clock.bound_ms.toFixed(2)} ms` : 'unlocked');
/** @param {Camera} camera */
const marginOf = (camera) => (camera.age_ms === null ? null : latest().guaranteed_age_ms - camera.age_ms);
/** @param {Camera} camera */
const toneOf = (camera) => (camera.state === 'on_air' && (marginOf(camera) ?? 0) < 0 ? 'tight' : camera.state);
const percent = (/** @type {number} */ share) => `${(share * 100).toFixed(share > 0 && share < 0.01 ? 2 : 0)}%`;
const nameOf = (/** @type {string} */ name) => element('b', {className: 'name'}, element('bdi', {}, name));
/** @param {string[]} texts */
const isSought = (...texts) => texts.some((text) => text.toLowerCase().includes(search.value.trim().toLowerCase()));
/** @param {string[]} names @param {number} total */
const someOf = (names, total) => names.join(', ') + (total > names.length ? ` and ${count(total - names.length)} more` : '');

/** @param {Problem[]} problems */
function drawVerdict(problems) {
  const errors = problems.filter((problem) => problem.severity === 'error').length;
  const [severity, number, noun] = errors ? ['error', errors, 'problem'] : ['warning', problems.length, 'warning'];
  let [tone, verdict] = number ? [severity, `${count(number)} ${noun}${number > 1 ? 's' : ''}`] : ['good', 'All is well'];
  if (view.stale) [tone, verdict] = ['error', view.refused ? 'Signed out' : 'No answer'];
  byId('verdict').className = tone;
  replace(byId('verdict'), [new Text(verdict)]);
  document.title = `${verdict} · framealign`;
}

/** @param {Status} status */
function drawFigures(status) {
  /** @type {<T>(list: T[], test: (item: T) => boolean) => string} */
  const share = (list, test) => `${count(list.filter(test).length)} of ${count(list.length)}`;
  const up = status.nodes.filter((node) => node.state !== 'down').length;
  const room = status.history_capacity_ms ?? 0; // at the present bit rate, so a quieter past can be longer
  const capacity = room === 0 ? '' : `${room < status.history_ms && span(room) !== span(status.history_ms) ? ', falling to' : ' of'} ${span(room)}`;
  let copies = status.nodes.every((node) => node.state === 'up') ? 'two' : 'nothing to repair';
  if (status.single_copy_frames > 0) copies = `repairing ${count(status.single_copy_frames)}`;
  if (status.repair_left_ms) copies += `, ${span(status.repair_left_ms)} left`;
  const figures = {
    'On air': share(status.cameras.filter((camera) => camera.state !== 'stopped'), (camera) => camera.state === 'on_air'),
    'Coming in': rate(status.mbps),
    'Nodes': share(status.nodes, (node) => node.state === 'up'),
    'Conductor': status.conductor || 'none',
    'Copies': up < 2 ? 'one' : copies,
    'History': span(status.history_ms) + capacity,
  };
  replace(byId('figures'), Object.entries(figures).map(
    ([name, value]) => element('div', {}, element('dt', {}, name), element('dd', {}, value))));
}

/** @param {Problem[]} problems */
function drawProblems(problems) {
  byId('trouble').hidden = problems.length === 0;
  const items = problems.slice(0, MOST_ROWS).map((problem) => element('li', {className: problem.severity}, problem.text,
    ...problem.dismiss ? [element('button', {value: problem.dismiss, disabled: view.stale}, 'Dismiss')] : []));
  if (problems.length > MOST_ROWS) items.push(element('li', {}, `and ${count(problems.length - MOST_ROWS)} more`));
  replace(byId('problems'), items);
  if (!problems.some((problem) => problem.dismiss === byId('refusal').dataset.path)) byId('refusal').hidden = true;
}

// The newest margin is at the right. The dashed line is the cutoff.
/** @param {Camera} camera */
function trend(camera) {
  const {margin_steps: steps, guaranteed_age_ms: most} = latest();
  const margins = camera.margins_ms;
  const width = Math.max(margins.length - 1, steps / 10);
  const path = margins.map((margin, step) => {
    if (margin === null) return '';
    const point = `${width + 1 - margins.length + step} ${most - Math.max(margin, LEAST_MARGIN_MS)}`;
    return step > 0 && margins[step - 1] !== null ? `L${point}` : `M${point}h0`;
  });
  const box = `0 -100 ${width} ${most - LEAST_MARGIN_MS + 200}`;
  return drawing('svg', {viewBox: box, preserveAspectRatio: 'none'},
    drawing('path', {class: 'cutoff', d: `M0 ${most}H${width}`}), drawing('path', {d: path.join('')}));
}

/** @param {Camera} camera @param {boolean} dense */
function tile(camera, dense) {
  const tone = toneOf(camera);
  const margin = marginOf(camera) === null ? '' : `, margin ${marginOf(camera)} ms`;
  const title = `${camera.name} on ${camera.machine}: ${words(camera.state)}${margin}`;
  const properties = {className: `tile ${tone}`, value: camera.name, title, tabIndex: -1};
  if (dense) return element('button', properties, SQUARE_LETTERS[tone] || '');
  const caption = camera.state === 'on_air' ? `${marginOf(camera)}` : words(camera.state);
  return element('button', properties, nameOf(camera.name), element('span', {}, caption), trend(camera));
}

/** @param {Camera[]} cameras */
function drawStates(cameras) {
  replace(byId('states'), STATES.flatMap((state) => {
    const number = cameras.filter((camera) => camera.state === state).length;
    if (number === 0 && state !== view.state) return [];
    const button = element('button', {className: state, value: state}, `${count(number)} ${words(state)}`);
    button.setAttribute('aria-pressed', String(state === view.state));
    return [button];
  }));
}

/** @param {Status} status */
function drawCameras(status) {
  const shown = status.cameras.filter((camera) => (!view.state || camera.state === view.state) &&
    isSought(camera.name, camera.machine));
  const dense = shown.length > MOST_TILES;
  let legend = `Milliseconds of margin to the cutoff, and its course over up to ${
    span(status.margin_steps * status.margin_step_ms)}. Below the dashed line, frames may be left out.`;
  if (dense) legend = 'One square a camera. Click one, choose a state, or search, to see names and margins.';
  if (shown.length === 0) legend = 'No camera matches.';
  if (status.cameras.length === 0) legend = 'No cameras yet. Start an agent, and connect an encoder to it.';
  byId('legend').textContent = legend;
  byId('cameras').classList.toggle('dense', dense);
  const longest = Math.max(...shown.slice(0, MOST_TILES).map((camera) => camera.name.length));
  const width = Math.max(88, Math.min(14 + 7 * longest, shown.length > MOST_TILES / 4 ? 88 : 160));
  byId('cameras').style.setProperty('--tile', `${width}px`);
  replace(byId('cameras'), shown.map((camera) => tile(camera, dense)));
}

// Such as "120 late, 3 awaiting keyframe".
/** @param {Gap[]} gaps */
function gapsByReason(gaps) {
  const totals = new Map();
  for (const gap of gaps) totals.set(gap.reason, (totals.get(gap.reason) || 0) + gap.frames);
  return [...totals].sort((a, b) => b[1] - a[1]).map(([why, frames]) => `${count(frames)} ${words(why)}`).join(', ');
}

/** @param {Output} output */
function lacksOf({gaps, holes}) {
  const pictures = holes.reduce((sum, hole) => sum + hole.frames, 0);
  return [pictures > 0 && `${count(pictures)} in holes`, gapsByReason(gaps)].filter(Boolean).join(', ') || 'none';
}

/** @param {string} tag @param {Cell[]} texts */
const cells = (tag, texts) => texts.map((text) => element(tag, typeof text === 'string' ? {title: text} : {}, text));

// Each row is a tone, then its cells.
/** @param {string[]} headings @param {Cell[][]} rows */
function tableRows(headings, rows) {
  const body = rows.slice(0, MOST_ROWS).map(([tone, ...texts]) => element('tr', {className: tone}, ...cells('td', texts)));
  if (rows.length > MOST_ROWS) body.push(element('tr', {}, ...cells('td', [`${count(rows.length - MOST_ROWS)} more`])));
  return [element('tr', {}, ...cells('th', headings)), ...body];
}

const queueOf = (/** @type {NodeLink[]} */ links) => Math.max(0, ...links.map((link) => link.queue_ms));
const lossOf = (/** @type {NodeLink[]} */ links) => Math.max(0, ...links.map((link) => link.loss));
/** @param {NodeLink[]} links */
function spareOf(links) {
  const known = links.flatMap((link) => link.spare_ms ?? []);
  return known.length > 0 ? `${count(Math.min(...known))} ms` : '–';
}

// Each link comes with the name of its other end.
/** @param {{name: string, link: NodeLink}[]} links */
function linkTable(links) {
  if (links.length === 0) return [];
  const rows = links.map(({name, link}) => (link.up ? ['', name, `${link.round_trip_ms.toFixed(1)} ms`, percent(link.loss),
    `${link.queue_ms} ms${link.yielded ? ', gave way' : ''}`, spareOf([link]), rate(link.mbps)] : ['error', name, 'down']));
  return [element('table', {}, ...tableRows(['Link with', 'TCP round trip', 'Loss', 'Queue', 'To spare', 'Carries'], rows)),
    'Loss, queue and time to spare are the worst of the last 15 to 30 s. TCP counts the wait for an acknowledgement too.'];
}

const presenceOf = (/** @type {Process} */ process) => (process.missing ? 'missing' : 'ended');
/** @param {Process} process */
const linksOf = (process) => (process.online ? linkTable(process.links.map((link) => ({name: link.node, link}))) : []);

// Each gives a state, then lines.
/** @type {Record<string, (item: any, status: Status) => (Cell | false)[]>} */
const DETAILS = {
  /** @param {Camera} camera */
  camera(camera, status) {
    const margins = camera.margins_ms.flatMap((margin) => margin ?? []);
    const gaps = status.outputs.flatMap((output) => output.gaps.filter((gap) => gap.camera === camera.name));
    return [words(camera.state),
      `On ${camera.machine}: ${camera.codec || 'no stated codec'} at ${camera.fps} fps and ${rate(camera.mbps)}.`,
      camera.reason,
      camera.holders.length > 0 && `Held by ${camera.holders.join(' and ')}.`,
      `Watched by ${someOf(camera.watchers, camera.watcher_count) || 'no output'}.`,
      camera.age_ms !== null && `Its frames reach a node within ${span(camera.age_ms)} of capture.`,
      margins.length > 0 &&
        `Least margin in the last ${span(camera.margins_ms.length * status.margin_step_ms)}: ${Math.min(...margins)} ms.`,
      gaps.length > 0 && `Frames in gaps, over all outputs: ${gapsByReason(gaps)}.`,
      trend(camera)];
  },
  /** @param {Machine} machine */
  machine(machine, status) {
    const cameras = status.cameras.filter((camera) => camera.machine === machine.name).map((camera) => camera.name);
    return [machine.online ? 'online' : presenceOf(machine),
      machine.host && `At ${machine.host}.`,
      `Cameras: ${someOf(cameras.slice(0, 16), cameras.length) || 'none'}.`,
      machine.online && `Clock: ${bound(machine.clock)}, drifting ${machine.clock.drift_ppm.toFixed(1)} ppm.`,
      machine.online && `Its probes' round trip is ${machine.clock.round_trip_ms.toFixed(2)} ms.`,
      machine.online && machine.one_copy && 'Its uplink has room for only one copy, so a node passes on the second.',
      ...linksOf(machine)];
  },
  /** @param {Output} output */
  output: (output) => [output.online ? output.mode : presenceOf(output),
    output.host && `At ${output.host}.`,
    output.mode === 'live' && `Delay ${span(output.delay_ms)}, priority ${output.priority}.`,
    `${count(output.frames)} frames of ${count(output.cameras)} cameras. In gaps: ${lacksOf(output)}.`,
    output.shed.length > 0 && `Shed: ${someOf(output.shed.slice(0, 16), output.shed.length)}.`,
    ...linksOf(output)],
  /** @param {ClusterNode} node */
  node(node, status) {
    const links = [...status.machines, ...status.outputs].filter((peer) => peer.online).flatMap(
      (peer) => peer.links.filter((link) => link.node === node.name).map((link) => ({name: peer.name, link})));
    return [words(node.state),
      `At ${node.address}${node.second_address ? ` and ${node.second_address}` : ''}${node.rack && ` in rack ${node.rack}`}, ${node.seat ? 'with' : 'without'} a seat.${node.arbiter ? ' It is an arbiter, so it stores no frames.' : ''}`,
      ...linkTable(links.sort((a, b) => b.link.queue_ms - a.link.queue_ms).slice(0, 12))];
  },
};

/** @param {string} subject @param {string} name */
const problemsOf = (subject, name) => latest().problems.filter(
  (problem) => problem.concerns.some((each) => each.subject === subject && each.name === name));

/** @param {Status} status */
function drawChosen(status) {
  const {list, name} = view.chosen ?? {list: 'cameras', name: ''};
  const chosen = /** @type {Item[]} */ (status[list]).find((candidate) => candidate.name === name);
  const panel = byId('chosen');
  panel.hidden = !chosen;
  if (!chosen) return;
  panel.className = list === 'cameras' ? toneOf(/** @type {Camera} */ (chosen)) : rowTone(list, chosen);
  const [state, ...lines] = DETAILS[LISTS[list]](chosen, status);
  const parts = [...problemsOf(LISTS[list], name).map((problem) => problem.text), ...lines].flatMap((part) => part || []);
  replace(panel, [element('button', {value: 'close'}, 'Close'), element('h2', {}, `${name}: ${state}`),
    ...parts.map((part) => (typeof part === 'string' ? element('p', {}, part) : part))]);
}

/** @param {List} list @param {Item} item */
const rowTone = (list, {name, online}) => view.tones.get(`${LISTS[list]} ${name}`) || (online === false ? 'ended' : 'good');

/** @template {Item} T @param {List} list @param {string[]} headings @param {T[]} items @param {(item: T) => Cell[]} cellsOf */
function drawTable(list, headings, items, cellsOf) {
  const rank = (/** @type {Item} */ item) => TONES.indexOf(rowTone(list, item));
  const shown = items.filter((item) => isSought(item.name, item.host || item.address || ''));
  if (list !== 'nodes') shown.sort((a, b) => rank(a) - rank(b));
  replace(byId(list), tableRows(headings, shown.map((item) => [rowTone(list, item),
    element('button', {value: item.name, title: item.name, tabIndex: -1}, nameOf(item.name)), ...cellsOf(item)])));
}

/** @param {Status} status */
function drawTables(status) {
  drawTable('nodes', ['Node', 'State', 'Clock', 'In', 'Out', 'Ring', 'Write'], status.nodes, (node) => {
    const state = node.name === status.conductor && node.state === 'up' ? 'conductor' : words(node.state);
    return node.state === 'down' ? [state] : [state, bound(node.clock), rate(node.in_mbps), rate(node.out_mbps),
      `${(node.ring_used_bytes / 1e9).toFixed(1)} of ${(node.ring_bytes / 1e9).toFixed(1)} GB`, span(node.commit_ms)];
  });
  byId('notes').textContent = status.notes.map((note) => `Note: ${note}.`).join(' ');
  const outputs = [...status.outputs].sort((a, b) => b.gap_frames - a.gap_frames);
  drawTable('outputs', ['Output', 'Mode', 'Cameras', 'Behind', 'To spare', 'Frames in gaps'], outputs, (output) => [
    output.mode, count(output.cameras) + (output.shed.length > 0 ? `, ${output.shed.length} shed` : ''),
    ...output.online ? [span(output.behind_ms), spareOf(output.links)] : [presenceOf(output), ''],
    lacksOf(output)]);
  drawTable('machines', ['Machine', 'Clock', 'Sending', 'Loss', 'Queue', 'To spare', 'Unsaved'], status.machines,
    (machine) => (!machine.online ? [presenceOf(machine)] : [bound(machine.clock), rate(machine.mbps),
      percent(lossOf(machine.links)), `${queueOf(machine.links)} ms`, spareOf(machine.links), count(machine.unsaved_frames)]));
}

// Its section is hidden in a show that has no such thing.
/** @param {'standbys' | 'relays'} id @param {string[]} headings @param {Cell[][]} rows */
function drawOptionalTable(id, headings, rows) {
  byId(id).closest('section')?.toggleAttribute('hidden', latest()[id].length === 0);
  replace(byId(id), tableRows(headings, rows.sort((a, b) => TONES.indexOf(`${a[0]}`) - TONES.indexOf(`${b[0]}`))));
}

/** @param {Standby[]} standbys */
function drawStandbys(standbys) {
  const sought = standbys.filter((pair) => isSought(pair.camera, pair.on_air, pair.spare));
  drawOptionalTable('standbys', ['Camera', 'On air', 'Spare', 'Which'], sought.map((pair) => [
    pair.problem || pair.on_standby ? 'warning' : 'good',
    nameOf(pair.camera), pair.on_air || '–', pair.spare || '–', pair.problem || 'is ready']));
}

/** @param {Relay[]} relays */
function drawRelays(relays) {
  const sought = relays.filter((relay) => isSought(relay.name, relay.address));
  drawOptionalTable('relays', ['Relay', 'State', 'Outputs', 'Cameras', 'On the line'], sought.map((relay) => {
    if (relay.state === 'silent') return ['error', nameOf(relay.address), relay.state];
    const shed = relay.shed.length > 0 ? `, ${relay.shed.length} shed` : '';
    return [shed ? 'warning' : 'good', nameOf(relay.address), relay.state, count(relay.outputs), count(relay.cameras) + shed,
      rate(relay.pulled_mbps)];
  }));
}

/** @param {Status} status */
function drawHistory(status) {
  const hit = (/** @type {Hit} */ {output, frames, freeze_ms: freeze}) => {
    const cost = [frames > 0 && `${count(frames)} frames`, freeze > 0 && span(freeze)].filter(Boolean).join(', ');
    return cost ? `${output} (${cost})` : output;
  };
  const today = new Date(status.time_of_day_ms).toDateString();
  const sought = status.events.filter((event) => isSought(event.text, ...event.names, ...event.hits.map((each) => each.output)));
  const rows = sought.map((event) => {
    const began = new Date(event.began_ms);
    const length = event.length_ms < 120e3 ? `${Math.max(1, Math.round(event.length_ms / 1e3))} s` : span(event.length_ms);
    const hits = [...event.hits].sort((a, b) => Number(isSought(b.output)) - Number(isSought(a.output))).map(hit);
    const id = `${event.cause} ${event.names[0]}`;
    const isFolded = hits.length > MOST_HITS && !view.unfolded.has(id);
    const cost = !isFolded ? someOf(hits, event.outputs_hit) || 'no output' : element('span', {}, hits.slice(0, MOST_HITS).join(', '),
      element('button', {value: id}, `and ${count(event.outputs_hit - MOST_HITS)} more`));
    return [event.ongoing ? event.severity : 'ended',
      began.toDateString() === today ? began.toLocaleTimeString() : began.toLocaleString(),
      event.ongoing ? `${length} so far` : length, event.text, cost];
  });
  replace(byId('events'), tableRows(['Began', 'Lasted', 'Cause', 'It hit'], rows));
}

const buttonsOf = (/** @type {List} */ list) => [...byId(list).querySelectorAll('button')];
const currentOf = (/** @type {List} */ list) => {
  const buttons = buttonsOf(list);
  return buttons.find((button) => button.value === view.current[list]) || buttons[0];
};

// A page on loopback can be reached only from its own machine. A link may be dead by now, so it leaves this list open.
function drawStale() {
  document.body.classList.toggle('is-stale', view.stale);
  byId('stale').hidden = !view.stale;
  if (!view.stale) return;
  if (view.refused) return replace(byId('stale'), [new Text('This password is no longer accepted. Reload to sign in.')]);
  const isLocal = (/** @type {URL | Location} */ url) => /^(localhost|127\.[\d.]+|\[::1\])$/.test(url.hostname);
  const links = (view.status ? view.status.nodes : [])
    .filter(({state, page}) => state !== 'down' && /^https?:\/\/[\w.:[\]-]+\/$/.test(page))
    .filter(({page}) => new URL(page).host !== location.host && (isLocal(location) || !isLocal(new URL(page))))
    .flatMap(({name, page}) => [new Text(' '), element('a', {href: page, target: '_blank'}, name)]);
  const since = view.received ? ` since ${view.received.toLocaleTimeString()}` : '';
  replace(byId('stale'), [
    new Text(`This node has not answered${since}.${links.length > 0 ? ' These nodes were up then, and serve this page too:' : ''}`), ...links]);
}

function draw() {
  const {status} = view;
  drawStale();
  if (status || view.stale) drawVerdict(status ? status.problems : []);
  document.body.classList.toggle('is-refused', view.refused);
  if (!status) return;
  const focused = LIST_IDS.find((list) => byId(list).contains(document.activeElement));
  view.tones = new Map(status.problems.flatMap(
    (problem) => problem.concerns.map(({subject, name}) => /** @type {const} */ ([`${subject} ${name}`, problem.severity]))).reverse());
  drawFigures(status);
  drawProblems(status.problems);
  drawStates(status.cameras);
  drawCameras(status);
  drawHistory(status);
  drawTables(status);
  drawStandbys(status.standbys);
  drawRelays(status.relays);
  drawChosen(status);
  for (const list of LIST_IDS) currentOf(list)?.setAttribute('tabindex', '0');
  if (focused) currentOf(focused)?.focus({preventScroll: true});
}

const urlOf = (/** @type {string} */ path) => new URL(path, location.origin + location.pathname);

// A node whose own look at the cluster is stuck gives the same answer again.
/** @param {Status | null} status null: the password was refused */
function take(status) {
  if (status?.time_of_day_ms !== view.status?.time_of_day_ms) view.received = new Date();
  view.status = status;
  view.refused = !status;
  view.stale = view.refused || Date.now() - Number(view.received) > FROZEN_AFTER_MS;
}

async function refresh() {
  try {
    const signal = /** @type {any} */ (AbortSignal).timeout(ANSWER_WITHIN_MS); // newer than Debian 12's TypeScript
    const response = await fetch(urlOf('status.json'), {signal, headers: {'Framealign-Page': '1'}});
    take(response.status === 403 ? null : await response.json());
  } catch {
    view.stale = true;
  }
  setTimeout(refresh, REFRESH_MS);
  draw();
}

/** @param {string} path */
async function dismiss(path) {
  let refusal;
  try {
    const response = await fetch(urlOf(path), {method: 'POST', headers: {'Framealign-Page': '1'}});
    refusal = response.ok ? '' : await response.text();
  } catch {
    refusal = 'This node does not answer.';
  }
  byId('refusal').dataset.path = path;
  Object.assign(byId('refusal'), {hidden: !refusal, textContent: `Not dismissed. ${refusal}`});
}

/** @param {string} id @param {(value: string) => void} act */
function onButton(id, act) {
  byId(id).addEventListener('click', (event) => {
    const button = /** @type {Element} */ (event.target).closest('button');
    if (button) act(button.value);
  });
}

/** @param {{list: List, name: string} | null} chosen */
function choose(chosen) {
  const before = view.chosen;
  view.chosen = chosen;
  draw();
  (chosen ? byId('chosen') : before && currentOf(before.list))?.focus();
}

/** @param {List} list @param {KeyboardEvent} event */
function moveWithin(list, event) {
  const buttons = buttonsOf(list);
  const across = list === 'cameras' ? buttons.filter((button) => button.offsetTop === buttons[0].offsetTop).length : 1;
  const place = buttons.findIndex((button) => button === event.target);
  /** @type {Record<string, number>} */
  const step = {ArrowLeft: -1, ArrowRight: 1, ArrowUp: -across, ArrowDown: across, Home: -place, End: buttons.length - 1 - place};
  const next = buttons[place + step[event.key]];
  if (!next) return;
  event.preventDefault();
  buttons[place].tabIndex = -1;
  next.tabIndex = 0;
  next.focus();
}

for (const list of LIST_IDS) {
  onButton(list, (name) => choose({list, name}));
  byId(list).addEventListener('keydown', (event) => moveWithin(list, event));
  byId(list).addEventListener('focusin', (event) => {
    view.current[list] = /** @type {HTMLButtonElement} */ (event.target).value;
  });
}
onButton('states', (state) => {
  view.state = view.state === state ? null : state;
  draw();
});
onButton('chosen', () => choose(null));
onButton('problems', dismiss);
onButton('events', (id) => {
  view.unfolded.add(id);
  draw();
});
document.addEventListener('keydown', (event) => {
  if (event.key === 'Escape' && view.chosen) choose(null);
});
search.addEventListener('input', draw);
refresh();
