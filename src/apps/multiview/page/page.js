// The controls around the wall: keys, buttons and dialogs.
import {Desk} from './desk.js';
import {byId, element, mark, write} from './dom.js';
import {Layout, MOST_TILES, SHAPES} from './layout.js';
import {LIVE_LAG, Player} from './player.js';
import {Tile} from './tile.js';

const SPEEDS = [0.1, 0.25, 0.5, 1];
const FASTEST = 4;
const MOST_LISTED = 300;
const SCRUB_INTERVAL_MS = 200; // each new place costs the gateway a GOP for each tile

const wall = byId('wall', HTMLElement);
const timecode = byId('timecode', HTMLInputElement);
const scrubber = byId('scrubber', HTMLInputElement);
const search = byId('search', HTMLInputElement);
const password = byId('password', HTMLInputElement);
const [picker, help, signIn] = ['picker', 'help', 'sign-in'].map((id) => byId(id, HTMLDialogElement));

const tiles = Array.from({length: MOST_TILES}, (_, place) => new Tile(place));
const player = new Player(tiles, takeNews, askForPassword);
let layout = new Layout(null);
/** @type {import('./player.js').News['cameras']} */
let cameras = [];
let scrubbedAt = -Infinity;
let holdsScrubber = false;
const known = (/** @type {string | null} */ name) => cameras.find((camera) => camera.name === name)?.name ?? null;
const desk = new Desk(player,
  () => [...new Set([layout.cameras[layout.selected], ...layout.cameras.slice(0, layout.size)])].flatMap((name) => known(name) ?? []),
  () => known(layout.cameras[layout.selected]));

// The tile whose frames and timecode the transport goes by.
const lead = () => [tiles[layout.selected], ...tiles].find((tile) => tile.state === 'locked') ??
  tiles.find((tile) => tile.state === 'keyframe') ?? tiles.find((tile) => tile.lastShown) ?? tiles[layout.selected];

/** @param {import('./player.js').News} news */
function takeNews(news) {
  if (news.user !== layout.user) layout = new Layout(news.user);
  cameras = news.cameras.sort((a, b) => a.name.localeCompare(b.name, 'en', {numeric: true}));
  layout.placeNewcomers(cameras.filter((camera) => camera.online).map((camera) => camera.name));
  arrange();
}

/** @param {string} reason */
function askForPassword(reason) {
  player.link.close();
  sessionStorage.removeItem('password');
  player.link.password = password.value = '';
  desk.signOut();
  player.goLive();
  layout = new Layout(null);
  cameras = [];
  arrange();
  write(byId('refusal', HTMLElement), reason);
  picker.close();
  if (!signIn.open) signIn.showModal();
}

function arrange() {
  mark(wall, 'data-shape', layout.zoomed ? '1' : layout.shape);
  tiles.forEach((tile, place) => {
    tile.element.hidden = !layout.isVisible(place);
    mark(tile.element, 'aria-current', place === layout.selected);
    mark(tile.rate, 'aria-pressed', layout.isFull(place));
    write(tile.rate, layout.isFull(place) ? 'FULL' : 'KEY');
  });
  shapeButtons.forEach((button, place) => mark(button, 'aria-pressed', SHAPES[place] === layout.shape));
  byId('sign-out', HTMLElement).hidden = !layout.user;
  write(byId('user', HTMLElement), layout.user ?? '');
  layout.save();
}

function listCameras() {
  const found = cameras.filter(({name}) => name.toLowerCase().includes(search.value.trim().toLowerCase()));
  const choose = (/** @type {string | null} */ name) => () => {
    layout.choose(name);
    picker.close();
    arrange();
  };
  const typed = found.filter(({name}) => name === search.value);
  const buttons = [...new Set([...typed, ...found])].slice(0, MOST_LISTED).map(({name, online}) => element('button',
    {type: 'button', className: online ? '' : 'offline', title: online ? name : `${name}: offline`, onclick: choose(name)}, name));
  if (!search.value) buttons.push(element('button', {type: 'button', className: 'none', onclick: choose(null)}, 'Leave empty'));
  byId('choices', HTMLElement).replaceChildren(...buttons, ...found.length > MOST_LISTED ? ['Type to find the others.'] : []);
}

/** @param {KeyboardEvent} event */
function moveInPicker(event) {
  const buttons = [...byId('choices', HTMLElement).querySelectorAll('button')];
  const step = {ArrowDown: 1, ArrowUp: -1}[event.key];
  if (event.key === 'Enter' && event.target === search) buttons[0]?.click();
  else if (step) (buttons[buttons.findIndex((button) => button === event.target) + step] ?? search).focus();
  else return;
  event.preventDefault();
}

