// Cluster time jumps ahead when all nodes restart. This counts only the time that really passed.

/** @typedef {{to: number, length: number}} Skip */

export class Timeline {
  /** @param {Skip[]} skips in order */
  constructor(skips) {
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

  /** @param {number} time */
  skipAt(time) {
    return this.skips.find(({to, length}) => to - length <= time && time < to);
  }
}
