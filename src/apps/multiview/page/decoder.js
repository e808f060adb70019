// Turns a feed's frames into pictures, from whatever time is asked for: it goes on, skips, or starts again at a keyframe.

/** @typedef {import('./feed.js').Frame} Frame */

const MOST_QUEUED = 4;
const MOST_SHRINKING = 4;

// Each worker answers in the order in which it was asked.
const shrinkers = Array.from({length: Math.min(Math.max(navigator.hardwareConcurrency, 2), 6)}, () => {
  const worker = new Worker('shrinker.js');
  /** @type {((picture: ImageBitmap | null) => void)[]} */
  const waiting = [];
  worker.onmessage = ({data}) => waiting.shift()?.(data);
  return {worker, waiting};
});

/** @param {VideoFrame} frame @param {number} width @returns {Promise<ImageBitmap | null>} */
function shrink(frame, width) {
  const {worker, waiting} = shrinkers.reduce((a, b) => (b.waiting.length < a.waiting.length ? b : a));
  worker.postMessage({frame, width}, [/** @type {any} */ (frame)]);
  return new Promise((resolve) => waiting.push(resolve));
}

// WebCodecs' name for a keyframe's codec and profile, or ''.
/** @param {Frame} key */
function codecOf({format, data}) {
  for (let at = 3; at + 4 < data.length; at++) {
    if (data[at - 1] !== 1 || data[at - 2] !== 0 || data[at - 3] !== 0) continue;
    if (format === 'H264' && (data[at] & 0x1f) === 7) {
      return `avc1.${[...data.subarray(at + 1, at + 4)].map((byte) => byte.toString(16).padStart(2, '0')).join('')}`;
    }
    if (format === 'HEVC' && data[at] >> 1 === 33) {
      const profile = data[at + 3] & 0x1f;
      return `hev1.${profile}.${(1 << profile).toString(16)}.L153.B0`;
    }
  }
  return '';
}

/** @type {Map<string, boolean | null>} by codec; null until the browser has answered */
const playable = new Map([['', false]]);

/** @param {string} codec */
function canPlay(codec) {
  if (!playable.has(codec)) {
    playable.set(codec, null);
    VideoDecoder.isConfigSupported({codec}).then(({supported}) => playable.set(codec, supported), () => playable.set(codec, false));
  }
  return playable.get(codec);
}

export class Decoder {
  /** @param {import('./feed.js').Feed} feed */
  constructor(feed) {
    this.feed = feed;
    this.width = 0; // of the pictures
    /** @type {Map<number, ImageBitmap | null>} by time; null while it is being shrunk */
    this.pictures = new Map();
    /** @type {VideoDecoder | null} */
    this.codec = null;
    this.codecName = '';
    /** @type {Frame | undefined} the last one fed; none if the next must be a keyframe */
    this.last = undefined;
    this.next = 0;
    this.floor = 0; // the time of the keyframe that it began at; frames shown before that need the GOP before
    this.newest = 0; // the time of the last picture that came out
    this.wantedFrom = 0;
    this.wantedUntil = 0;
    this.soughtLast = 0;
    this.failure = ''; // 'unplayable' or 'damaged', until a picture comes
    this.failedThrough = -1; // no keyframe up to this number is tried again
  }

  close() {
    if (this.codec?.state === 'configured') this.codec.close();
    this.codec = null;
    this.last = undefined;
    this.dropBefore(Infinity);
    this.pictures = new Map();
    this.next = this.floor = this.newest = this.soughtLast = 0;
  }

  /** @param {number} time */
  dropBefore(time) {
    for (const [its, picture] of this.pictures) {
      if (its >= time) continue;
      picture?.close();
      this.pictures.delete(its);
    }
  }

  // Hands over the last finished picture up to then, and drops those before.
  /** @param {number} time */
  take(time) {
    const best = Math.max(...[...this.pictures].filter(([its, picture]) => picture && its <= time).map(([its]) => its));
    const picture = this.pictures.get(best);
    if (!picture) return null;
    this.pictures.delete(best);
    if (best === this.soughtLast) this.soughtLast = 0;
    this.dropBefore(best);
    return {time: best, picture};
  }

