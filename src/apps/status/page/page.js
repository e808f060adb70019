'use strict';
// Names are users' text, so everything is built from text nodes, and nothing from markup.

const REFRESH_MS = 1000;
const ANSWER_WITHIN_MS = 3000;
const MOST_TILES = 400; // more cameras than this are drawn as squares
const MOST_ROWS = 200;
const LEAST_MARGIN_MS = -700;
const STATES = ['on_air', 'late', 'unsynced', 'unanchored', 'refused', 'starting', 'offline'];
const SQUARE_LETTERS = {late: 'L', unsynced: 'U', unanchored: 'A', refused: 'R', starting: 'S', offline: '×', tight: '!'};

const view = {status: null, received: null, state: null, chosen: null};
const byId = (id) => document.getElementById(id);

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

function drawing(tag, attributes, ...children) {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

// Keeps each child that has not changed, so that a refresh does not disturb clicks, focus or selected text.
function replace(parent, children) {
  children.forEach((child, place) => {
    const old = parent.children[place];
    if (!old) parent.append(child);
    else if (old.tagName === 'BUTTON' && old.value === child.value) refill(old, child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

function refill(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  for (const {name, value} of fresh.attributes) old.setAttribute(name, value);
  old.replaceChildren(...fresh.childNodes);
}

function span(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120e3) return `${(ms / 1e3).toFixed(ms < 10e3 ? 2 : 0)} s`;
  return ms < 7200e3 ? `${Math.round(ms / 60e3)} min` : `${Math.round(ms / 3600e3)} h`;
}

const count = (number) => number.toLocaleString('en');
const rate = (mbps) => (mbps < 1000 ? `${mbps.toFixed(mbps < 10 ? 1 : 0)} Mbps` : `${(mbps / 1000).toFixed(2)} Gbps`);
const words = (name) => name.replace(/_/g, ' ');
const bound = (clock) => (clock.certified ? `±${clock.bound_ms.toFixed(2)} ms` : 'unlocked');
const marginOf = (camera) => (camera.age_ms === null ? null : view.status.guaranteed_age_ms - camera.age_ms);
const toneOf = (camera) => (camera.state === 'on_air' && marginOf(camera) < 0 ? 'tight' : camera.state);

function drawHeader(status) {
  const errors = status.problems.filter((problem) => problem.severity === 'error').length;
  const [tone, number, noun] = errors ? ['error', errors, 'problem'] : ['warning', status.problems.length, 'warning'];
  const verdict = number ? `${count(number)} ${noun}${number > 1 ? 's' : ''}` : 'All is well';
  Object.assign(byId('verdict'), {className: number ? tone : 'good', textContent: verdict});
  document.title = `${verdict} · framealign`;

  const share = (list, test) => `${count(list.filter(test).length)} of ${count(list.length)}`;
  const up = status.nodes.filter((node) => node.state !== 'down').length;
  const capacity = status.history_capacity_ms === null ? '' : ` of ${span(status.history_capacity_ms)}`;
  let copies = status.nodes.every((node) => node.state === 'up') ? 'two' : 'none in repair';
  if (status.single_copy_frames > 0) copies = `repairing ${count(status.single_copy_frames)}`;
  const figures = {
    'On air': share(status.cameras, (camera) => camera.state === 'on_air'),
    'Coming in': rate(status.mbps),
    'Nodes': share(status.nodes, (node) => node.state === 'up'),
    'Conductor': status.conductor || 'none',
    'Copies': up < 2 ? 'one' : copies,
    'History': span(status.history_ms) + capacity,
  };
  replace(byId('figures'), Object.entries(figures).map(
    ([name, value]) => element('div', {}, element('dt', {}, name), element('dd', {}, value))));
}

function drawProblems(problems) {
  byId('trouble').hidden = problems.length === 0;
  const items = problems.slice(0, MOST_ROWS).map((problem) => element('li', {className: problem.severity}, problem.text));
  if (problems.length > MOST_ROWS) items.push(element('li', {}, `and ${count(problems.length - MOST_ROWS)} more`));
  replace(byId('problems'), items);
}

// The newest margin is at the right. The dashed line is the cutoff.
function trend(camera) {
  const {margin_steps: steps, guaranteed_age_ms: most} = view.status;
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

function tile(camera, dense) {
  const tone = toneOf(camera);
  const margin = marginOf(camera) === null ? '' : `, margin ${marginOf(camera)} ms`;
  const title = `${camera.name} on ${camera.machine}: ${words(camera.state)}${margin}`;
  const properties = {className: `tile ${tone}`, value: camera.name, title};
  if (dense) return element('button', properties, SQUARE_LETTERS[tone] || '');
  const caption = camera.state === 'on_air' ? `${marginOf(camera)}` : words(camera.state);
  return element('button', properties, element('b', {}, camera.name), element('span', {}, caption), trend(camera));
}

function drawStates(cameras) {
  replace(byId('states'), STATES.flatMap((state) => {
    const number = cameras.filter((camera) => camera.state === state).length;
    if (number === 0 && state !== view.state) return [];
    const button = element('button', {className: state, value: state}, `${count(number)} ${words(state)}`);
    button.setAttribute('aria-pressed', state === view.state);
    return [button];
  }));
}

function drawCameras(status) {
  const sought = byId('search').value.trim().toLowerCase();
  const shown = status.cameras.filter((camera) => (!view.state || camera.state === view.state) &&
    [camera.name, camera.machine].some((name) => name.toLowerCase().includes(sought)));
  const dense = shown.length > MOST_TILES;
  let legend = `Milliseconds of margin to the cutoff, and its course over up to ${
    span(status.margin_steps * status.margin_step_ms)}. Below the dashed line, frames may be left out.`;
  if (dense) legend = 'One square a camera. Click one, choose a state, or search, to see names and margins.';
  if (shown.length === 0) legend = 'No camera matches.';
  if (status.cameras.length === 0) legend = 'No cameras yet. Start an agent, and connect an encoder to it.';
  byId('legend').textContent = legend;
  byId('cameras').classList.toggle('dense', dense);
  replace(byId('cameras'), shown.map((camera) => tile(camera, dense)));
}

// Such as "120 late, 3 awaiting keyframe".
function gapsByReason(gaps) {
  const totals = new Map();
  for (const gap of gaps) totals.set(gap.reason, (totals.get(gap.reason) || 0) + gap.frames);
  return [...totals].sort((a, b) => b[1] - a[1]).map(([why, frames]) => `${count(frames)} ${words(why)}`).join(', ');
}

function drawChosen(status) {
  const camera = status.cameras.find((candidate) => candidate.name === view.chosen);
  const panel = byId('chosen');
  panel.hidden = !camera;
  if (!camera) return;
  panel.className = toneOf(camera);
  const margins = camera.margins_ms.filter((margin) => margin !== null);
  const gaps = status.outputs.flatMap((output) => output.gaps.filter((gap) => gap.camera === camera.name));
  const lines = [
    `On ${camera.machine}, at ${camera.fps} fps and ${rate(camera.mbps)}.`,
    camera.reason,
    camera.age_ms !== null && `Its frames reach a node within ${span(camera.age_ms)} of capture.`,
    margins.length > 0 &&
      `Least margin in the last ${span(camera.margins_ms.length * status.margin_step_ms)}: ${Math.min(...margins)} ms.`,
    gaps.length > 0 && `Frames in gaps, over all outputs: ${gapsByReason(gaps)}.`,
  ];
  replace(panel, [element('button', {value: 'close'}, 'Close'),
    element('h2', {}, `${camera.name}: ${words(camera.state)}`),
    ...lines.filter(Boolean).map((line) => element('p', {}, line)), trend(camera)]);
}

// Each row is a tone, then its cells.
function drawTable(id, headings, rows) {
  const cells = (tag, texts) => texts.map((text) => element(tag, {title: text}, text));
  const body = rows.slice(0, MOST_ROWS).map(([tone, ...texts]) => element('tr', {className: tone}, ...cells('td', texts)));
  if (rows.length > MOST_ROWS) body.push(element('tr', {}, ...cells('td', [`${count(rows.length - MOST_ROWS)} more`])));
  replace(byId(id), [element('tr', {}, ...cells('th', headings)), ...body]);
}

function drawTables(status) {
  const tones = new Map(status.problems.map((problem) => [`${problem.subject} ${problem.name}`, problem.severity]).reverse());
  const tone = (subject, {name, online}) => tones.get(`${subject} ${name}`) || (online === false ? '' : 'good');

  drawTable('nodes', ['Node', 'State', 'Clock', 'In', 'Out', 'Ring', 'Write'], status.nodes.map((node) => {
    const start = [tone('node', node), node.name, node.name === status.conductor ? 'conductor' : node.state];
    return node.state === 'down' ? start : [...start, bound(node.clock), rate(node.in_mbps), rate(node.out_mbps),
      `${(node.ring_used_bytes / 1e9).toFixed(1)} of ${(node.ring_bytes / 1e9).toFixed(1)} GB`, span(node.commit_ms)];
  }));

  const outputs = [...status.outputs].sort((a, b) => b.gap_frames - a.gap_frames);
  drawTable('outputs', ['Output', 'Mode', 'Cameras', 'Behind', 'Frames in gaps'], outputs.map((output) => [
    tone('output', output), output.name, output.mode, count(output.cameras),
    output.online ? span(output.behind_ms) : 'gone', gapsByReason(output.gaps) || 'none']));

  const doubt = (machine) => (machine.online && machine.clock.certified ? machine.clock.bound_ms : Number.MAX_VALUE);
  const machines = [...status.machines].sort((a, b) => doubt(b) - doubt(a));
  drawTable('machines', ['Machine', 'Clock', 'Drift', 'Round trip', 'Sending', 'Unsaved'], machines.map((machine) => {
    const start = [tone('machine', machine), machine.name];
    return !machine.online ? [...start, 'offline'] : [...start, bound(machine.clock),
      `${machine.clock.drift_ppm.toFixed(1)} ppm`, `${machine.clock.round_trip_ms.toFixed(2)} ms`, rate(machine.mbps),
      count(machine.unsaved_frames)];
  }));
}

function draw() {
  const {status} = view;
  if (!status) return;
  drawHeader(status);
  drawProblems(status.problems);
  drawStates(status.cameras);
  drawCameras(status);
  drawChosen(status);
  drawTables(status);
}

// Other nodes are taken to serve their pages as far from their own ports as the default is.
function otherPages() {
  const STATUS_PORT_OFFSET = 1000;
  return (view.status ? view.status.nodes : [])
    .map((node) => [node.name, node.address.replace(/\d+$/, (port) => Number(port) + STATUS_PORT_OFFSET)])
    .filter(([, address]) => address !== location.host)
    .flatMap(([name, address]) => [' ', element('a', {href: `${location.protocol}//${address}/`}, name)]);
}

function showStale(stale) {
  document.body.classList.toggle('is-stale', stale);
  byId('stale').hidden = !stale;
  if (!stale) return;
  Object.assign(byId('verdict'), {className: 'error', textContent: 'No answer'});
  document.title = 'No answer · framealign';
  const since = view.received ? ` since ${view.received.toLocaleTimeString()}` : '';
  byId('stale').replaceChildren(`This node has not answered${since}. Every node serves this page:`, ...otherPages());
}

async function refresh() {
  try {
    const response = await fetch(new URL('status.json', location.origin + location.pathname),
      {signal: AbortSignal.timeout(ANSWER_WITHIN_MS)});
    view.status = await response.json();
    view.received = new Date();
    showStale(false);
    draw();
  } catch {
    showStale(true);
  }
  setTimeout(refresh, REFRESH_MS);
}

function onButton(id, act) {
  byId(id).addEventListener('click', (event) => {
    const button = event.target.closest('button');
    if (!button) return;
    act(button.value);
    draw();
  });
}

onButton('states', (state) => { view.state = view.state === state ? null : state; });
onButton('cameras', (name) => { view.chosen = name; });
onButton('chosen', () => { view.chosen = null; });
byId('search').addEventListener('input', draw);
refresh();