const select = (/** @type {number} */ place) => {
  if (place < layout.size) layout.selected = (place + layout.size) % layout.size;
};
const jump = (/** @type {number} */ seconds) => {
  const time = player.timeline.after(player.position, seconds * 1e6);
  if (seconds < 0 || time < player.edge) player.cue(time);
  else if (player.paused) player.cue(Math.max(player.position, player.edge - LIVE_LAG));
  else player.goLive();
};
const changeSpeed = (/** @type {number} */ step) => {
  player.playAt(SPEEDS.includes(player.speed) ? SPEEDS[SPEEDS.indexOf(player.speed) + step] ?? player.speed : 1);
};
const goLive = () => {
  desk.inPoint = null;
  player.goLive();
};
const shuttle = (/** @type {1 | -1} */ direction) => {
  const pace = player.paused ? 0 : player.speed * direction;
  player.playAt(direction * (pace < 1 ? 1 : Math.min(2 * pace, FASTEST)));
};

// By key. Buttons name theirs in data-key.
/** @type {Record<string, () => void>} */
const ACTIONS = {
  ' ': () => player.pause(!player.paused),
  'ArrowLeft': () => player.step(-1, lead()),
  'ArrowRight': () => player.step(1, lead()),
  'Shift+ArrowLeft': () => jump(-1),
  'Shift+ArrowRight': () => jump(1),
  ',': () => jump(-5),
  '.': () => jump(5),
  'j': () => shuttle(-1),
  'k': () => player.pause(true),
  'l': () => shuttle(1),
  'End': goLive,
  'e': goLive,
  'Shift+End': () => desk.takeLive(),
  'i': () => desk.markIn(lead()),
  'o': () => desk.markOut(lead()),
  'a': () => desk.toggleAir(),
  's': () => player.sound.toggle(),
  'd': () => { desk.panel.hidden = !desk.panel.hidden; },
  '-': () => changeSpeed(-1),
  '+': () => changeSpeed(1),
  '=': () => changeSpeed(1),
  'g': () => timecode.focus(),
  'ArrowUp': () => select(layout.selected - 1),
  'ArrowDown': () => select((layout.selected + 1) % layout.size),
  ...Object.fromEntries([...'1234567890'].map((digit, place) => [digit, () => select(place)])),
  'c': () => {
    write(byId('picker-title', HTMLElement), `Camera for tile ${layout.selected + 1}`);
    search.value = '';
    listCameras();
    picker.showModal();
  },
  't': () => layout.swap(0, layout.selected),
  'f': () => layout.toggleRate(layout.selected),
  'z': () => { layout.zoomed = !layout.zoomed; },
  'Escape': () => {
    layout.zoomed = false;
    desk.inPoint = null;
  },
  'v': () => layout.reshape(SHAPES[(SHAPES.indexOf(layout.shape) + 1) % SHAPES.length]),
  '?': () => help.showModal(),
};

/** @param {() => void} action */
function act(action) {
  action();
  arrange();
}

/** @param {KeyboardEvent} event */
function onKey(event) {
  const {key, target} = event;
  const isTyping = target instanceof HTMLInputElement && (target === timecode || desk.panel.contains(target));
  if (target === desk.channelChoice && (key === 'ArrowUp' || key === 'ArrowDown')) return;
  if (event.ctrlKey || event.metaKey || event.altKey || isTyping || document.querySelector('dialog[open]')) return;
  const action = (event.shiftKey && ACTIONS[`Shift+${key}`]) || ACTIONS[key.length === 1 ? key.toLowerCase() : key];
  if (!action) return;
  event.preventDefault();
  if (!event.repeat || ![ACTIONS.o, ACTIONS.a].includes(action)) act(action);
}

/** @param {boolean} released */
function scrub(released) {
  if (!released && performance.now() - scrubbedAt < SCRUB_INTERVAL_MS) return;
  scrubbedAt = performance.now();
  const {timeline, oldest, edge} = player;
  player.cue(timeline.after(oldest, scrubber.valueAsNumber * timeline.between(oldest, edge)));
}

/** @param {number} span */
const minutesOf = (span) => `−${Math.floor(span / 60e6)}:${(Math.floor(span % 60e6 / 1e5) / 10).toFixed(1).padStart(4, '0')}`;

