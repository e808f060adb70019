// The connection to the multiview: one endless response brings records, and each change of plan is a POST. records.h is
// the other end.

/** @typedef {{feed: number, time: number, head: any, data: Uint8Array}} StreamRecord */
/** @typedef {{feeds: import('./feed.js').Feed['request'][], until: number}} Plan */
/** @typedef {{name: string, abort: AbortController, told: string, open: boolean, posting: boolean}} Session */
/**
 * @typedef {object} Listener
 * @property {() => void} opening all feeds must be asked for anew
 * @property {(record: StreamRecord) => void} take
 * @property {(reason: string) => void} refused
 */

const PREFIX_BYTES = 20;
const GIVE_UP_AFTER_MS = 4000;
const RETRY_MS = 500;
const MOST_STREAMS = 6; // a browser's connections to one host
const text = new TextDecoder();

// A header can hold only ASCII.
const asAscii = (/** @type {object} */ value) => JSON.stringify(value).replace(
  /[^ -~]/g, (letter) => `\\u${letter.charCodeAt(0).toString(16).padStart(4, '0')}`);

// Holds one of this browser's places until the signal, or gives false.
/** @param {AbortSignal} signal */
async function takePlace(signal) {
  const ended = new Promise((resolve) => signal.addEventListener('abort', resolve));
  for (let place = 0; place < MOST_STREAMS; place++) {
    const taken = new Promise((resolve) => navigator.locks.request(`stream ${place}`, {ifAvailable: true}, (lock) => {
      resolve(lock !== null);
      return lock && ended;
    }));
    if (await taken) return true;
  }
  return false;
}

// Cuts records out of pieces that may end anywhere. A record's bytes are copied once.
class RecordCutter {
  /** @param {(record: StreamRecord) => void} take */
  constructor(take) {
    this.take = take;
    this.prefix = new Uint8Array(PREFIX_BYTES);
    this.part = this.prefix;
    this.filled = 0;
  }

  /** @param {Uint8Array} piece */
  add(piece) {
    const fields = new DataView(this.prefix.buffer);
    for (let at = 0; at < piece.length || this.filled === this.part.length;) {
      const bytes = piece.subarray(at, at + this.part.length - this.filled);
      this.part.set(bytes, this.filled);
      at += bytes.length;
      this.filled += bytes.length;
      if (this.filled < this.part.length) return;
      this.filled = 0;
      const headBytes = fields.getUint32(12, true);
      if (this.part === this.prefix) {
        this.part = new Uint8Array(headBytes + fields.getUint32(16, true));
        continue;
      }
      const head = headBytes > 0 ? JSON.parse(text.decode(this.part.subarray(0, headBytes))) : null;
      const data = this.part.subarray(headBytes);
      this.part = this.prefix;
      this.take({feed: fields.getUint32(0, true), time: fields.getFloat64(4, true), head, data});
    }
  }
}

export class Link {
  /** @param {Listener} listener */
  constructor(listener) {
    this.listener = listener;
    this.password = '';
    this.problem = '';
    /** @type {Plan} */
    this.plan = {feeds: [], until: 0};
    /** @type {Session | null} */
    this.session = null;
    this.heardAt = 0; // or when this session began
    this.lastRecordAt = performance.now();
    this.retry = 0;
  }

  close() {
    clearTimeout(this.retry);
    this.session?.abort.abort();
    this.session = null;
  }

  async open() {
    this.close();
    const name = crypto.getRandomValues(new Uint32Array(4)).join('-');
    /** @type {Session} */
    const session = {name, abort: new AbortController(), told: '', open: false, posting: false};
    this.session = session;
    this.heardAt = performance.now();
    this.listener.opening();
    try {
      if (await takePlace(session.abort.signal)) await this.stream(session, await this.request('GET', 'stream', session));
      else this.problem = `One browser can show ${MOST_STREAMS} multiview windows. Close one.`;
    } catch (error) {
      if (!session.abort.signal.aborted) console.warn(error);
    }
    if (this.session !== session) return;
    this.close();
    this.retry = setTimeout(() => this.open(), RETRY_MS);
  }

  /** @param {Session} session @param {Response} response */
  async stream(session, response) {
    session.open = response.ok;
    this.problem = response.ok ? '' : await response.text();
    if (response.status === 403) {
      this.close();
      this.listener.refused(this.problem);
    } else if (response.ok && response.body) {
      await this.read(response.body.getReader());
    }
  }

  /** @param {ReadableStreamDefaultReader<Uint8Array>} reader */
  async read(reader) {
    const cutter = new RecordCutter(this.listener.take);
    for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
      this.heardAt = this.lastRecordAt = performance.now();
      cutter.add(piece.value);
    }
  }

  /** @param {string} method @param {string} path @param {Session} session */
  request(method, path, session) {
    session.told = JSON.stringify(this.plan);
    /** @type {Record<string, string>} */
    const headers = {'Framealign-Page': asAscii({session: session.name, ...this.plan})};
    if (this.password) headers.Authorization = `Bearer ${this.password}`;
    // Requests without cookies have connections of their own, so the streams leave some for changes of plan.
    return fetch(path, {method, headers, signal: session.abort.signal, credentials: method === 'GET' ? 'omit' : 'same-origin'});
  }

  // Call it often. One plan is on its way at a time, so they arrive in order.
  /** @param {Plan} plan */
  want(plan) {
    this.plan = plan;
    const {session} = this;
    if (session && performance.now() - this.heardAt > GIVE_UP_AFTER_MS) session.abort.abort();
    if (!session?.open || session.posting || session.told === JSON.stringify(plan)) return;
    session.posting = true;
    const limit = setTimeout(() => session.abort.abort(), GIVE_UP_AFTER_MS);
    this.request('POST', 'plan', session).catch(() => null).then((response) => {
      clearTimeout(limit);
      session.posting = false;
      if (!response?.ok) session.abort.abort();
    });
  }
}
