// One tile's encoded frames. All times on this page are cluster time, in microseconds.
import {Timeline} from './timeline.js';

/**
 * @typedef {object} Frame
 * @property {number} time its instant: the same in all cameras for one exposure
 * @property {number} period
 * @property {number} index in its camera's decode order
 * @property {number} number in this feed
 * @property {boolean} key
 * @property {number} rough its bound in milliseconds if it is not aligned, or else 0
 * @property {string} format
 * @property {string} timecode
 * @property {Uint8Array} data
 */

const MOST_BYTES = 96e6;
const JITTER = 1e3;
let lastId = 0;

export class Feed {
  /**
   * @param {string} camera @param {boolean} full or keyframes only @param {number | null} from null: live
   * @param {Timeline} timeline
   */
  constructor(camera, full, from, timeline = new Timeline()) {
    this.timeline = from === null ? new Timeline() : timeline; // the live clock jumps when the cameras do
    this.from = from;
    this.request = {id: ++lastId, camera, full, from: from && timeline.earliestFor(from)};
    /** @type {Frame[]} in decode order */
    this.frames = [];
    /** @type {{time: number, trouble: string, clock?: string, framesBefore: number, isSkipped: boolean}[]} */
    this.troubles = [];
    this.end = 0; // the next frame's number
    this.bytes = 0;
    this.start = from ?? 0; // it can show the times from `start` to `through`
    this.through = 0;
  }

  /** @param {import('./link.js').StreamRecord} record */
  take({time: told, head, data}) {
    const time = this.timeline.pastSkip(told);
    // Past its last frame in skipped time, the camera may yet have others after the jump.
    const skip = this.timeline.skipAt(told);
    if (!head) {
      this.through = skip ? Math.min(time, Math.max(this.frameAt(Infinity)?.time ?? 0, skip.to)) : time;
    } else if ('trouble' in head) {
      this.troubles.push({time, ...head, framesBefore: this.end, isSkipped: Boolean(skip)});
    } else {
      if (this.end === 0) this.start = Math.min(this.start, time);
      this.troubles = this.troubles.filter((trouble) => !trouble.isSkipped || trouble.time < time);
      this.frames.push({...head, time, data, number: this.end++});
      this.bytes += data.length;
      while (this.bytes > MOST_BYTES) this.dropFirst(1);
    }
  }

  // A replay takes seconds to give up on a dead camera, which the live feed has done already.
  /** @param {Feed} earlier */
  takeSilenceOf(earlier) {
    const absence = earlier.from === null && this.from !== null && earlier.absenceAt(this.from);
    if (absence && absence.trouble === 'no_signal') this.troubles.push({...absence, framesBefore: 0});
  }

  /** @param {number} count */
  dropFirst(count) {
    for (const frame of this.frames.splice(0, count)) this.bytes -= frame.data.length;
    this.start = this.frames.find((frame) => frame.key)?.time ?? this.through;
  }

  /** @param {number} time */
  forgetBefore(time) {
    const key = this.keyFor(time);
    if (key && key !== this.frames[0]) this.dropFirst(key.number - this.frames[0].number);
    while (this.troubles.length > 1 && this.troubles[1].time < time) this.troubles.shift();
  }

  /** @param {number} number @returns {Frame | undefined} */
  numbered(number) {
    return this.frames[number - this.end + this.frames.length];
  }

  // The last one that was captured by then.
  /** @param {number} time */
  frameAt(time) {
    return latest(this.frames, time);
  }

  /** @param {number} time */
  frameAfter(time) {
    let first;
    for (const frame of this.frames) if (frame.time > time && (!first || frame.time < first.time)) first = frame;
    return first;
  }

  /** @param {number} time */
  keyFor(time) {
    return latest(this.frames.filter((frame) => frame.key), time);
  }

  // The frame of this very moment's exposure, if the camera has one.
  /** @param {number} time */
  exposureAt(time) {
    const frame = this.frameAt(time);
    if (!frame || this.timeline.between(frame.time, time) < frame.period - JITTER) return frame;
    return this.timeline.between(frame.time, this.frameAfter(time)?.time ?? Infinity) < 1.6 * frame.period ? frame : undefined;
  }

  /** @param {number} time */
  absenceAt(time) {
    const last = latest(this.troubles, time);
    const frame = this.frameAt(time);
    if (!last || !frame) return last;
    // After a long pause a replay is read afresh, and an absence at its start can be dated before frames that are here.
    return last.time > frame.time || frame.number < last.framesBefore ? last : undefined;
  }

  // One that is dated among its frames may be over, and a decoder that was flushed for it would skip the next.
  get endsInAbsence() {
    const last = latest(this.troubles, Infinity);
    return last !== undefined && last.trouble !== '' && last.time > (this.frameAt(Infinity)?.time ?? -1);
  }

  // Why there is no picture then, or ''.
  /** @param {number} time */
  troubleAt(time) {
    return this.absenceAt(time)?.trouble ?? '';
  }
}

/** @template {{time: number}} T @param {T[]} items @param {number} time */
function latest(items, time) {
  let found;
  for (const item of items) if (item.time <= time && (!found || item.time >= found.time)) found = item;
  return found;
}
