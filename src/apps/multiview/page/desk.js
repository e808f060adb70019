// The replay desk beside the wall: a channel, and the marks and playlists that all operators share.
import {Api} from './api.js';
import {byId, element, mark, write} from './dom.js';
import {Gang} from './gang.js';

/** @typedef {import('./api.js').Mark} Mark */
/** @typedef {import('./api.js').Playlist} Playlist */
/** @typedef {import('./api.js').Channel} Channel */

const LOOK_INTERVAL_MS = 1000;
const CLIP_INTERVAL_MS = 250;
const DOWNLOAD_WITHIN_MS = 60e3;
const QUICK_MARK = 5e6;

/** @param {string} text @param {string} title @param {() => void} onclick */
const button = (text, title, onclick) => element('button', {title, onclick}, text);
const percent = (/** @type {number} */ speed) => `${Math.round(speed * 100)}%`;

export class Desk {
  /** @param {import('./player.js').Player} player @param {() => string[]} angles the wall's cameras, the selected first */
  constructor(player, angles) {
    this.player = player;
    this.angles = angles;
    this.api = new Api(() => player.link.password);
    this.panel = byId('desk', HTMLElement);
    this.channelChoice = byId('channel', HTMLSelectElement);
    this.channelChoice.onchange = () => {
      this.gang = null;
      this.channelChoice.blur(); // or it would take the transport's keys
    };
    /** @type {{channels: Channel[], marks: Mark[], playlists: Playlist[]}} */
    this.known = {channels: [], marks: [], playlists: []};
    /** @type {Gang | null} */
    this.gang = null;
    /** @type {{time: number, timecode: string} | null} */
    this.inPoint = null;
    this.playlistId = '';
    this.noChannel = '';
    this.drawn = '';
    this.looks = 0;
    this.nextLookAt = 0;
    byId('new-playlist', HTMLElement).onclick = () => this.attempt(() => this.addPlaylist());
  }

  /** @param {string} text */
  say(text) {
    write(byId('notice', HTMLElement), text);
  }

  /** @param {() => Promise<unknown>} work */
  async attempt(work) {
    this.panel.hidden = false;
    this.say('');
    await work().catch((error) => this.say(error.message));
    await this.look();
  }

  async look() {
    const look = ++this.looks;
    this.nextLookAt = Infinity;
    const lists = await Promise.all(['channels', 'marks', 'playlists'].map((list) => this.api.ask('GET', list).catch((error) => {
      if (list === 'channels') this.noChannel = error.message;
      return list === 'channels' ? {channels: []} : {};
    })));
    if (look !== this.looks) return;
    Object.assign(this.known, ...lists);
    this.nextLookAt = performance.now() + LOOK_INTERVAL_MS;
    this.drawLists();
  }

  signOut() {
    Object.assign(this, {known: {channels: [], marks: [], playlists: []}, gang: null, inPoint: null, nextLookAt: 0});
    this.looks++;
    this.drawLists();
  }

  tick() {
    if (!this.panel.hidden && this.player.link.session?.open && performance.now() > this.nextLookAt) this.look();
    const [camera] = this.angles();
    if (camera) {
      this.gang?.follow(camera).then((channel) => channel && this.look(), (error) => {
        this.gang = null;
        this.say(error.message);
      });
    }
    const channel = this.known.channels.find(({name}) => name === this.channelChoice.value);
    const words = channel && [channel.state, channel.camera, channel.timecode,
      channel.state === 'playing' && percent(channel.speed ?? 1), channel.problem];
    write(byId('on-channel', HTMLElement), words?.filter(Boolean).join(' · ') ?? (this.noChannel || 'Your key covers no channel.'));
    write(byId('in-point', HTMLElement), this.inPoint?.timecode ?? '');
    mark(byId('on-air', HTMLElement), 'aria-pressed', this.gang !== null);
  }

  /** @param {import('./tile.js').Tile} lead */
  exposureOn(lead) {
    return lead.feed?.exposureAt(this.player.position)?.time ?? this.player.position;
  }

  /** @param {import('./tile.js').Tile} lead */
  markIn(lead) {
    this.panel.hidden = false;
    this.inPoint = {time: this.exposureOn(lead), timecode: this.player.timecode(lead)};
  }

  // With no in point, it marks the last few seconds.
  /** @param {import('./tile.js').Tile} lead */
  markOut(lead) {
    const out = this.exposureOn(lead);
    const start = this.inPoint?.time ?? this.player.timeline.after(out, -QUICK_MARK);
    const fields = {name: `Mark ${this.known.marks.length + 1}`, cameras: this.angles(), in: Math.round(start), out: Math.round(out)};
    this.attempt(async () => {
      await this.api.ask('POST', 'marks', fields);
      this.inPoint = null;
    });
  }

  toggleAir() {
    const channel = this.channelChoice.value;
    this.panel.hidden = false;
    this.gang = this.gang || !channel ? null : new Gang(this.api, this.player, channel);
    this.say(channel ? '' : 'There is no channel.');
  }

  /** @param {object} what */
  async playToAir(what) {
    this.gang = null;
    if (!this.channelChoice.value) throw new Error('There is no channel.');
    await this.api.order(this.channelChoice.value, 'cue', {...what, play: true});
  }

