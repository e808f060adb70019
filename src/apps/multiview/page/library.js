// The desk's lists of the marks and playlists that all operators share.
import {byId, element, mark, write} from './dom.js';
import {Rows} from './rows.js';

/** @typedef {import('./api.js').Item} Item */
/** @typedef {import('./api.js').Mark} Mark */
/** @typedef {import('./api.js').Playlist} Playlist */

const CLIP_INTERVAL_MS = 250;
const DOWNLOAD_WITHIN_MS = 60e3;
const GONE = 'No longer in history';

export const percent = (/** @type {number} */ speed) => `${Math.round(speed * 100)}%`;
const isSame = (/** @type {Item} */ one, /** @type {Item | undefined} */ other) => JSON.stringify(one) === JSON.stringify(other);

export class Library {
  /** @param {import('./desk.js').Desk} desk */
  constructor(desk) {
    this.desk = desk;
    this.api = desk.api;
    this.player = desk.player;
    /** @type {{marks: Mark[], playlists: Playlist[]}} */
    this.known = {marks: [], playlists: []};
    this.markRows = new Rows(byId('marks', HTMLElement), (/** @type {Mark} */ each) => this.markRow(each));
    this.playlistRows = new Rows(byId('playlists', HTMLElement), (/** @type {Playlist} */ each) => this.playlistRow(each));
    /** @type {Promise<void> | null} */
    this.adding = null;
    this.undo = byId('undo', HTMLButtonElement);
    byId('new-playlist', HTMLElement).onclick = ({detail}) => detail < 2 && desk.attempt(() => this.addPlaylist());
  }

  get playlistId() {
    return sessionStorage.getItem('playlist') ?? '';
  }

  draw() {
    this.markRows.show([...this.known.marks].reverse());
    this.playlistRows.show(this.known.playlists);
  }

  clear() {
    this.known = {marks: [], playlists: []};
    this.undo.hidden = true;
    for (const rows of [this.markRows, this.playlistRows]) rows.arrange([]);
  }

  // The second click of a double one does nothing.
  /** @param {string} text @param {string} title @param {() => Promise<unknown>} work */
  button(text, title, work) {
    return element('button', {title, onclick: ({detail}) => detail < 2 && this.desk.attempt(work)}, text);
  }

  /** @param {Mark | undefined} marked */
  isGone(marked) {
    return marked !== undefined && marked.in < this.player.oldest;
  }

  // The wall's selected angle, and its speed if that is slow motion.
  /** @param {Mark} marked @returns {Item} */
  itemOf(marked) {
    const camera = this.desk.selected();
    if (camera === null) throw new Error('Select the tile of an angle.');
    if (!marked.cameras.includes(camera)) throw new Error(`${marked.name} has no ${camera}. Select ${marked.cameras.join(' or ')}.`);
    return {mark: marked.id, camera, speed: Math.min(Math.abs(this.player.speed), 1)};
  }

  addPlaylist() {
    this.adding = this.adding ?? this.api.ask('POST', 'playlists', {name: `Playlist ${this.known.playlists.length + 1}`}).then((made) => {
      sessionStorage.setItem('playlist', made.id);
      this.known.playlists.push(made);
    }).finally(() => { this.adding = null; });
    return this.adding;
  }

  /** @param {Mark} marked */
  async addToPlaylist(marked) {
    const item = this.itemOf(marked);
    if (!this.known.playlists.some(({id}) => id === this.playlistId)) await this.addPlaylist();
    await this.api.ask('POST', `playlists/${this.playlistId}/items`, item);
  }

  // It goes by the playlist as it now is, so that a colleague's edit stays.
  /** @param {string} path @param {Item} item @param {number} place @param {(items: Item[], place: number) => void} edit */
  async editItem(path, item, place, edit) {
    /** @type {Playlist} */
    const {items, revision} = await this.api.ask('GET', path);
    const found = isSame(item, items[place]) ? place : items.findIndex((other) => isSame(item, other));
    if (found < 0) throw new Error('Somebody has taken that item out.');
    edit(items, found);
    await this.api.ask('PATCH', path, {items, revision});
    this.playlistRows.release();
  }

  /** @param {'marks' | 'playlists'} list @param {string} id */
  async remove(list, id) {
    const {name, cameras, in: start, out, items} = await this.api.ask('GET', `${list}/${id}`);
    await this.api.ask('DELETE', `${list}/${id}`);
    for (const rows of [this.markRows, this.playlistRows]) rows.release();
    this.undo.hidden = false;
    this.undo.title = `Bring back ${name}`;
    this.undo.onclick = () => {
      this.undo.hidden = true;
      this.desk.attempt(() => this.api.ask('POST', list, {name, cameras, in: start, out, items}));
    };
  }

