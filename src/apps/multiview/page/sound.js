// One camera's sound, in step with the wall while that plays forward at full speed.

/** @typedef {import('./feed.js').Feed} Feed */

const DECODE_AHEAD = 150e3;
const MOST_DRIFT_S = 0.04; // between the sound card and the wall, before it is worth a click
const AAC_RATES = [96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000];

/** @param {import('./feed.js').Frame} frame */
function configurationOf({format, data}) {
  if (format === 'ADTS') {
    return {codec: 'mp4a.40.2', sampleRate: AAC_RATES[(data[2] >> 2) & 15] ?? 48000, numberOfChannels: ((data[2] & 1) << 2 | data[3] >> 6) || 2};
  }
  if (format === 'MPGA') return {codec: 'mp3', sampleRate: 48000, numberOfChannels: 2};
  return format.startsWith('OPS') ? {codec: 'opus', sampleRate: 48000, numberOfChannels: Number(format[3]) || 2} : null;
}

export class Sound {
  constructor() {
    /** @type {AudioContext | null} while it is switched on */
    this.context = null;
    /** @type {Feed | null} */
    this.feed = null;
    /** @type {AudioDecoder | null} */
    this.decoder = null;
    /** @type {number[]} the times of the frames in the decoder */
    this.decoding = [];
    this.format = '';
    this.problem = '';
    this.decodedThrough = 0;
    this.offset = 0; // the context's time minus the wall's, in seconds
    this.queuedUntil = 0;
  }

  // Browsers allow it only in answer to a key or a click.
  toggle() {
    this.stop();
    this.context?.close();
    this.context = this.context ? null : new AudioContext({sampleRate: 48000});
    this.queuedUntil = 0;
  }

  /** @param {Feed | null} feed */
  tune(feed) {
    this.stop();
    this.problem = '';
    this.feed = feed;
  }

  stop() {
    if (this.decoder?.state === 'configured') this.decoder.close();
    Object.assign(this, {decoder: null, decoding: [], decodedThrough: 0});
  }

  /** @param {number} time the wall's */
  play(time) {
    if (!this.context || !this.feed) return;
    this.offset = this.context.currentTime - (this.context.outputLatency || 0) - time / 1e6;
    for (const frame of this.feed.frames) {
      if (this.problem || frame.time <= Math.max(this.decodedThrough, time) || frame.time > time + DECODE_AHEAD) continue;
      if (!this.decoder || frame.format !== this.format) this.open(frame);
      this.decodedThrough = frame.time;
      this.decoding.push(frame.time);
      this.decoder?.decode(new EncodedAudioChunk({type: 'key', timestamp: frame.time, data: frame.data}));
    }
  }

  /** @param {import('./feed.js').Frame} frame */
  open(frame) {
    const configuration = configurationOf(frame);
    const error = () => { this.problem = 'This browser cannot play that sound'; };
    this.stop();
    this.format = frame.format;
    if (configuration && 'AudioDecoder' in window) {
      this.decoder = new AudioDecoder({output: (samples) => this.schedule(samples), error});
      this.decoder.configure(configuration);
    } else {
      error();
    }
  }

  /** @param {AudioData} samples */
  schedule(samples) {
    const {context} = this;
    const due = (this.decoding.shift() ?? 0) / 1e6 + this.offset;
    const start = Math.abs(due - this.queuedUntil) < MOST_DRIFT_S ? this.queuedUntil : due;
    if (context && start >= Math.max(context.currentTime, this.queuedUntil)) {
      const buffer = context.createBuffer(samples.numberOfChannels, samples.numberOfFrames, samples.sampleRate);
      for (let planeIndex = 0; planeIndex < samples.numberOfChannels; planeIndex++) {
        samples.copyTo(buffer.getChannelData(planeIndex), {planeIndex, format: 'f32-planar'});
      }
      const source = new AudioBufferSourceNode(context, {buffer});
      source.connect(context.destination);
      source.start(start);
      this.queuedUntil = start + buffer.duration;
    }
    samples.close();
  }
}
