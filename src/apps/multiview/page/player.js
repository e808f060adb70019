// The wall's one clock. It decides which moment all tiles show, live or in replay, and changes them all in one paint.
import {Feed} from './feed.js';
import {Link} from './link.js';
import {Sound} from './sound.js';
import {clockAfter, spanToTimecode} from './timecode.js';
import {Timeline} from './timeline.js';

/** @typedef {import('./tile.js').Tile} Tile */
/** @typedef {{cameras: {name: string, online: boolean, sound: boolean}[], oldest: number, skips: Timeline['skips'], user: string}} News */

export const LIVE_LAG = 200e3; // behind the newest group: for jitter, and for the frames that B-frames wait for
const DECODE_AHEAD = 100e3;
const MOST_WAIT = 300e3; // for a tile's decoder; then the wall goes on, and the tile is labelled
const EXCUSED_MS = 3000;
const MOST_CUEING_MS = 1500;
const STALE_AFTER_MS = 1000;
const CLOCK_DRIFT = 1e-3;
const CLOCK_SLACK = 8e3; // the live clock keeps the screen's pace until it is this far out, since the offset wavers
const HUNDREDTH = 1e4;
const CREDIT_STEP = 0.5e6;
const [PLAYING_AHEAD, PAUSED_AHEAD, REPLAY_KEPT] = [2e6, 0.5e6, 2e6];

export class Player {
  /** @param {Tile[]} tiles @param {(news: News) => void} onNews @param {(reason: string) => void} refused */
  constructor(tiles, onNews, refused) {
    this.tiles = tiles;
    this.onNews = onNews;
    this.link = new Link({opening: () => this.forgetFeeds(), take: (record) => this.take(record), refused});
    this.live = true;
    this.paused = false;
    this.speed = 1;
    this.sound = new Sound();
    this.jumps = 0; // counts the operator's
    this.placedAt = 0; // when the clock was last put somewhere
    this.clock = 0; // where the wall should be
    this.shown = 0; // and where it is
    this.edge = 0; // the newest live group
    this.oldest = 0;
    this.timeline = new Timeline([]);
    this.offset = -Infinity; // the edge's time minus this page's, when nothing delays it
    /** @type {number | null} since when it has waited for the pictures at a new place */
    this.cueing = null;
    this.sought = ''; // a timecode, while the way to it is reckoned from far off
    this.tickedAt = this.movedAt = performance.now();
  }

  get feeds() {
    return [...this.tiles, this.sound].flatMap(({feed}) => feed ?? []);
  }

  forgetFeeds() {
    for (const tile of this.tiles) {
      tile.decoder?.close();
      tile.decoder = null;
    }
    this.sound.tune(null);
    this.link.plan = {feeds: [], until: 0};
    this.offset = -Infinity;
  }

  /** @param {import('./link.js').StreamRecord} record */
  take(record) {
    if (record.feed !== 0) {
      this.feeds.find(({request}) => request.id === record.feed)?.take(record);
    } else if (record.head) {
      this.oldest = record.head.oldest;
      if (JSON.stringify(record.head.skips) !== JSON.stringify(this.timeline.skips)) this.timeline = new Timeline(record.head.skips);
      this.onNews(record.head);
    } else if (record.time !== this.edge && record.time > 0) { // a multiview that has just started has no edge
      this.edge = record.time;
      this.offset = Math.max(this.offset, this.edge - 1e3 * performance.now());
    }
  }

  goLive() {
    Object.assign(this, {live: true, paused: false, speed: 1, cueing: null, sought: '', shown: 0});
  }

  /** @param {number} time */
  cue(time) {
    this.jumps++;
    this.moveTo(time);
  }

  /** @param {number} time */
  moveTo(time) {
    if (this.edge === 0) return;
    const earliest = this.live ? this.oldest : Math.min(this.oldest, this.position); // the history may have overtaken it
    this.live = false;
    this.sought = '';
    this.clock = Math.round(Math.min(this.timeline.pastSkip(Math.max(time, earliest)), this.timeline.pastSkip(this.edge)));
    this.placedAt = performance.now();
    this.cueing = this.cueing ?? this.placedAt;
  }

  get position() {
    return this.cueing === null ? this.shown || Math.max(this.edge - LIVE_LAG, 0) : this.clock;
  }

