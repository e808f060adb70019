// Makes a channel do what the wall does. One order is on its way at a time, so a quick operator queues nothing.

/** @typedef {{live: boolean, paused: boolean, speed: number, camera: string, jumps: number}} Intent */

export class Gang {
  /** @param {import('./api.js').Api} api @param {import('./player.js').Player} player @param {string} channel */
  constructor(api, player, channel) {
    this.api = api;
    this.player = player;
    this.channel = channel;
    /** @type {Intent | null} */
    this.told = null;
    /** @type {Intent | null} the wall's, while the channel has refused it */
    this.refused = null;
    /** @type {number | null} the channel's, after the last order that it took */
    this.revision = null;
    this.orders = 0; // begun or ended
    this.busy = false;
  }

  /** @param {string} camera @returns {Intent} */
  intent(camera) {
    const {live, paused, speed, jumps} = this.player;
    return {live, paused, speed, camera, jumps};
  }

  // The wall and the channel run a few frames apart, so only a jump on the wall may move the channel.
  /** @param {Intent} wanted @returns {[string, object?] | null} */
  orderFor(wanted) {
    const {told} = this;
    const {live, paused, speed, camera} = wanted;
    if (live) return told?.live ? null : ['live'];
    const stays = told && !told.live && told.jumps === wanted.jumps;
    if (stays && told.camera === camera) {
      if (paused) return told.paused ? null : ['pause'];
      return told.paused || told.speed !== speed ? ['play', {speed}] : null;
    }
    if (stays && told.paused === paused && told.speed === speed) return ['angle', {camera}];
    return ['cue', {camera, at: Math.round(this.player.position), speed, play: !paused}];
  }

  // Call it often. It gives the channel's new state if it gave an order, and throws a refusal once.
  /** @param {string} camera */
  async follow(camera) {
    const wanted = this.intent(camera);
    if (this.busy || JSON.stringify(wanted) === JSON.stringify(this.refused)) return null;
    this.refused = null;
    const order = this.orderFor(wanted);
    if (!order) return null;
    this.busy = true;
    this.orders++;
    try {
      const channel = await this.api.order(this.channel, ...order);
      if (order[0] === 'pause' && channel.at && this.player.paused && this.player.jumps === wanted.jumps) this.player.moveTo(channel.at);
      this.told = wanted;
      this.revision = channel.revision;
      return channel;
    } catch (error) {
      this.refused = wanted;
      throw error;
    } finally {
      this.busy = false;
      this.orders++;
    }
  }

  // Whether somebody else has given the channel an order, or its router has restarted.
  /** @param {import('./api.js').Channel} channel @param {number} orders as they were when its state was asked for */
  hasLost(channel, orders) {
    if (this.busy || orders !== this.orders || !this.told) return false;
    return channel.revision !== this.revision || (channel.state === 'live') !== this.told.live;
  }
}
