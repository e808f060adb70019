// The replay desk beside the wall: a channel, and the marks and playlists that all operators share.
import {Api} from './api.js';
import {byId, element, mark, write} from './dom.js';
import {Gang} from './gang.js';
import {Library, percent} from './library.js';

/** @typedef {import('./api.js').Channel} Channel */

const LOOK_INTERVAL_MS = 1000;
const QUICK_MARK = 5e6;

export class Desk {
  /**
   * @param {import('./player.js').Player} player
   * @param {() => string[]} angles the wall's cameras, the selected first
   * @param {() => string | null} selected
   */
  constructor(player, angles, selected) {
    this.player = player;
    this.angles = angles;
    this.selected = selected;
    this.api = new Api(() => player.link.password);
    this.panel = byId('desk', HTMLElement);
    this.channelChoice = byId('channel', HTMLSelectElement);
    this.channelChoice.onchange = () => {
      this.gang = null;
      sessionStorage.setItem('channel', this.channelChoice.value);
      this.channelChoice.blur(); // or it would take the transport's keys
    };
    /** @type {Channel[]} */
    this.channels = [];
    this.library = new Library(this);
    /** @type {Gang | null} */
    this.gang = null;
    /** @type {{time: number, timecode: string} | null} */
    this.inPoint = null;
    this.noChannel = '';
    this.looks = 0;
    this.nextLookAt = 0;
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
    const {gang} = this;
    const orders = gang?.orders ?? 0;
    this.nextLookAt = Infinity;
    const lists = this.panel.hidden ? ['channels'] : ['channels', 'marks', 'playlists'];
    const [{channels, error}, ...others] = await Promise.all(
      lists.map((list) => this.api.ask('GET', list).catch(({message}) => (list === 'channels' ? {error: message} : {}))));
    if (look !== this.looks) return;
    Object.assign(this, {channels: channels ?? [], noChannel: error ?? '', nextLookAt: performance.now() + LOOK_INTERVAL_MS});
    Object.assign(this.library.known, ...others);
    this.drawChannels();
    this.library.draw();
    const {channel} = this;
    if (!channel || !gang || gang !== this.gang) return;
    if (gang.hasLost(channel, orders)) this.dropGang('The channel no longer follows this wall.');
    else if (gang.refused?.live) gang.refused = null; // so it tries again
  }

  /** @param {string} reason */
  dropGang(reason) {
    this.gang = null;
    this.say(reason);
  }

  signOut() {
    Object.assign(this, {channels: [], gang: null, inPoint: null, nextLookAt: 0});
    this.looks++;
    this.drawChannels();
    this.library.clear();
  }

  // As it is known to be. Nothing is, while the multiview is away.
  get channel() {
    return this.player.link.session?.open ? this.channels.find(({name}) => name === this.channelChoice.value) : undefined;
  }

  tick() {
    const isInTouch = this.player.link.session?.open;
    if (isInTouch && performance.now() > this.nextLookAt) this.look();
    // An empty tile changes no angle.
    const camera = this.selected() ?? this.gang?.told?.camera ?? '';
    this.gang?.follow(camera).then((channel) => {
      if (!channel) return;
      this.say('');
      this.look();
    }, (error) => this.say(error.message));

    const {channel, gang} = this;
    const words = channel && [channel.state, channel.camera, channel.timecode,
      channel.state === 'playing' && percent(channel.speed ?? 1), channel.problem];
    const absence = isInTouch ? this.noChannel || 'Your key covers no channel.' : 'The multiview does not answer.';
    write(byId('on-channel', HTMLElement), words?.filter(Boolean).join(' · ') ?? absence);
    write(byId('in-point', HTMLElement), this.inPoint?.timecode ?? '');
    mark(byId('on-air', HTMLElement), 'aria-pressed', gang !== null && (gang.refused || !channel ? 'mixed' : true));
    const takeLive = byId('take-live', HTMLElement);
    takeLive.hidden = !channel || channel.state === 'live' || (gang !== null && !gang.refused);
    write(takeLive, `Take ${this.channelChoice.value} live`);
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
    const fields = {name: `Mark ${this.library.known.marks.length + 1}`, cameras: this.angles(), in: Math.round(start), out: Math.round(out)};
    this.attempt(async () => {
      await this.api.ask('POST', 'marks', fields);
      this.inPoint = null;
      this.library.markRows.release();
    });
  }

  toggleAir() {
    const channel = this.channelChoice.value;
    this.panel.hidden = false;
    if (this.gang) this.dropGang('');
    else if (!channel) this.say('There is no channel.');
    else if (this.selected() === null) this.say('Select the tile of an angle.');
    else this.gang = new Gang(this.api, this.player, channel);
  }

  /** @param {string} verb @param {object} [fields] */
  async order(verb, fields) {
    if (!this.channelChoice.value) throw new Error('There is no channel.');
    const {gang} = this;
    this.gang = null;
    await this.api.order(this.channelChoice.value, verb, fields).catch((error) => {
      this.gang = this.gang ?? (gang?.channel === this.channelChoice.value ? gang : null); // a refusal changes nothing
      throw error;
    });
  }

  /** @param {object} what */
  playToAir(what) {
    return this.order('cue', {...what, play: true});
  }

  takeLive() {
    this.attempt(() => this.order('live'));
  }

  // Another channel must never take the place of the chosen one, which may be gone only while its router restarts.
  drawChannels() {
    const chosen = this.channelChoice.value || sessionStorage.getItem('channel');
    const names = [...new Set([...this.channels.map(({name}) => name), ...chosen ? [chosen] : []])];
    if (names.join('\n') === [...this.channelChoice.options].map(({value}) => value).join('\n')) return;
    this.channelChoice.replaceChildren(...names.map((name) => element('option', {value: name, selected: name === chosen}, name)));
  }
}