  /** @param {Mark} marked */
  async exportClip(marked) {
    let clip = await this.api.ask('POST', 'clips', {mark: marked.id, cameras: [this.itemOf(marked).camera]});
    this.desk.say(`Cutting ${marked.name}…`);
    while (clip.state === 'cutting') {
      await new Promise((resolve) => { setTimeout(resolve, CLIP_INTERVAL_MS); });
      clip = await this.api.ask('GET', `clips/${clip.id}`);
    }
    let warning = '';
    for (const file of clip.files) {
      const blob = await (await this.api.fetch('GET', `.${file.url}`)).blob();
      const listsGaps = file.name === 'gaps.csv' && (await blob.text()).trim().includes('\n');
      if (listsGaps) warning = `The clip of ${marked.name} lacks some frames. Its gaps.csv says which.`;
      if (!listsGaps && !file.name.endsWith('.mp4')) continue;
      const href = URL.createObjectURL(blob);
      element('a', {href, download: `${marked.name} ${file.name}`}).click();
      setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_WITHIN_MS);
    }
    await this.api.ask('DELETE', `clips/${clip.id}`);
    this.desk.say(clip.error ?? warning);
  }

  /** @param {string} path @param {() => string} name */
  nameBox(path, name) {
    const box = element('input', {title: 'Its name', spellcheck: false});
    box.onchange = () => this.desk.attempt(() => this.api.ask('PATCH', path, {name: box.value}));
    box.onkeydown = ({key}) => {
      if (key === 'Escape') box.value = name();
      if (key === 'Escape' || key === 'Enter') box.blur();
    };
    return {box, show: () => { if (document.activeElement !== box) box.value = name(); }};
  }

  /** @param {Mark} marked */
  markRow(marked) {
    const name = this.nameBox(`marks/${marked.id}`, () => marked.name);
    const time = this.button('', 'Go to its in point', async () => {
      if (this.isGone(marked)) throw new Error(`${GONE}.`);
      this.player.pause(true);
      this.player.cue(marked.in);
    });
    const row = element('li', {}, name.box, this.button('×', 'Delete it', () => this.remove('marks', marked.id)),
      element('div', {className: 'group'}, time,
        this.button('Air', 'Play it on the channel', async () => this.desk.playToAir(this.itemOf(marked))),
        this.button('List', 'Add it to the playlist', () => this.addToPlaylist(marked)),
        this.button('Clip', 'Download it', () => this.exportClip(marked))));
    const show = (/** @type {Mark} */ latest) => {
      marked = latest;
      name.show();
      const seconds = (this.player.timeline.between(marked.in, marked.out) / 1e6).toFixed(1);
      write(time, this.isGone(marked) ? GONE : `${marked.in_timecode ?? ''} · ${seconds} s`);
    };
    return {row, show};
  }

  /** @param {string} path @param {Item} item @param {number} place @param {string} words */
  itemRow(path, item, place, words) {
    return element('li', {}, element('span', {}, words),
      this.button('↑', 'Move it up', () => this.editItem(path, item, place, (items, at) => items.splice(Math.max(at - 1, 0), 0, ...items.splice(at, 1)))),
      this.button('×', 'Take it out', () => this.editItem(path, item, place, (items, at) => items.splice(at, 1))));
  }

  /** @param {Playlist} playlist */
  playlistRow(playlist) {
    const {id} = playlist;
    const path = `playlists/${id}`;
    const name = this.nameBox(path, () => playlist.name);
    const choose = this.button('Add here', 'List adds marks to this playlist', async () => sessionStorage.setItem('playlist', id));
    const list = element('ol', {});
    const row = element('li', {}, name.box, this.button('×', 'Delete it', () => this.remove('playlists', id)),
      element('div', {className: 'group'}, choose, this.button('Air', 'Play it on the channel', () => this.desk.playToAir({playlist: id}))), list);
    let drawn = '';
    const show = (/** @type {Playlist} */ latest) => {
      playlist = latest;
      name.show();
      mark(choose, 'aria-pressed', id === this.playlistId);
      const words = playlist.items.map((item) => {
        const marked = this.known.marks.find((each) => each.id === item.mark);
        return [marked?.name, item.camera, this.isGone(marked) ? GONE : percent(item.speed)].join(' · ');
      });
      const contents = JSON.stringify([playlist.items, words]);
      if (contents === drawn || this.playlistRows.isAimedAt) return;
      drawn = contents;
      list.replaceChildren(...playlist.items.map((item, place) => this.itemRow(path, item, place, words[place])));
    };
    return {row, show};
  }
}
