// Cluster time jumps ahead when all nodes restart. This counts only the time that really passed.

/** @typedef {{to: number, length: number}} Skip */

const MOST_COASTING = 5e6; // until a machine that is in touch has heard of the jump

export class Timeline {
  /** @param {Skip[]} skips in order */
  constructor(skips = []) {
    this.skips = skips;
  }

  /** @param {number} time @param {number} span it may be negative */
  after(time, span) {
    let end = time + span;
    for (const {to, length} of span > 0 ? this.skips : [...this.skips].reverse()) {
      if (time < to - length && end >= to - length) end += length;
      else if (time >= to && end < to) end -= length;
    }
    return end;
  }

  /** @param {number} earlier @param {number} later */
  between(earlier, later) {
    const crossed = this.skips.filter(({to}) => earlier < to && to <= later);
    return Math.max(crossed.reduce((span, {length}) => span - length, later - earlier), 0);
  }

  // A camera goes on into the skipped time until it hears of the jump. This is the same moment after the jump.
  /** @param {number} time */
  pastSkip(time) {
    return time + (this.skipAt(time)?.length ?? 0);
  }

  // Where to read from, to get that moment's pictures on whichever side of a jump they are.
  /** @param {number} time */
  earliestFor(time) {
    return time - (this.skips.find(({to, length}) => to <= time && time < to + Math.min(length, MOST_COASTING))?.length ?? 0);
  }

  /** @param {number} time */
  skipAt(time) {
    return this.skips.find(({to, length}) => to - length <= time && time < to);
  }
}