  /** @param {boolean} paused */
  pause(paused) {
    this.moveTo(this.position);
    this.paused = paused && !this.live;
    if (paused && (this.speed < 0 || this.speed > 1)) this.speed = 1;
  }

  /** @param {number} speed */
  playAt(speed) {
    if (speed >= 1 && this.live) return;
    this.pause(false);
    this.speed = speed;
  }

  // By one of this tile's frames.
  /** @param {1 | -1} direction @param {Tile} lead */
  step(direction, lead) {
    const from = this.position;
    const frame = lead.feed?.exposureAt(from);
    const period = frame?.period ?? lead.shown?.period ?? 1e6 / 60;
    const beside = frame && (direction > 0 ? lead.feed?.frameAfter(frame.time) : lead.feed?.frameAt(frame.time - 1));
    const isNear = beside && Math.abs(beside.time - frame.time) < 1.6 * period;
    this.pause(true);
    this.cue(isNear ? beside.time + period / 4 : this.timeline.after(frame ? frame.time + period / 4 : from, direction * period));
  }

  // False if that is no timecode, or not in history.
  /** @param {string} timecode @param {Tile} lead */
  seek(timecode, lead) {
    const absence = this.datedAbsence();
    const known = lead.lastShown ?? (absence?.clock ? {time: absence.time, timecode: absence.clock, period: HUNDREDTH} : null);
    const span = known && spanToTimecode(timecode, known);
    if (!known || span === null) return false;
    const time = this.timeline.after(this.timeline.pastSkip(known.time), span);
    if (time < this.oldest || time > this.edge) return false;
    this.pause(true);
    this.cue(time);
    this.sought = timecode;
    return true;
  }

  datedAbsence() {
    return this.tiles.map(({feed}) => feed?.absenceAt(this.position)).find((each) => each?.clock);
  }

  // The wall's timecode, or just its time of day where no tile has a picture.
  /** @param {Tile} lead */
  timecode(lead) {
    if (lead.state === 'locked' || lead.state === 'keyframe') return lead.shown?.timecode ?? '';
    const absence = this.datedAbsence();
    return absence?.clock ? clockAfter(absence.clock, this.timeline.between(absence.time, this.position)) : '';
  }

  // `now` is the paint's own time. This script runs up to a frame after it, which would repeat and skip pictures.
  /** @param {{camera: string | null, full: boolean}[]} wishes one for each tile @param {Tile} lead @param {number} now */
  tick(wishes, lead, now) {
    this.advanceClock(now);
    if (!this.live && this.timeline.skipAt(this.clock)) this.moveTo(this.clock);
    this.tiles.forEach((tile, place) => this.tune(tile, wishes[place].camera, wishes[place].full));
    const until = this.live ? 0 : this.clock + (this.paused || this.speed < 0 ? PAUSED_AHEAD : PLAYING_AHEAD);
    this.link.want({feeds: this.feeds.map(({request}) => request), until: Math.ceil(until / CREDIT_STEP) * CREDIT_STEP});

    const before = this.shown;
    if (this.cueing === null) {
      this.shown = this.commonReach(now);
    } else if (now - this.cueing > MOST_CUEING_MS || this.tiles.every((tile) => tile.isSettledAt(this.clock))) {
      this.shown = this.clock;
      this.cueing = null;
    }
    for (const tile of this.tiles) {
      if (this.cueing === null) tile.show(this.shown);
      tile.prepare(this.position, this.clock + DECODE_AHEAD, this.paused || !tile.feed?.request.full);
      tile.feed?.forgetBefore(this.position - (this.live ? 0 : REPLAY_KEPT));
    }
    if (this.shown !== before || this.paused || this.cueing !== null) this.movedAt = now;
    // Cameras drift against the time of day, so the last step is taken from nearby.
    if (this.sought && this.cueing === null && lead.state === 'locked') {
      this.seek(this.sought, lead);
      this.sought = '';
    }
  }

