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