  // Works toward the pictures from one time to another.
  /** @param {number} from @param {number} until */
  want(from, until) {
    const first = this.feed.frameAfter(from - 1);
    this.wantedFrom = from;
    this.wantedUntil = until;
    if (first?.time !== this.soughtLast) this.soughtLast = 0;
    if (!first || first.time > until) return;
    const key = this.feed.keyFor(first.time);
    const passed = !this.pictures.has(first.time) && (first.time <= this.newest || first.time < this.floor);
    const outOfReach = key && (key.number > this.next || (!this.last && !first.key && first.number >= this.next));
    // A picture that the codec withholds is sought only once, for as long as it stays the one that is wanted.
    if (key && key.number > this.failedThrough && (outOfReach || passed) && this.soughtLast !== first.time) {
      if (passed) this.close();
      this.last = undefined;
      this.next = key.number;
      this.soughtLast = first.time;
    }
    this.pump();
  }

  pump() {
    const {feed} = this;
    const hasRoom = () => (this.codec?.decodeQueueSize ?? 0) < MOST_QUEUED &&
      [...this.pictures.values()].filter((picture) => !picture).length < MOST_SHRINKING;
    this.next = Math.max(this.next, feed.frames[0]?.number ?? 0);
    while (this.newest < this.wantedUntil && hasRoom()) {
      const frame = feed.numbered(this.next);
      if (frame?.key && frame.index - 1 !== this.last?.index) this.flush(); // the next take may be seconds away
      if (!frame || (!this.last && frame.time > this.wantedUntil)) break;
      if (frame.key && canPlay(codecOf(frame)) === null) break;
      this.next++;
      this.decode(frame);
      if (!feed.request.full) this.flush();
    }
    // With B-frames, a codec keeps the last pictures until it is told that no more will follow.
    if (this.next === feed.end && feed.endsInAbsence) this.flush();
  }

  flush() {
    if (this.last) this.codec?.flush().catch(() => {});
    this.last = undefined;
  }

  /** @param {Frame} frame */
  decode(frame) {
    if (frame.key && frame.number > this.failedThrough) {
      if (!this.configure(frame)) return;
      if (frame.index - 1 !== this.last?.index) this.floor = frame.time;
    } else if (!this.last) {
      return;
    }
    this.last = frame;
    if (frame.time < this.floor) return;
    try {
      this.codec?.decode(new EncodedVideoChunk({type: frame.key ? 'key' : 'delta', timestamp: frame.time, data: frame.data}));
    } catch {
      this.fail('damaged');
    }
  }

  /** @param {Frame} key */
  configure(key) {
    const name = codecOf(key);
    if (!canPlay(name)) {
      this.fail('unplayable');
      return false;
    }
    if (this.codec && name === this.codecName) return true;
    if (!this.codec) {
      /** @type {VideoDecoder} */
      const codec = new VideoDecoder({
        output: (frame) => this.onOutput(frame),
        error: () => codec === this.codec && this.fail('damaged'),
      });
      codec.ondequeue = () => codec === this.codec && this.pump();
      this.codec = codec;
    }
    this.codecName = name;
    this.codec.configure({codec: name, optimizeForLatency: true});
    return true;
  }

  /** @param {string} failure */
  fail(failure) {
    const {next} = this;
    this.close();
    this.failure = failure;
    this.next = next;
    this.failedThrough = next - 1;
  }

  /** @param {VideoFrame} frame */
  async onOutput(frame) {
    const {pictures} = this;
    const time = this.newest = frame.timestamp;
    this.failure = '';
    if (time < this.wantedFrom || pictures.has(time)) {
      frame.close();
      return;
    }
    pictures.set(time, null);
    const picture = await shrink(frame, this.width);
    if (picture && pictures.has(time)) {
      pictures.set(time, picture);
    } else {
      picture?.close();
      pictures.delete(time);
    }
    if (pictures === this.pictures) this.pump();
  }
}