  /** @param {number} now */
  advanceClock(now) {
    const elapsed = 1e3 * Math.max(now - this.tickedAt, 0);
    this.tickedAt = now;
    this.offset -= elapsed * CLOCK_DRIFT;
    if (this.live) {
      const [due, steady] = [1e3 * now + this.offset - LIVE_LAG, this.clock + elapsed];
      if (due > -Infinity) this.clock = Math.min(Math.abs(due - steady) < CLOCK_SLACK ? steady : due, this.edge);
    } else if (this.speed < 0 && this.cueing === null) {
      // Each picture is decoded from its keyframe, so backward play shows as many as this computer can.
      if (this.clock <= this.oldest) this.pause(true);
      else this.moveTo(this.timeline.after(this.clock, 1e3 * (performance.now() - this.placedAt) * this.speed));
    } else if (!this.paused && this.cueing === null) {
      if (this.clock > this.edge - LIVE_LAG) this.speed = Math.min(this.speed, 1);
      // It waits only if no camera at all has got further.
      const feeds = this.tiles.flatMap(({feed}) => (feed?.request.full && !feed.troubleAt(this.clock) ? [feed] : []));
      const limit = feeds.length > 0 ? Math.max(this.clock, ...feeds.map((feed) => feed.through)) : this.edge;
      this.clock = Math.min(this.clock + Math.min(elapsed, MOST_WAIT) * this.speed, limit, this.edge);
    }
  }

  /** @param {Tile} tile @param {string | null} camera @param {boolean} wantsFull */
  tune(tile, camera, wantsFull) {
    // A paused wall shows every tile on the exposure. What cannot be played is not worth sending.
    const full = (wantsFull || this.paused) && !tile.unplayable;
    if (!this.fits(tile.feed, camera, full)) tile.tune(this.newFeed(camera, full));
  }

  /** @param {Tile['feed'] | null} feed @param {string | null} camera @param {boolean} full */
  fits(feed, camera, full) {
    const time = Math.floor(this.position);
    return feed && feed.request.camera === camera && feed.request.full === full && (feed.request.from === null) === this.live &&
      (this.live || (feed.timeline === this.timeline && time >= feed.start &&
        this.timeline.between(Math.max(feed.through, feed.from ?? 0), time) <= PLAYING_AHEAD));
  }

  /** @param {string | null} camera @param {boolean} full */
  newFeed(camera, full) {
    return camera === null ? null : new Feed(camera, full, this.live ? null : Math.floor(this.position), this.timeline);
  }

  // Call it after each tick.
  /** @param {string | null} camera */
  listenTo(camera) {
    const {sound} = this;
    const track = sound.context && camera !== null && this.speed === 1 ? `${camera}.audio` : null;
    if (!this.fits(sound.feed, track, true)) sound.tune(this.newFeed(track, true));
    if (this.paused || this.cueing !== null) sound.stop();
    else sound.play(this.clock);
    sound.feed?.forgetBefore(this.position);
  }

  // The latest moment up to the clock for which every locked tile has its picture.
  /** @param {number} now */
  commonReach(now) {
    let common = this.clock;
    if (this.clock < this.shown) return this.shown - this.clock < MOST_WAIT ? this.shown : this.clock;
    for (const tile of this.tiles) {
      const hasFrames = (tile.feed?.through ?? 0) >= this.clock + (this.live ? 0 : LIVE_LAG);
      if (tile.state !== 'locked' || !hasFrames || now < tile.excusedUntil || this.shown === 0) continue;
      const reach = tile.reach(this.shown, this.clock);
      if (this.clock - reach > MOST_WAIT) tile.excusedUntil = now + EXCUSED_MS;
      else common = Math.min(common, reach);
    }
    return common;
  }

  /** Empty while the wall can be trusted. */
  staleness() {
    const now = performance.now();
    const seconds = (/** @type {number} */ ms) => `${Math.floor(ms / 1e3)} s`;
    const still = now - this.movedAt;
    const behind = (1e3 * now + this.offset - LIVE_LAG - this.shown) / 1e3;
    if (this.link.problem) return this.link.problem;
    if (now - this.link.lastRecordAt > STALE_AFTER_MS) return `The gateway has not answered for ${seconds(now - this.link.lastRecordAt)}.`;
    const tuned = this.tiles.filter((tile) => tile.feed);
    if (tuned.some(({state}) => state === 'no_node') && !tuned.some(({state}) => state === 'locked' || state === 'keyframe')) {
      return 'The gateway hears no node.';
    }
    if (still > STALE_AFTER_MS) return `No new pictures have come for ${seconds(still)}.`;
    const isBehind = this.live && this.shown > 0 && behind > STALE_AFTER_MS;
    return isBehind ? `These pictures are ${seconds(behind)} behind: the network or this computer is too slow.` : '';
  }
}