  // The wall's selected angle and its speed.
  /** @param {Mark} marked @returns {import('./api.js').Item} */
  itemOf(marked) {
    const [camera] = this.angles();
    return {mark: marked.id, camera: marked.cameras.includes(camera) ? camera : marked.cameras[0], speed: Math.abs(this.player.speed)};
  }

  async addPlaylist() {
    this.playlistId = (await this.api.ask('POST', 'playlists', {name: `Playlist ${this.known.playlists.length + 1}`})).id;
  }

  /** @param {Mark} marked */
  async addToPlaylist(marked) {
    const item = this.itemOf(marked);
    if (!this.known.playlists.some(({id}) => id === this.playlistId)) await this.addPlaylist();
    await this.api.ask('POST', `playlists/${this.playlistId}/items`, item);
  }

  /** @param {Mark} marked */
  async exportClip(marked) {
    this.say(`Cutting ${marked.name}…`);
    let clip = await this.api.ask('POST', 'clips', {mark: marked.id, cameras: [this.itemOf(marked).camera]});
    while (clip.state === 'cutting') {
      await new Promise((resolve) => { setTimeout(resolve, CLIP_INTERVAL_MS); });
      clip = await this.api.ask('GET', `clips/${clip.id}`);
    }
    for (const file of clip.files) {
      if (!file.name.endsWith('.mp4')) continue;
      const href = URL.createObjectURL(await (await this.api.fetch('GET', `.${file.url}`)).blob());
      element('a', {href, download: `${marked.name} ${file.name}`}).click();
      setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_WITHIN_MS);
    }
    await this.api.ask('DELETE', `clips/${clip.id}`);
    this.say(clip.error ?? '');
  }

  /** @param {string} path @param {string} name */
  nameBox(path, name) {
    const box = element('input', {value: name, title: 'Its name', spellcheck: false});
    box.onchange = () => this.attempt(() => this.api.ask('PATCH', path, {name: box.value}));
    box.onkeydown = ({key}) => {
      if (key === 'Escape') box.value = name;
      if (key === 'Escape' || key === 'Enter') box.blur();
    };
    return box;
  }

  /** @param {Mark} marked */
  markRow(marked) {
    const path = `marks/${marked.id}`;
    const seconds = (this.player.timeline.between(marked.in, marked.out) / 1e6).toFixed(1);
    return element('li', {}, this.nameBox(path, marked.name),
      button('×', 'Delete it', () => this.attempt(() => this.api.ask('DELETE', path))),
      element('div', {className: 'group'},
        button(`${marked.in_timecode ?? ''} · ${seconds} s`, 'Go to its in point', () => {
          this.player.pause(true);
          this.player.cue(marked.in);
        }),
        button('Air', 'Play it on the channel', () => this.attempt(() => this.playToAir(this.itemOf(marked)))),
        button('List', 'Add it to the playlist', () => this.attempt(() => this.addToPlaylist(marked))),
        button('Clip', 'Download it', () => this.attempt(() => this.exportClip(marked)))));
  }

  /** @param {Playlist} playlist */
  playlistRow({id, name, items}) {
    const path = `playlists/${id}`;
    const replace = (/** @type {Playlist['items']} */ others) => this.attempt(() => this.api.ask('PATCH', path, {items: others}));
    const rows = items.map((item, place) => element('li', {},
      element('span', {}, [this.known.marks.find((each) => each.id === item.mark)?.name, item.camera, percent(item.speed)].join(' · ')),
      button('↑', 'Move it up', () => place > 0 && replace([...items.slice(0, place - 1), item, items[place - 1], ...items.slice(place + 1)])),
      button('×', 'Take it out', () => replace(items.filter((other) => other !== item)))));
    const choose = button('Add here', 'List adds marks to this playlist', () => {
      this.playlistId = id;
      this.drawLists();
    });
    mark(choose, 'aria-pressed', id === this.playlistId);
    return element('li', {}, this.nameBox(path, name), button('×', 'Delete it', () => this.attempt(() => this.api.ask('DELETE', path))),
      element('div', {className: 'group'}, choose, button('Air', 'Play it on the channel', () => this.attempt(() => this.playToAir({playlist: id})))),
      element('ol', {}, ...rows));
  }

  drawLists() {
    const {channels, marks, playlists} = this.known;
    const names = channels.map(({name}) => name);
    const contents = JSON.stringify([names, marks, playlists, this.playlistId]);
    if (contents === this.drawn || this.panel.querySelector('input:focus')) return;
    this.drawn = contents;
    // Another channel must never take the place of the chosen one, which may be gone only while its router restarts.
    const chosen = this.channelChoice.value;
    this.channelChoice.replaceChildren(...[...new Set([...names, chosen])].filter(Boolean).map(
      (name) => element('option', {value: name, selected: name === chosen}, name)));
    byId('marks', HTMLElement).replaceChildren(...marks.map((each) => this.markRow(each)).reverse());
    byId('playlists', HTMLElement).replaceChildren(...playlists.map((each) => this.playlistRow(each)));
  }
}