function drawTransport() {
  const stale = signIn.open ? '' : player.staleness();
  let mode = player.live ? 'live' : 'replay';
  if (player.paused) mode = 'paused';
  if (signIn.open || cameras.length === 0) mode = 'off';
  mark(document.body, 'data-mode', stale ? 'stale' : mode);
  mark(wall, 'aria-busy', player.cueing !== null);
  write(byId('mode', HTMLElement), stale ? 'stale' : mode);
  write(byId('stale', HTMLElement), stale);
  write(byId('play', HTMLElement), player.paused ? 'Play' : 'Pause');
  write(byId('behind', HTMLElement), player.live ? '' : minutesOf(player.timeline.between(player.position, player.edge)));
  write(byId('reach', HTMLElement), player.oldest > 0 ? minutesOf(player.timeline.between(player.oldest, player.edge)).slice(0, -2) : '');
  speedButtons.forEach((button, place) => mark(button, 'aria-pressed', SPEEDS[place] === player.speed));
  if (document.activeElement !== timecode) timecode.value = player.timecode(lead());
  const [passed, whole] = [player.position, player.edge].map((time) => player.timeline.between(player.oldest, time));
  const share = player.live ? 1 : passed / whole;
  if (!holdsScrubber && Math.abs(scrubber.valueAsNumber - share) > 2e-4) scrubber.valueAsNumber = share;
}

/** @param {number} paintTime */
function onFrame(paintTime) {
  requestAnimationFrame(onFrame);
  player.tick(layout.wishes(), lead(), paintTime);
  const heard = cameras.find(({name, sound}) => sound && name === layout.cameras[layout.selected]);
  player.listenTo(heard?.name ?? null);
  const silence = heard ? player.sound.problem : 'No sound';
  write(byId('sound', HTMLElement), (player.sound.context && silence) || 'Sound');
  mark(byId('sound', HTMLElement), 'aria-pressed', player.sound.context !== null);
  desk.tick();
  drawTransport();
}

const shapeButtons = SHAPES.map((shape) => element('button', {onclick: () => act(() => layout.reshape(shape))}, shape));
const speedButtons = SPEEDS.map((speed) => element('button', {onclick: () => player.playAt(speed)}, `${speed * 100}%`));
byId('shapes', HTMLElement).append(...shapeButtons);
byId('speeds', HTMLElement).append(...speedButtons);
for (const button of document.querySelectorAll('button')) {
  const {key} = button.dataset;
  if (key) button.onclick = () => act(ACTIONS[key]);
}

/** @type {number | null} */
let dragged = null;
tiles.forEach((tile, place) => {
  const onto = (/** @type {() => void} */ action) => () => act(() => {
    select(place);
    action();
  });
  Object.assign(tile.element, {
    draggable: true,
    onclick: onto(() => {}),
    ondragstart: () => { dragged = place; },
    ondragend: () => { dragged = null; },
    ondragover: () => false,
    ondrop: onto(() => layout.swap(dragged ?? place, place)),
  });
  tile.canvas.ondblclick = onto(ACTIONS.z);
  tile.nameButton.onclick = onto(ACTIONS.c);
  tile.rate.onclick = onto(ACTIONS.f);
  wall.append(tile.element);
});

document.addEventListener('keydown', onKey);
picker.onkeydown = moveInPicker;
search.oninput = listCameras;
for (const dialog of [picker, help]) dialog.onclick = (event) => event.target === dialog && dialog.close();
scrubber.onpointerdown = () => { holdsScrubber = true; };
scrubber.onpointerup = scrubber.onpointercancel = () => { holdsScrubber = false; };
scrubber.oninput = () => scrub(false);
scrubber.onchange = () => scrub(true);
timecode.onfocus = () => timecode.select();
timecode.oninput = timecode.onblur = () => timecode.setCustomValidity('');
timecode.onkeydown = (/** @type {KeyboardEvent} */ {key}) => {
  if (key === 'Escape' || (key === 'Enter' && player.seek(timecode.value, lead()))) {
    timecode.blur();
  } else if (key === 'Enter') {
    timecode.setCustomValidity('Give a timecode that is still in history, such as 20:15:03:12.');
    timecode.reportValidity();
  }
};
byId('sign-out', HTMLElement).onclick = () => askForPassword('');
signIn.addEventListener('cancel', (event) => event.preventDefault());
signIn.onclose = () => { // a browser lets a page refuse only the first Escape
  if (!player.link.session && !document.hidden && !signIn.open) signIn.showModal();
};
signIn.onsubmit = () => {
  sessionStorage.setItem('password', player.link.password = password.value.trim());
  player.link.open();
};
// A page that nobody can see costs the gateway nothing.
document.onvisibilitychange = () => {
  if (document.hidden) player.link.close();
  else if (!signIn.open) player.link.open();
};

desk.panel.hidden = innerWidth <= 1000;
arrange();
if ('VideoDecoder' in window) {
  player.link.password = sessionStorage.getItem('password') ?? '';
  if (!document.hidden) player.link.open();
  onFrame(performance.now());
} else {
  mark(document.body, 'data-mode', 'stale');
  write(byId('stale', HTMLElement), isSecureContext ? 'This browser has no WebCodecs.' : 'Open this page with https.');
}
