// One camera's place on the wall: its picture, its caption, and a label whenever it is not on the wall's exposure.
import {Decoder} from './decoder.js';
import {element, mark, write} from './dom.js';

/** @type {Record<string, string>} */
const LABELS = {
  locked: '',
  keyframe: '',
  empty: 'No camera',
  waiting: 'Catching up',
  no_signal: 'No signal',
  unknown: 'No such camera',
  forbidden: 'Not covered by your key',
  no_node: 'No node answers',
  late: 'Late',
  awaiting_keyframe: 'Waiting for a keyframe',
  unsynced: 'Not in sync',
  slow_output: 'The gateway is behind',
  missed: 'Did not arrive in time',
  shed: 'Left out: the link is full',
  expired: 'No longer in history',
  busy: 'Too many replays at once',
  damaged: 'Cannot be decoded',
};
const KEYFRAME_FEED_LAG = 1e6;

export class Tile {
  /** @param {number} place */
  constructor(place) {
    this.canvas = element('canvas', {width: 16, height: 9});
    this.label = element('p', {className: 'label'});
    this.name = element('bdi', {});
    this.rough = element('span', {className: 'rough', title: 'Its time is known too roughly to align it'});
    this.timecode = element('span', {className: 'timecode'});
    this.rate = element('button', {className: 'rate', tabIndex: -1, title: 'Full rate or keyframes (F)'});
    this.nameButton = element('button', {className: 'name', tabIndex: -1, title: 'Choose a camera (C)'}, this.name);
    this.element = element('figure', {className: 'tile'}, this.canvas, this.label, element('figcaption', {},
      element('span', {className: 'place'}, `${place + 1}`), this.nameButton, this.rough, this.timecode, this.rate));
    /** @type {Decoder | null} */
    this.decoder = null;
    /** @type {import('./feed.js').Frame | null} */
    this.shown = null;
    /** @type {import('./feed.js').Frame | null} it stays when the picture goes */
    this.lastShown = null;
    this.blurred = false; // the tile has changed size since
    this.state = 'empty';
    this.excusedUntil = 0; // the wall does not wait for it until then
    this.unplayable = false;
    new ResizeObserver(([{contentRect}]) => this.resize(Math.round(contentRect.width * devicePixelRatio))).observe(this.element);
    this.width = 320;
  }

  get feed() {
    return this.decoder?.feed;
  }

  /** @param {number} width */
  resize(width) {
    if (width === 0) return;
    this.blurred = this.blurred || width > this.width;
    this.width = width;
  }

  /** @param {import('./feed.js').Feed | null} feed */
  tune(feed) {
    const camera = feed?.request.camera ?? null;
    if ((camera ?? '') !== this.name.textContent) {
      this.paint(null, null);
      this.unplayable = false;
      this.enter(camera === null ? 'empty' : 'waiting');
    }
    write(this.name, camera ?? '');
    if (this.feed?.request.camera === camera) feed?.takeSilenceOf(this.feed);
    this.decoder?.close();
    this.decoder = feed && new Decoder(feed);
  }

  /** @param {import('./feed.js').Frame | null} frame @param {ImageBitmap | null} picture */
  paint(frame, picture) {
    const {canvas} = this;
    if (picture && (canvas.width !== picture.width || canvas.height !== picture.height)) {
      Object.assign(canvas, {width: picture.width, height: picture.height});
    }
    canvas.getContext('bitmaprenderer')?.transferFromImageBitmap(picture);
    this.shown = frame;
    this.lastShown = frame ?? this.lastShown;
    this.blurred = false;
    write(this.timecode, frame?.timecode ?? '');
    write(this.rough, frame?.rough ? `±${frame.rough} ms` : '');
  }

  /** @param {import('./feed.js').Frame} frame */
  has(frame) {
    return frame.time === this.shown?.time || Boolean(this.decoder?.pictures.get(frame.time));
  }

  /** @param {number} from @param {number} until @param {boolean} still no other picture will replace this one soon */
  prepare(from, until, still) {
    const {decoder, shown} = this;
    if (!decoder) return;
    const first = decoder.feed.frameAt(from);
    const isDone = first?.time === shown?.time && !(still && this.blurred);
    decoder.width = this.width;
    decoder.want(first ? first.time + Number(isDone) : from, until);
    if (decoder.failure === 'unplayable') this.unplayable = true;
  }

  // Whether it has that time's picture, or never will.
  /** @param {number} time */
  isSettledAt(time) {
    const {decoder} = this;
    if (!decoder || decoder.failure || this.unplayable || decoder.feed.troubleAt(time)) return true;
    const frame = decoder.feed.frameAt(time);
    return decoder.feed.through >= time && (!frame || this.has(frame));
  }

  // How far toward `until` it could go without leaving the exposure.
  /** @param {number} from @param {number} until */
  reach(from, until) {
    const frames = this.feed?.frames ?? [];
    const lacking = frames.filter((frame) => frame.time > from && frame.time <= until && !this.has(frame));
    return Math.min(until, ...lacking.map((frame) => frame.time - 1));
  }

  /** @param {number} time */
  show(time) {
    const {decoder} = this;
    const taken = decoder?.take(time);
    if (taken) {
      this.paint(decoder?.feed.frameAt(taken.time) ?? null, taken.picture);
      this.unplayable = false;
    }
    this.enter(this.stateAt(time));
    if (this.shown && this.shown.time > time && this.feed?.troubleAt(time)) this.paint(null, null);
  }

  /** @param {string} state */
  enter(state) {
    this.state = state;
    const format = this.feed?.frames[0]?.format.replace(/[^ -~]/g, '') || 'this format';
    const otherwise = state === 'unplayable' ? `This browser cannot play ${format}` : state.replace(/_/g, ' ');
    write(this.label, LABELS[state] ?? otherwise);
    mark(this.element, 'data-state', state);
  }

  /** @param {number} time */
  stateAt(time) {
    const {decoder, shown} = this;
    if (!decoder) return 'empty';
    const {feed} = decoder;
    if (feed.request.full && shown && feed.exposureAt(time)?.time === shown.time) return 'locked';
    const trouble = feed.troubleAt(time) || decoder.failure || (this.unplayable ? 'unplayable' : '');
    if (trouble) return trouble;
    const isCurrent = shown && shown.time === feed.frameAt(time)?.time && feed.through > time - KEYFRAME_FEED_LAG;
    return !feed.request.full && isCurrent ? 'keyframe' : 'waiting';
  }
}
